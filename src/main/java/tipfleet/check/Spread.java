package tipfleet.check;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import tipfleet.check.LedgerHistory.Published;
import tipfleet.record.Fault;
import tipfleet.record.Holding;

/**
 * When the live replicas came to hold each block, or a newer one, by their own logs. The leader has no say in it. A
 * replica without a usable log is taken to need {@link Limits#IMPORT} in which nothing, such as a dead feed, may stop it.
 */
final class Spread {
    /**
     * Either moment may be {@link Fault#NEVER}.
     *
     * @param most from when the block has enough copies, and it is no longer true that most live replicas lack it
     * @param all from when every live replica holds it
     */
    record Held(long most, long all) {}

    private final Run run;
    private final Conditions conditions;
    private final ToLongFunction<Published> arrival;
    private final List<Period> importsMayWait;
    private final Map<String, long[]> heldSinceByOrder = new HashMap<>();
    private final Map<Published, Held> known = new HashMap<>();

    Spread(Run run, Conditions conditions, ToLongFunction<Published> arrival) {
        this.run = run;
        this.conditions = conditions;
        this.arrival = arrival;
        importsMayWait = conditions.tipMayWait();
        int blocks = run.ledger().blocks().size();
        for (Holding holding : run.holdings()) {
            int order = run.ledger().order(holding.block());
            if (order >= 0) {
                long[] since = heldSinceByOrder.computeIfAbsent(holding.replica(), _ -> never(blocks));
                since[order] = Math.min(since[order], holding.sinceMicros());
            }
        }
        heldSinceByOrder.keySet().removeIf(conditions::mayHaveStartedWithWrongClock);
        for (long[] since : heldSinceByOrder.values()) {
            for (int order = blocks - 2; order >= 0; order--) {
                since[order] = Math.min(since[order], since[order + 1]);
            }
        }
    }

    /** How many replicas' logs are used. */
    int witnesses() {
        return heldSinceByOrder.size();
    }

    Held of(Published block) {
        return known.computeIfAbsent(block, this::count);
    }

    private Held count(Published block) {
        var absent = conditions.replicasAbsentIn(new Period(block.offered(), run.reached(block)));
        long absentUnlogged =
                absent.stream().filter(id -> !heldSinceByOrder.containsKey(id)).count();
        long unlogged = Math.max(0, run.log().replicas() - witnesses() - absentUnlogged);
        long assumed = assumedHeld(block);
        long[] times = LongStream.concat(
                        heldSinceByOrder.entrySet().stream()
                                .filter(replica -> !absent.contains(replica.getKey()))
                                .mapToLong(replica -> replica.getValue()[block.order()]),
                        LongStream.range(0, unlogged).map(_ -> assumed))
                .sorted()
                .toArray();
        int copies = Math.min(Limits.DURABLE_COPIES, Math.max(run.log().replicas(), witnesses()));
        int enough = Math.max(copies, Math.ceilDiv(times.length, 2));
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
        for (long[] since : heldSinceByOrder.values()) {
            start = Math.min(start, Math.max(arrived, since[block.order()]));
        }
        return start + Limits.IMPORT;
    }

    private static long[] never(int length) {
        long[] times = new long[length];
        Arrays.fill(times, Fault.NEVER);
        return times;
    }
}
