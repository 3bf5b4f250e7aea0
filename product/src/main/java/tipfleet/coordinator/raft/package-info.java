/**
 * A replicated log of opaque commands, on MicroRaft. This package adds what the library leaves out: a durable log, a
 * way back for members whose disks are empty or old, and quorum rounds that never wait for a disk. Threads, the clock,
 * the file, the archive and the network are handed in, so a simulation runs the same code. Start at {@link
 * tipfleet.coordinator.raft.RaftMember}.
 */
package tipfleet.coordinator.raft;
