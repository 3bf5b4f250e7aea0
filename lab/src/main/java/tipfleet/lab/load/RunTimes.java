package tipfleet.lab.load;

import java.util.concurrent.atomic.AtomicLong;
import tipfleet.lab.record.RecordClock;
import tipfleet.lab.report.IntervalStats;

/** When a run sends first, begins to measure, and stops sending. All are whole seconds, so that hosts' tallies merge. */
final class RunTimes {
    /** Time to connect and check every replica's health before the first request is due. */
    private static final long LEAD_MICROS = 500_000;

    private final long firstMicros;
    private final long startMicros;
    private final AtomicLong endMicros;

    /** A client that is late for its start time shortens its warm-up, and then joins the run as it goes. */
    RunTimes(LoadSettings settings) {
        long earliest = wholeSecond(RecordClock.nowMicros() + LEAD_MICROS);
        long warmUp = settings.workload().warmUp().toSeconds() * IntervalStats.MICROS_PER_SECOND;
        startMicros = settings.start() == null
                ? earliest + warmUp
                : wholeSecond(settings.start().toEpochMilli() * 1000);
        firstMicros = Math.max(earliest, startMicros - warmUp);
        endMicros = new AtomicLong(
                startMicros + settings.workload().duration().toSeconds() * IntervalStats.MICROS_PER_SECOND);
    }

    long firstMicros() {
        return firstMicros;
    }

    long startMicros() {
        return startMicros;
    }

    long endMicros() {
        return endMicros.get();
    }

    void endSoon() {
        endMicros.accumulateAndGet(wholeSecond(RecordClock.nowMicros()), Math::min);
    }

    private static long wholeSecond(long micros) {
        return Math.ceilDiv(micros, IntervalStats.MICROS_PER_SECOND) * IntervalStats.MICROS_PER_SECOND;
    }
}
