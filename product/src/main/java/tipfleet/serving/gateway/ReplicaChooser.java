package tipfleet.serving.gateway;

import tipfleet.serving.link.LinkPacer;
import org.jspecify.annotations.Nullable;
import java.util.function.Predicate;
import tipfleet.serving.link.ReplicaLink;

/**
 * Chooses the replica for each attempt of one event loop.
 *
 * <p>A call that any replica can answer joins the packet that this loop began last, if that is under a tick old. So a
 * busy loop sends one packet a tick for all such calls, however large the fleet is.
 */
final class ReplicaChooser {
    /** A replica answers a packet's calls together, and this many take it about half a millisecond. */
    static final int MAX_BATCH = 32;

    private final ReplicaPool replicas;
    private @Nullable ReplicaLink batchLink;
    private long batchNanos;
    private int batchCalls;

    ReplicaChooser(ReplicaPool replicas) {
        this.replicas = replicas;
    }

    /** Leaves out the replicas that have been silent for over {@code maxSilenceNanos}. */
    @Nullable
    ReplicaLink choose(long nowNanos, long maxSilenceNanos, Predicate<ReplicaLink> suitable) {
        Predicate<ReplicaLink> usable = link -> ReplicaPool.isUsable(link, nowNanos, maxSilenceNanos) && suitable.test(link);
        ReplicaLink open = nowNanos - batchNanos < LinkPacer.TICK_NANOS && batchCalls < MAX_BATCH ? batchLink : null;
        if (open != null && usable.test(open)) {
            batchCalls++;
            return open;
        }
        batchLink = replicas.choose(usable);
        batchNanos = nowNanos;
        batchCalls = 1;
        return batchLink;
    }
}
