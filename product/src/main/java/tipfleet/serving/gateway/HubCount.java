package tipfleet.serving.gateway;

import java.util.concurrent.TimeUnit;

/**
 * Says how many hubs a gateway's requests call for. Each hub has its own link to every replica, so each must have at least the requests of a whole
 * gateway on a small host. Otherwise a large gateway would cost small replicas more packets than several small ones. Pure.
 */
final class HubCount {
    /** More than a small cloud host has the packets for, and about a quarter of what fills a hub on a fast core. */
    static final int REQUESTS_PER_SECOND = 25_000;

    /** A hub stays in use through a lull, since its cache and its estimates go stale while it rests. */
    static final long LULL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final int most;
    private int count = 1;
    private long counted;
    private long countedNanos;
    private long neededNanos;

    HubCount(int most, long nowNanos) {
        this.most = most;
        countedNanos = nowNanos;
    }

    /** @param requests how many the gateway has had */
    int update(long requests, long nowNanos) {
        double rate = (requests - counted) * 1e9 / Math.max(1, nowNanos - countedNanos);
        counted = requests;
        countedNanos = nowNanos;
        int needed = Math.clamp((long) Math.ceil(rate / REQUESTS_PER_SECOND), 1, most);
        if (needed >= count || nowNanos - neededNanos > LULL_NANOS) {
            count = needed;
            neededNanos = nowNanos;
        }
        return count;
    }
}
