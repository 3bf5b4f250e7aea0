package tipfleet.lab.report;

import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.stream.Stream;
import tipfleet.runtime.os.SetupException;

/** Works out a report's figures from a run's merged seconds. */
final class Timeline {
    private static final int WINDOW_SECONDS = 10;

    private final long origin;
    private final NavigableMap<Long, IntervalStats> seconds;
    private final List<TipLag> lags;

    Timeline(long origin, NavigableMap<Long, IntervalStats> seconds, List<TipLag> lags) {
        this.origin = origin;
        this.seconds = seconds;
        this.lags = lags;
    }

    long length() {
        return seconds.lastKey() - origin + 1;
    }

    LoadReport.Summary summarize(TimeRange asked) {
        if (asked.from() >= length()) {
            throw new SetupException("the range '" + asked.name() + "' begins after the run's " + length() + " s");
        }
        var range = new TimeRange(asked.name(), asked.from(), Math.min(asked.to(), length()));
        IntervalStats total = sum(range.from(), range.to());
        return new LoadReport.Summary(
                range,
                (double) total.get(Count.ANSWERED) / (range.to() - range.from()),
                total.counts(),
                waits(total),
                worstWindow(range, 99),
                worstWindow(range, 99.9),
                longestGapMillis(range),
                lags(range, false),
                lags(range, true),
                spread(lagsIn(range).stream().flatMap(lag -> Stream.ofNullable(lag.postMillis()))),
                total.servingPercent(),
                between(range.from(), range.to()).stream()
                        .mapToDouble(IntervalStats::servingPercent)
                        .min()
                        .orElse(0));
    }

    List<LoadReport.Point> points() {
        return seconds.values().stream()
                .map(each ->
                        new LoadReport.Point(each.second() - origin, each.counts(), waits(each), each.servingPercent()))
                .toList();
    }

    List<TipLag> lagsIn(TimeRange range) {
        return lags.stream()
                .filter(lag -> {
                    long second = lag.acceptedMicros() / IntervalStats.MICROS_PER_SECOND - origin;
                    return second >= range.from() && second < range.to();
                })
                .toList();
    }

    private Collection<IntervalStats> between(long from, long to) {
        return seconds.subMap(origin + from, origin + to).values();
    }

    private IntervalStats sum(long from, long to) {
        var total = new IntervalStats(origin + from);
        between(from, to).forEach(total::add);
        return total;
    }

    private static LoadReport.Waits waits(IntervalStats tally) {
        return new LoadReport.Waits(
                tally.waitMillis(50), tally.waitMillis(99), tally.waitMillis(99.9), tally.waitMillis(100));
    }

    /** Windows begin at every second, so that none can hide a bad spell by splitting it. */
    private LoadReport.Window worstWindow(TimeRange range, double percentile) {
        var worst = new LoadReport.Window(0, range.from());
        for (long from = range.from(); from <= Math.max(range.from(), range.to() - WINDOW_SECONDS); from++) {
            double millis =
                    sum(from, Math.min(from + WINDOW_SECONDS, range.to())).waitMillis(percentile);
            if (millis > worst.millis()) {
                worst = new LoadReport.Window(millis, from);
            }
        }
        return worst;
    }

    /** Seconds of which no client has a record are not known to be a gap, and end one. */
    private long longestGapMillis(TimeRange range) {
        long longest = 0;
        long idle = 0;
        for (long second = range.from(); second < range.to(); second++) {
            IntervalStats tally = seconds.get(origin + second);
            for (int slot = 0; slot < IntervalStats.SLOTS_PER_SECOND; slot++) {
                idle = tally == null || tally.wasBusy(slot) ? 0 : idle + 1;
                longest = Math.max(longest, idle);
            }
        }
        return longest * 1000 / IntervalStats.SLOTS_PER_SECOND;
    }

    private LoadReport.Lags lags(TimeRange range, boolean fork) {
        return spread(lagsIn(range).stream().filter(lag -> lag.fork() == fork).map(TipLag::millis));
    }

    private static LoadReport.Lags spread(Stream<Double> millis) {
        var sorted = new Percentiles(millis.mapToDouble(Double::doubleValue));
        return new LoadReport.Lags(sorted.count(), sorted.at(50), sorted.at(99), sorted.at(100));
    }
}
