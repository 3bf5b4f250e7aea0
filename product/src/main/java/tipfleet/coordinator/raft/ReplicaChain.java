package tipfleet.coordinator.raft;

import tipfleet.protocol.ledger.Bytes;

/**
 * The part of the committed state that a replica has stored.
 *
 * @param term that of the leader that sent it, as in {@link tipfleet.protocol.Terms}
 * @param version orders the chains of one term
 */
public record ReplicaChain(long term, long version, Bytes chain) {
    boolean isAfter(long otherTerm, long otherVersion) {
        return term != otherTerm ? term > otherTerm : version > otherVersion;
    }
}
