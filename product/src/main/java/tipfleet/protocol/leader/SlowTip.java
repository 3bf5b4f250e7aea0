package tipfleet.protocol.leader;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.leader.FleetStatus.Wait;

/**
 * Why the tip took long to move to a block, as far as this leader saw.
 *
 * @param waitedNanos the time spent on each reason, in the order in which they first arose
 * @param dropped the first few replicas that stopped serving meanwhile, each with its new state
 * @param droppedInAll how many did
 */
public record SlowTip(BlockInfo block, Map<Wait, Long> waitedNanos, List<String> dropped, int droppedInAll) {
    @Override
    public String toString() {
        long total = waitedNanos.values().stream().mapToLong(Long::longValue).sum();
        String reasons = waitedNanos.entrySet().stream()
                .filter(wait -> wait.getValue() >= Timing.MILLISECOND)
                .map(wait -> wait.getKey() + " " + wait.getValue() / Timing.MILLISECOND + " ms")
                .collect(Collectors.joining(", "));
        String more = droppedInAll > dropped.size() ? " and " + (droppedInAll - dropped.size()) + " more" : "";
        return "the tip waited " + total / Timing.MILLISECOND + " ms for " + block + ": " + reasons
                + (dropped.isEmpty() ? "" : "; went on without " + String.join(", ", dropped) + more);
    }
}
