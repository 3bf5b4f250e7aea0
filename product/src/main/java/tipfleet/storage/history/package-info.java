/** Settled history: cut into runs, shared among the replicas' disks, and kept whole in the archive. */
package tipfleet.storage.history;
