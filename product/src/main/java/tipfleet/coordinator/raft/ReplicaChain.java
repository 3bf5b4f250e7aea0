package tipfleet.coordinator.raft;

import java.util.List;
import tipfleet.protocol.ledger.Bytes;

/**
 * The part of the committed state that a replica has stored.
 *
 * @param term that of the leader that sent it, as in {@link tipfleet.protocol.Terms}
 * @param version orders the chains of one term
 * @param restores as in {@link StateFunctions#restores}
 */
public record ReplicaChain(long term, long version, List<Long> restores, Bytes chain) {
    boolean isAfter(long otherTerm, long otherVersion) {
        return term != otherTerm ? term > otherTerm : version > otherVersion;
    }
}
