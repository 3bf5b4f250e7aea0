package tipfleet.coordinator.raft;

import java.util.List;
import tipfleet.protocol.ledger.Bytes;

/**
 * The part of the committed state that a replica has heard.
 *
 * @param term that of the leader that sent it, as in {@link tipfleet.protocol.Terms}
 * @param version orders the chains of one term
 * @param restores as in {@link StateFunctions#restores}
 * @param heldEntries how many of its settled entries that replica can supply
 * @param replica what to call that replica in an alarm
 */
public record ReplicaChain(
        long term, long version, List<Long> restores, Bytes chain, long heldEntries, String replica) {
    /** Of two chains of one history, the older is a prefix of the newer. So what its replica holds is of the newer too. */
    ReplicaChain mergedWith(ReplicaChain other) {
        ReplicaChain newer = other.isAfter(term, version) ? other : this;
        return new ReplicaChain(
                newer.term,
                newer.version,
                newer.restores,
                newer.chain,
                Math.max(heldEntries, other.heldEntries),
                newer.replica);
    }

    boolean isAfter(long otherTerm, long otherVersion) {
        return term != otherTerm ? term > otherTerm : version > otherVersion;
    }
}
