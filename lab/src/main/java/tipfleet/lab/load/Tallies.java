package tipfleet.lab.load;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tipfleet.lab.report.IntervalStats;

/** One thread's open seconds. Each is handed on, in order and without gaps, once its last request has ended. */
final class Tallies {
    private final List<IntervalStats> open = new ArrayList<>();
    private final Consumer<IntervalStats> closed;
    private long firstOpenSecond;

    Tallies(long firstSecond, Consumer<IntervalStats> closed) {
        this.closed = closed;
        firstOpenSecond = firstSecond;
    }

    /** The tally of that moment's second, or the oldest open one for an attempt that outlived its own. */
    IntervalStats at(long micros) {
        int index = (int) Math.max(0, micros / IntervalStats.MICROS_PER_SECOND - firstOpenSecond);
        while (open.size() <= index) {
            open.add(new IntervalStats(firstOpenSecond + open.size()));
        }
        return open.get(index);
    }

    void closeBefore(long micros) {
        while (firstOpenSecond < micros / IntervalStats.MICROS_PER_SECOND) {
            closed.accept(at(0));
            open.removeFirst();
            firstOpenSecond++;
        }
    }
}
