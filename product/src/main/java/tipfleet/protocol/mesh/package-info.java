/** Which replicas exchange blocks with which. */
package tipfleet.protocol.mesh;
