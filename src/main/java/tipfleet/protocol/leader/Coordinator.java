package tipfleet.protocol.leader;

import java.util.List;
import java.util.Map;
import java.util.Set;
import tipfleet.chain.Sources;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.Timing;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.log.ReplicatedState;
import tipfleet.protocol.message.FromFeed;
import tipfleet.protocol.message.ToCoordinator;
import tipfleet.protocol.message.ToFeed;
import tipfleet.protocol.message.ToReplica;

/** Signatures only. One thread calls every method; {@code now} is read after the event has happened. */
@SuppressWarnings("all")
public final class Coordinator {
    private ReplicatedState state = new ReplicatedState(ReplicatedState.Snapshot.EMPTY);

    public Coordinator(Policy policy, Effects effects) {}

    public void committed(Command command, long now) {
        state.apply(command);
    }

    public void restore(ReplicatedState.Snapshot snapshot, long now) {
        state = new ReplicatedState(snapshot);
    }

    public void elected(long term, long now) {}

    public void deposed() {}

    public void roundConfirmed(long term, long round, long now) {}

    public void replicaLinkOpened(Outbox<ToReplica> link, long now) {}

    public void replicaLinkClosed(Outbox<ToReplica> link) {}

    public void fromReplica(Outbox<ToReplica> link, ToCoordinator message, long now) {}

    public void feedLinkOpened(Outbox<ToFeed> link) {}

    public void feedLinkClosed(Outbox<ToFeed> link) {}

    public void fromFeed(Outbox<ToFeed> link, FromFeed message) {}

    public void tick(long now) {}

    public long nextDeadlineNanos() {
        return Timing.NEVER;
    }

    public LivePeers livePeers() {
        return new LivePeers(List.of(), List.of(), Set.of());
    }

    public void assignSources(Map<String, Sources> plan) {}

    public FleetStatus status(long now) {
        return new FleetStatus(state.chain(), List.of(), null, null);
    }
}
