package tipfleet.protocol.leader;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ReadMode;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;

/**
 * One node's view of the fleet, for operators, metrics and alarms.
 *
 * @param replicas sorted by id
 * @param tooDeepFork the last block refused as too deep a fork, if none has been registered since
 * @param leading what only the leader knows; null on other nodes
 */
public record FleetStatus(
        Chain chain,
        List<Replica> replicas,
        @Nullable BlockInfo tooDeepFork,
        @Nullable Leading leading) {

    /**
     * The last three fields are known only to the leader.
     *
     * @param height that of the newest block that it holds on the head's branch
     * @param holdsTipBack it serves and lacks a block that others hold, or a handover is waiting for it
     * @param trouble the replica's own word on what keeps it from importing
     */
    public record Replica(
            String id,
            ReplicaState state,
            ReadMode readMode,
            boolean drained,
            @Nullable Long height,
            boolean holdsTipBack,
            @Nullable String trouble) {}

    /**
     * The counts are for this term.
     *
     * @param waitingNanos how long a newer block has been registered without the tip moving
     * @param slides how often a handover was put off for a missing acknowledgement
     */
    public record Leading(
            long term, Wait waitingFor, long waitingNanos, long benchings, long slides, Unheard unheard) {}

    /**
     * Who must be heard before the tip is known to be the last one served.
     *
     * @param count how many more replicas
     * @param absent those that it can name
     * @param feed whether the feed must be heard too, on its own folder or with the fleet's size given
     */
    public record Unheard(int count, Cause cause, List<String> absent, boolean feed) {
        public enum Cause {
            /** No replica was in contact until just now, so most must be heard. */
            OUTAGE,
            /** Most coordinator nodes have restarted, so the feed or nearly all replicas must be heard. */
            NO_WITNESS,
            /** A block newer than the tip may have been served before that restart, unless the absent show otherwise. */
            TIP_BEHIND,
            /** The log may have lost commits, so the feed and all replicas must be heard. */
            DOUBT
        }
    }

    /** Why the tip is not moving at this moment. Each is normal for a moment, and an alarm if it lasts. */
    public enum Wait {
        /** The tip is the head. */
        NOTHING,
        /** Too few replicas hold the next block for it to be durable. */
        COPIES,
        /** Most replicas are gone, and could not tell a later leader of a tip that the rest had made. */
        ABSENT_REPLICAS,
        /** More than half lack the next block, so the fault is shared and nobody is benched. */
        MOST_REPLICAS,
        /** Those who lack the next block are still within their grace. */
        STRAGGLERS,
        /** What all hold of a new branch is lower than the tip, and they are importing more of it. */
        REST_OF_FORK,
        /** Leases on the present tip are being cut, or the new tip is being committed. */
        HANDOVER;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
