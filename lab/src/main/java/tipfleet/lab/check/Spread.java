package tipfleet.lab.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import tipfleet.lab.check.LedgerHistory.Published;
import tipfleet.lab.record.Fault;
import tipfleet.lab.record.Holding;

/**
 * When the live replicas came to hold each block, or a newer one, by their own logs. The leader has no say in it. A
 * replica whose log does not cover a block is taken to need {@link Limits#IMPORT} in which nothing, such as a dead feed, may stop it.
 */
final class Spread {
    /**
     * Either moment may be {@link Fault#NEVER}.
     *
     * @param most from when some replica holds the block, and it is no longer true that most live replicas lack it
     * @param all from when every live replica holds it
     */
    record Held(long most, long all) {}

    private final Run run;
    private final Conditions conditions;
    private final ToLongFunction<Published> arrival;
    private final List<Period> importsMayWait;
    private final Map<String, ReplicaLog> logs = new HashMap<>();
    private final Map<Published, Held> known = new HashMap<>();

    Spread(Run run, Conditions conditions, ToLongFunction<Published> arrival) {
        this.run = run;
        this.conditions = conditions;
        this.arrival = arrival;
        importsMayWait = conditions.tipMayWait();
        run.holdings().stream()
                .filter(line -> run.ledger().find(line.block()) != null)
                .collect(Collectors.groupingBy(Holding::replica))
                .forEach((replica, lines) ->
                        logs.put(replica, new ReplicaLog(run, lines, conditions.livesWithWrongClock(replica))));
    }

    /** How many replicas' logs are used. */
    int witnesses() {
        return logs.size();
    }

    boolean hasWholeLog(String replica) {
        return logs.containsKey(replica)
                && conditions.livesWithWrongClock(replica).isEmpty();
    }

    Held of(Published block) {
        return known.computeIfAbsent(block, this::count);
    }

    private Held count(Published block) {
        var absent = conditions.replicasAbsentIn(new Period(block.offered(), run.reached(block)));
        long absentUnlogged =
                absent.stream().filter(id -> !logs.containsKey(id)).count();
        long unlogged = Math.max(0, run.log().replicas() - witnesses() - absentUnlogged);
        long assumed = assumedHeld(block);
        long[] times = LongStream.concat(
                        logs.entrySet().stream()
                                .filter(replica -> !absent.contains(replica.getKey()))
                                .map(Map.Entry::getValue)
                                .mapToLong(log ->
                                        Math.min(log.heldSince(block), log.covers(block) ? Fault.NEVER : assumed)),
                        LongStream.range(0, unlogged).map(_ -> assumed))
                .sorted()
                .toArray();
        // One replica is enough for two copies, since the other is the feed's or the archive's.
        int enough = Math.max(1, Math.ceilDiv(times.length, 2));
        return enough > times.length
                ? new Held(Fault.NEVER, Fault.NEVER)
                : new Held(times[enough - 1], times[times.length - 1]);
    }

    private long assumedHeld(Published block) {
        long arrived = arrival.applyAsLong(block);
        long start = arrived;
        for (Period wait : importsMayWait) {
            if (wait.overlaps(new Period(start, start + Limits.IMPORT))) {
                start = wait.end();
            }
        }
        // Once any replica has the block, the others can get it from there.
        for (ReplicaLog log : logs.values()) {
            start = Math.min(start, Math.max(arrived, log.heldSince(block)));
        }
        return start + Limits.IMPORT;
    }
}
