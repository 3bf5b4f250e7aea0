/**
 * A deterministic simulation of a fleet. The chain, the coordinator, the replica's session and the import plan are the
 * production classes; Raft, the network, clocks, disks and the ledger are models, all driven from one seed.
 */
package tipfleet.lab.simulation;
