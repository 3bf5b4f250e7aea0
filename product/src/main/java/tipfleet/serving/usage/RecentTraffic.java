package tipfleet.serving.usage;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.roster.GatewayReport.Traffic;

/** Turns a port's counters into the rates and waits of its last ten seconds. One thread may use it. */
public final class RecentTraffic {
    private static final int SAMPLES = 10;

    private record Sample(
            long nanos,
            long admitted,
            long overQuota,
            Map<String, Long> waitedNanos,
            Map<String, Double> refusals,
            SortedMap<Double, Long> durations) {}

    private final RequestMeter meter;
    private final Deque<Sample> samples = new ArrayDeque<>();

    public RecentTraffic(RequestMeter meter, long nowNanos) {
        this.meter = meter;
        samples.add(sample(nowNanos));
    }

    /** Call it once a second. */
    public Traffic next(long nowNanos) {
        Sample first = samples.size() < SAMPLES ? samples.getFirst() : samples.removeFirst();
        Sample last = sample(nowNanos);
        samples.add(last);
        double seconds = Math.max(1, last.nanos() - first.nanos()) / 1e9;
        long admitted = last.admitted() - first.admitted();
        long requests = admitted + last.overQuota() - first.overQuota();

        Map<String, Double> waits = new TreeMap<>();
        last.waitedNanos()
                .forEach((part, nanos) -> waits.put(
                        part, (nanos - first.waitedNanos().getOrDefault(part, 0L)) / 1e6 / Math.max(1, admitted)));
        Map<String, Double> refusals = new TreeMap<>();
        last.refusals()
                .forEach((code, count) ->
                        refusals.put(code, (count - first.refusals().getOrDefault(code, 0.0)) / seconds));
        refusals.values().removeIf(rate -> rate == 0);
        return new Traffic(requests / seconds, p99Millis(first, last), waits, refusals);
    }

    private static @Nullable Double p99Millis(Sample first, Sample last) {
        SortedMap<Double, Long> counts = new TreeMap<>(last.durations());
        counts.replaceAll((bound, count) -> count - first.durations().getOrDefault(bound, 0L));
        long all = counts.values().stream().mapToLong(Long::longValue).sum();
        long within = 0;
        for (Map.Entry<Double, Long> bucket :
                counts.headMap(Double.POSITIVE_INFINITY).entrySet()) {
            within += bucket.getValue();
            if (all > 0 && 100 * within >= 99 * all) {
                return bucket.getKey() * 1e3;
            }
        }
        return null;
    }

    private Sample sample(long nowNanos) {
        return new Sample(
                nowNanos,
                meter.admitted.sum(),
                meter.overQuota.sum(),
                meter.waitedNanos(),
                meter.metrics.refusalCounts(),
                meter.metrics.durationCounts());
    }
}
