package tipfleet.protocol.roster;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Stalls;
import tipfleet.protocol.Timing;

/**
 * The gateways that one coordinator node has heard lately. It is not logged: every node hears the same reports, and two
 * that disagree only make the load a little uneven. Any thread may use it.
 */
public final class GatewayLoads {
    public static final long REPORT_INTERVAL = Timing.SECOND;

    static final long FORGOTTEN_AFTER = 3 * REPORT_INTERVAL;

    private static final long OVERDUE_AFTER = 5 * REPORT_INTERVAL / 4;

    /** Added to each rate, so that idle gateways are spread evenly, and a few requests move no share. */
    private static final long IDLE_RATE = 100;

    private record Heard(
            double weight,
            @Nullable String zone,
            int stalls,
            boolean starved,
            @Nullable GatewayReport report,
            long nanos) {
        /** One that has missed a report may have died, or be draining. */
        boolean canTakeMore(long nowNanos) {
            return !starved && nowNanos - nanos < OVERDUE_AFTER && (report == null || report.replicasReady() > 0);
        }
    }

    private final NavigableMap<Long, Heard> gateways = new TreeMap<>();

    /** The zone that stands aside. It returns only once its stalls are half of what put it out, or it would flap. */
    private @Nullable String lossy;

    /** Returns that gateway's stretch, among those of its zone. */
    public synchronized LoadStretch report(GatewayLoad load, long nowNanos) {
        forget(nowNanos);
        double weight = IDLE_RATE + Math.clamp(load.requestsPerSecond(), 0, Integer.MAX_VALUE);
        gateways.put(load.id(), new Heard(weight, load.zone(), load.stalls(), load.starved(), load.report(), nowNanos));
        double before = sum(gateways.headMap(load.id(), false), load.zone());
        double total = sum(gateways, load.zone());
        return new LoadStretch(
                before / total,
                (before + weight) / total,
                gateways.size(),
                countIn(load.zone()),
                judge(Zones.key(load.zone())) || (load.starved() && othersHaveTime(load.zone(), nowNanos)));
    }

    /** How many gateways each zone has, by its {@link Zones#key}. */
    public synchronized Map<String, Integer> countByZone(long nowNanos) {
        forget(nowNanos);
        return gateways.values().stream()
                .collect(Collectors.toMap(heard -> Zones.key(heard.zone()), _ -> 1, Integer::sum));
    }

    public synchronized List<GatewayReport> reports(long nowNanos) {
        forget(nowNanos);
        return gateways.values().stream()
                .map(Heard::report)
                .filter(Objects::nonNull)
                .toList();
    }

    private void forget(long nowNanos) {
        gateways.values().removeIf(heard -> nowNanos - heard.nanos() > FORGOTTEN_AFTER);
    }

    private int countIn(@Nullable String zone) {
        return (int) gateways.values().stream()
                .filter(heard -> Objects.equals(heard.zone(), zone))
                .count();
    }

    /** Whether all but a fifth of the gateways, or all but one, keep up, with one of that zone among them. Otherwise every gateway is needed. */
    private boolean othersHaveTime(@Nullable String zone, long nowNanos) {
        List<Heard> sound = gateways.values().stream()
                .filter(heard ->
                        heard.canTakeMore(nowNanos) && !Zones.key(heard.zone()).equals(lossy))
                .toList();
        return gateways.size() - sound.size() <= Math.max(1, gateways.size() / 5)
                && sound.stream().anyMatch(heard -> Objects.equals(heard.zone(), zone));
    }

    /** Every proof crosses the links of the gateway's zone. At most one zone can be far worse than each other one, and it must not have most gateways. */
    private boolean judge(String zone) {
        Map<String, List<Integer>> zones = gateways.values().stream()
                .collect(Collectors.groupingBy(
                        heard -> Zones.key(heard.zone()),
                        TreeMap::new,
                        Collectors.mapping(Heard::stalls, Collectors.toList())));
        List<Integer> own = Objects.requireNonNull(zones.remove(zone));
        int stalls = median(own) * (zone.equals(lossy) ? 2 : 1);
        // With one zone lost, the gateways of the last could not carry the load.
        boolean isLossy = zones.size() > 1
                && 2 * own.size() <= gateways.size()
                && zones.values().stream().allMatch(other -> Stalls.areFarMore(stalls, median(other)));
        if (isLossy || zone.equals(lossy)) {
            lossy = isLossy ? zone : null;
        }
        return isLossy;
    }

    /** The lower one, since a lossy network stalls all of a zone's gateways, and a slow host only its own. */
    private static int median(List<Integer> stalls) {
        return stalls.stream().sorted().toList().get((stalls.size() - 1) / 2);
    }

    private static double sum(NavigableMap<Long, Heard> some, @Nullable String zone) {
        return some.values().stream()
                .filter(heard -> Objects.equals(heard.zone(), zone))
                .mapToDouble(Heard::weight)
                .sum();
    }
}
