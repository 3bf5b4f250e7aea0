package tipfleet.protocol.replica;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.LedgerStatus;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.replica.Confirmation.Refusal;

/**
 * What a replica may answer from, as a value that query threads share.
 *
 * @param refusal why every query is refused, or null
 * @param leaseEnd when that becomes {@link Refusal#CUT_OFF}, unless a grant comes first
 * @param tips those whose snapshots must be kept, oldest first: the last choice, and the few that a proof may still name
 * @param chosenEpoch that of the last choice that it has heard of
 * @param servedEpoch the newest that it has heard a poll to have proved
 * @param pollFailed whether a poll has found no majority since the last grant
 * @param unendedBranch the newest block of a branch that nobody has ended, if the ledger is lost while there is one
 */
public record ServingState(
        ReplicaState state,
        @Nullable Refusal refusal,
        long leaseEnd,
        List<Tip> tips,
        long chosenEpoch,
        long servedEpoch,
        boolean pollFailed,
        LedgerStatus ledger,
        @Nullable BlockInfo unendedBranch) {
    public static final ServingState AT_START = new ServingState(
            ReplicaState.CATCHING_UP,
            Refusal.CUT_OFF,
            Timing.LONG_AGO,
            List.of(),
            0,
            0,
            false,
            LedgerStatus.FOLLOWED,
            null);

    public @Nullable Refusal refusalAt(long now) {
        return refusal == null && now >= leaseEnd ? Refusal.CUT_OFF : refusal;
    }

    /** Whether a query would be answered now. One that has just joined may have the chosen tip and not the served one. */
    public boolean isReady(long now) {
        return refusalAt(now) == null
                && !pollFailed
                && !tips.isEmpty()
                && tips.getFirst().epoch() <= servedEpoch;
    }

    /** This tip's place in {@link #tips}, or -1. */
    public int indexOf(long epoch, Hash block) {
        int index = tips.size() - 1;
        while (index >= 0
                && !(tips.get(index).epoch() == epoch
                        && tips.get(index).block().hash().equals(block))) {
            index--;
        }
        return index;
    }

    /** Decides for a read of this tip, or returns null if the news of its choice may still be on its way. */
    @Nullable
    Confirmation decide(long epoch, Hash block, long now) {
        Refusal refused = refusalAt(now);
        int index = indexOf(epoch, block);
        if (refused == null && index >= 0) {
            return new Confirmation.Confirmed(tips.get(index));
        } else if (epoch > chosenEpoch && (refused == null || refused == Refusal.NO_TIP)) {
            return null;
        }
        boolean lacksChoice = !tips.isEmpty() && epoch > tips.getLast().epoch();
        return refused != null ? refused : lacksChoice ? Refusal.CATCHING_UP : Refusal.UNKNOWN_TIP;
    }
}
