package tipfleet.lab.simulation;

import java.util.function.Predicate;
import org.HdrHistogram.Histogram;

/** What the queries to some of the replicas have met since {@link #watch} was last called. */
final class Clients {
    private final Histogram waitNanos = new Histogram(2);
    private Predicate<ReplicaHost> watched = replica -> false;
    private long refusals;

    void watch(Predicate<ReplicaHost> replicas) {
        watched = replicas;
        waitNanos.reset();
        refusals = 0;
    }

    void answered(ReplicaHost replica, long waited) {
        if (watched.test(replica)) {
            waitNanos.recordValue(waited);
        }
    }

    void refused(ReplicaHost replica) {
        refusals += watched.test(replica) ? 1 : 0;
    }

    long refusals() {
        return refusals;
    }

    Histogram waitNanos() {
        return waitNanos;
    }
}
