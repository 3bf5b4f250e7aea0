/**
 * What clients sent and got, and what was done to the fleet meanwhile, in files that {@code tipfleet check} reads.
 * Nothing here depends on the fleet's own code: a record holds only what can be seen from outside.
 */
package tipfleet.lab.record;
