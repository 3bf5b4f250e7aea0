package tipfleet.lab.load;

import java.util.random.RandomGenerator;

/** When one thread's requests are due. It depends on nothing that the replicas do, which is what "open loop" means. */
final class ArrivalSchedule {
    /** Arrivals are rounded up to this, so that a busy thread sends several for each time that it wakes. */
    private static final long TICK_MICROS = 100;

    private final Workload workload;
    private final double share;
    private final long startMicros;
    private final RandomGenerator random;

    /** From the end of the warm-up, as a double holds such a small number to well under a microsecond. */
    private double elapsedMicros;

    /** Offers a share of the workload's rate, from {@code firstMicros}; the warm-up ends at {@code startMicros}. */
    ArrivalSchedule(Workload workload, double share, long firstMicros, long startMicros, RandomGenerator random) {
        this.workload = workload;
        this.share = share;
        this.startMicros = startMicros;
        this.random = random;
        elapsedMicros = (double) (firstMicros - startMicros);
        advance();
    }

    long dueMicros() {
        return startMicros + Math.ceilDiv((long) elapsedMicros, TICK_MICROS) * TICK_MICROS;
    }

    void advance() {
        elapsedMicros += random.nextExponential() * 1e6 / (share * workload.rateAt((long) elapsedMicros));
    }
}
