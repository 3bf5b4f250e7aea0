package tipfleet.serving.gateway;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.api.Route;
import tipfleet.serving.link.LinkPacer;
import tipfleet.serving.link.ReplicaLink;

/**
 * Chooses the replica for each attempt of one event loop.
 *
 * <p>A query that may need old history goes to the first owner of its key, and its hedge to the second. Any other call joins the packet that this loop began last, if that is under a tick old. So a
 * busy loop sends one packet a tick for all such calls, however large the fleet is.
 */
final class ReplicaChooser {
    /** A replica answers a packet's calls together, and this many take it about half a millisecond. */
    static final int MAX_BATCH = 32;

    /** An owner with this many calls outstanding is passed over, so that a hot key spreads across the fleet. */
    static final int MAX_OWNER_BACKLOG = 128;

    private final ReplicaPool replicas;
    private final KeyRouter router;
    private @Nullable ReplicaLink batchLink;
    private long batchNanos;
    private int batchCalls;

    ReplicaChooser(ReplicaPool replicas, KeyRouter router) {
        this.router = router;
        this.replicas = replicas;
    }

    /** Leaves out the replicas that have been silent for over {@code maxSilenceNanos}. */
    @Nullable
    ReplicaLink choose(Route route, long nowNanos, long maxSilenceNanos, Predicate<ReplicaLink> suitable) {
        Predicate<ReplicaLink> usable =
                link -> ReplicaPool.isUsable(link, nowNanos, maxSilenceNanos) && suitable.test(link);
        ReplicaLink open = nowNanos - batchNanos < LinkPacer.TICK_NANOS && batchCalls < MAX_BATCH ? batchLink : null;
        for (ReplicaLink owner : router.ownersOf(route)) {
            if (owner.outstanding() < MAX_OWNER_BACKLOG && usable.test(owner)) {
                return open == null ? beginBatch(owner, nowNanos) : owner;
            }
        }
        if (open != null && usable.test(open)) {
            batchCalls++;
            return open;
        }
        return beginBatch(replicas.choose(usable), nowNanos);
    }

    private @Nullable ReplicaLink beginBatch(@Nullable ReplicaLink link, long nowNanos) {
        batchLink = link;
        batchNanos = nowNanos;
        batchCalls = 1;
        return link;
    }
}
