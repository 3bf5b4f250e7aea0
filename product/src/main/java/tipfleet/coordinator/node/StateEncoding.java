package tipfleet.coordinator.node;

import java.util.List;
import java.util.Objects;
import tipfleet.coordinator.raft.Lineage;
import tipfleet.coordinator.raft.LogImage;
import tipfleet.coordinator.raft.StateFunctions;
import tipfleet.coordinator.raft.Tips;
import tipfleet.protocol.Terms;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.GenerationStart;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.log.ReplicatedState;
import tipfleet.protocol.log.ReplicatedState.Snapshot;
import tipfleet.protocol.poll.TipId;
import tipfleet.runtime.net.Codec;

/** Commands and states as the bytes that the log and the archive's records hold. */
public final class StateEncoding implements StateFunctions {
    private static final Codec<Command> COMMANDS = new Codec<>(Command.class);
    private static final Codec<Snapshot> SNAPSHOTS = new Codec<>(Snapshot.class);
    private static final Codec<Chain> CHAINS = new Codec<>(Chain.class);

    public static Bytes encode(Command command) {
        return Bytes.wrap(COMMANDS.encode(command));
    }

    public static Bytes encode(Snapshot snapshot) {
        return Bytes.wrap(SNAPSHOTS.encode(snapshot));
    }

    public static Bytes encode(Chain chain) {
        return Bytes.wrap(CHAINS.encode(chain));
    }

    static Command command(Bytes bytes) {
        return COMMANDS.decode(bytes.array());
    }

    static Chain chain(Bytes bytes) {
        return CHAINS.decode(bytes.array());
    }

    static Snapshot snapshot(Bytes bytes) {
        return SNAPSHOTS.decode(bytes.array());
    }

    @Override
    public Bytes replay(LogImage log) {
        LogImage.Snapshot start = log.snapshot();
        ReplicatedState state = new ReplicatedState(start == null ? Snapshot.EMPTY : snapshot(start.state()));
        log.commands().forEach(bytes -> state.apply(command(bytes)));
        return encode(state.snapshot());
    }

    @Override
    public long chainVersion(Bytes state) {
        return snapshot(state).chain().version();
    }

    @Override
    public Bytes withChain(Bytes state, Bytes chain) {
        return encode(snapshot(state).withChain(chain(chain)));
    }

    @Override
    public List<Long> restores(Bytes state) {
        return snapshot(state).chain().restores();
    }

    @Override
    public Lineage lineage(Bytes state) {
        Snapshot snapshot = snapshot(state);
        Chain chain = snapshot.chain();
        TipId started = snapshot.started();
        return new Lineage(
                GenerationStart.lastGenerations(chain).stream()
                        .map(generation -> new Lineage.Point(generation, lastEpochIn(chain, generation)))
                        .toList(),
                GenerationStart.isOutgrown(chain),
                started != null && started.exists()
                        ? new Lineage.Point(Math.toIntExact(started.generation()), started.epoch())
                        : Lineage.Point.NONE);
    }

    @Override
    public Tips tips(Bytes state) {
        Snapshot snapshot = snapshot(state);
        return new Tips(
                TipId.of(Terms.generation(snapshot.term()), snapshot.chain().tip()),
                Objects.requireNonNullElse(snapshot.started(), TipId.of(0, null)));
    }

    private static long lastEpochIn(Chain chain, int generation) {
        return chain.lineage().stream()
                .filter(start -> start.parent() == generation)
                .mapToLong(GenerationStart::epoch)
                .findFirst()
                .orElse(chain.epoch());
    }

    @Override
    public Bytes restored(Bytes state, long id) {
        return encode(snapshot(state).restoredBy(id));
    }
}
