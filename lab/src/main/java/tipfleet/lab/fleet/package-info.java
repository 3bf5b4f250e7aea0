/** A whole fleet on one machine, each node its own process. */
package tipfleet.lab.fleet;
