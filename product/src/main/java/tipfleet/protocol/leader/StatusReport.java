package tipfleet.protocol.leader;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.log.ReplicatedState;
import tipfleet.protocol.log.RosterEntry;

/** Builds a {@link FleetStatus}. States come from the log, so a replica shown as serving has been told so. */
final class StatusReport {
    /** Puts replica-9 before replica-10. */
    private static final Comparator<RosterEntry> BY_ID =
            Comparator.<RosterEntry>comparingInt(entry -> entry.id().length()).thenComparing(RosterEntry::id);

    private StatusReport() {}

    static FleetStatus of(ReplicatedState state, Chain chain, @Nullable Leader leader, long now) {
        Map<Long, Long> heightByOrder = new HashMap<>();
        state.chain().blocks().forEach(entry -> heightByOrder.putIfAbsent(entry.order(), entry.height()));
        List<FleetStatus.Replica> replicas = state.roster().stream()
                .sorted(BY_ID)
                .map(entry -> {
                    Member member = leader == null ? null : leader.fleet().find(entry.id());
                    return new FleetStatus.Replica(
                            entry.id(),
                            entry.state(),
                            entry.readMode(),
                            state.isDrained(entry.id()),
                            member == null || member.holdings == null
                                    ? null
                                    : heightByOrder.get(member.holdings.newest()),
                            leader != null && member != null && leader.isHeldBackBy(member),
                            member == null ? null : member.trouble);
                })
                .toList();
        return new FleetStatus(chain, replicas, state.tooDeepFork(), leader == null ? null : leader.report(now));
    }
}
