package tipfleet.coordinator.node;

import tipfleet.coordinator.raft.LogListener;
import tipfleet.coordinator.raft.Reach;
import tipfleet.coordinator.raft.Setbacks;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.log.Outcome;
import tipfleet.protocol.log.ReplicatedState;
import tipfleet.runtime.net.Codec;
import tipfleet.runtime.os.Lifecycle;

/**
 * Carries the log's events over to the thread that owns the coordinator. It keeps a second copy of the replicated state
 * on the log's thread, so that a snapshot never waits for that other thread, or stalls it.
 */
final class Replication implements LogListener {
    private static final Codec<Command> COMMANDS = new Codec<>(Command.class);
    private static final Codec<ReplicatedState.Snapshot> SNAPSHOTS = new Codec<>(ReplicatedState.Snapshot.class);

    private final CoordinatorHost host;
    private final Audience audience;
    private final Traffic traffic;
    private ReplicatedState state = new ReplicatedState(ReplicatedState.Snapshot.EMPTY);

    Replication(CoordinatorHost host, Audience audience, Traffic traffic) {
        this.traffic = traffic;
        this.audience = audience;
        this.host = host;
    }

    static Bytes encode(Command command) {
        return Bytes.wrap(COMMANDS.encode(command));
    }

    static Command decode(Bytes command) {
        return COMMANDS.decode(command.array());
    }

    @Override
    public void apply(Bytes bytes) {
        Command command = decode(bytes);
        Outcome outcome = state.apply(command);
        host.committed(command, outcome);
    }

    @Override
    public Bytes snapshot() {
        return Bytes.wrap(SNAPSHOTS.encode(state.snapshot()));
    }

    @Override
    public void restore(Bytes bytes) {
        ReplicatedState.Snapshot snapshot = SNAPSHOTS.decode(bytes.array());
        state = new ReplicatedState(snapshot);
        host.restore(snapshot);
    }

    @Override
    public void elected(int term, Setbacks setbacks) {
        host.elected(term, setbacks);
    }

    @Override
    public void deposed() {
        host.deposed();
    }

    @Override
    public void confirmed(int term, long round) {
        host.confirmed(term, round);
    }

    @Override
    public Reach reach() {
        return new Reach(audience.size(), traffic.feedLinks.sum() > 0);
    }

    @Override
    public void failed(Throwable cause) {
        Lifecycle.crash(cause);
    }
}
