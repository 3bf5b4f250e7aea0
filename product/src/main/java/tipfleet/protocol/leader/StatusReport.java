package tipfleet.protocol.leader;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.log.ReplicatedState;
import tipfleet.protocol.poll.TipId;
import tipfleet.protocol.roster.RosterEntry;

/** Builds a {@link FleetStatus}.  States come from the log, so every node can give them. */
final class StatusReport {

    private StatusReport() {}

    static FleetStatus of(ReplicatedState state, @Nullable TipId tip, @Nullable Leader leader, long now) {
        Map<Long, Long> heightByOrder = new HashMap<>();
        state.chain().blocks().forEach(entry -> heightByOrder.putIfAbsent(entry.order(), entry.height()));
        List<FleetStatus.Replica> replicas = state.roster().entries().stream()
                .sorted(RosterEntry.BY_ID)
                .map(entry -> {
                    Member member = leader == null ? null : leader.fleet().find(entry.id());
                    return new FleetStatus.Replica(
                            entry.id(),
                            entry.state(),
                            entry.addresses().queries(),
                            entry.site().zone(),
                            state.isDrained(entry.id()),
                            member == null || member.holdings == null
                                    ? null
                                    : heightByOrder.get(member.holdings.newest()),
                            leader != null && member != null && leader.isHeldBackBy(member),
                            member == null ? null : member.trouble,
                            member == null ? null : member.nodeReport);
                })
                .toList();
        return new FleetStatus(
                state.chain(),
                tip,
                replicas,
                state.isForkOverdue() ? null : state.tooDeepFork(),
                state.isForkOverdue(),
                leader == null ? null : leader.report(now));
    }
}
