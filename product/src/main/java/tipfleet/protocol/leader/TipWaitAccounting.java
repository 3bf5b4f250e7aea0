package tipfleet.protocol.leader;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.leader.FleetStatus.Wait;

/** Accounts for the time between one tip and the next. */
final class TipWaitAccounting {
    private static final long SLOW = Timing.SECOND;
    private static final int REPLICAS_NAMED = 4;

    private final Map<Wait, Long> waitedNanos = new LinkedHashMap<>();
    private final List<String> dropped = new ArrayList<>();
    private int droppedInAll;
    private Wait reason = Wait.NOTHING;
    private long reasonSince;

    void waitingFor(Wait newReason, long now) {
        if (newReason != reason) {
            if (reason != Wait.NOTHING) {
                waitedNanos.merge(reason, now - reasonSince, Long::sum);
            }
            reason = newReason;
            reasonSince = now;
        }
    }

    /** How much of this standstill the leader has chosen: all but the waits that P4 allows without limit. */
    long chosenNanos(long now) {
        return Stream.of(Wait.STRAGGLERS, Wait.RECORD)
                .mapToLong(wait -> waitedNanos.getOrDefault(wait, 0L) + (wait == reason ? now - reasonSince : 0))
                .sum();
    }

    void stoppedServing(Member member) {
        if (reason != Wait.NOTHING && droppedInAll++ < REPLICAS_NAMED) {
            dropped.add(member.id + " (" + member.state + ")");
        }
    }

    /** The tip has moved to this block. Returns the account if that took long, and opens the next. */
    Optional<SlowTip> end(BlockInfo block, long now) {
        waitingFor(Wait.NOTHING, now);
        boolean slow = waitedNanos.values().stream().mapToLong(Long::longValue).sum() >= SLOW;
        SlowTip account = new SlowTip(block, new LinkedHashMap<>(waitedNanos), List.copyOf(dropped), droppedInAll);
        waitedNanos.clear();
        dropped.clear();
        droppedInAll = 0;
        return slow ? Optional.of(account) : Optional.empty();
    }
}
