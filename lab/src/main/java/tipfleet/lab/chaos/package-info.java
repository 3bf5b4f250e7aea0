/**
 * Runs a fleet of real processes under load while faults are done to it, and keeps the record for the checker. It
 * drives the fleet only as an operator could, inside network and mount namespaces of its own.
 */
package tipfleet.lab.chaos;
