package tipfleet.protocol.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ReadMode;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.GrowingChain;
import tipfleet.protocol.chain.Verdict;
import tipfleet.protocol.ledger.Hash;

class ReplicatedStateTest {
    private final ReplicatedState state = new ReplicatedState(ReplicatedState.Snapshot.EMPTY);
    private final GrowingChain blocks = new GrowingChain(1);
    private final BlockInfo first = blocks.block(0, new Hash(0, 0, 0, 0));

    @BeforeEach
    void beginTerm() {
        state.apply(new Command.BeginTerm(1, 0));
        register(first);
    }

    @Test
    void entriesOfADeposedLeaderDoNothing() {
        Command move = moveTip(first);
        state.apply(new Command.BeginTerm(2, 0));

        assertThat(List.of(new Command.BeginTerm(1, 0), move, roster(ReplicaState.SERVING, 0, 1)))
                .allMatch(command -> state.apply(command) instanceof Outcome.Ignored);
    }

    @Test
    void tipDoesNotMoveIfTheLedgerLeftItsBranchMeanwhileEvenIfItCameBack() {
        BlockInfo next = blocks.childOf(first);
        register(next);
        Command move = moveTip(next);

        register(blocks.childOf(first));
        register(blocks.childOf(next));

        assertThat(state.apply(move)).isEqualTo(new Outcome.Ignored());
    }

    @Test
    void tooDeepForkRaisesAnAlarmUntilABlockRegisters() {
        BlockInfo second = blocks.childOf(first);
        register(second);
        state.apply(moveTip(second));
        BlockInfo deep = blocks.block(0, first.parent());

        assertThat(register(deep)).isEqualTo(new Outcome.NotRegistered(Verdict.FORK_TOO_DEEP));
        assertThat(state.tooDeepFork()).isEqualTo(deep);
        register(blocks.childOf(second));
        assertThat(state.tooDeepFork()).isNull();
    }

    @Test
    void restoredCopyForgetsTheSameGoneReplicas() {
        state.apply(roster(ReplicaState.SERVING, 0, 2));
        state.apply(roster(ReplicaState.GONE, 2, ReplicatedState.MAX_GONE + 2));
        state.apply(new Command.Drain("replica-2", true));
        ReplicatedState restored = new ReplicatedState(state.snapshot());

        List.of(state, restored).forEach(copy -> copy.apply(roster(ReplicaState.GONE, 0, 1)));

        assertThat(restored.snapshot()).isEqualTo(state.snapshot());
        assertThat(state.roster()).hasSize(ReplicatedState.MAX_GONE + 1);
        assertThat(state.entry("replica-2")).isNull();
        assertThat(state.isDrained("replica-2")).isFalse();
    }

    private Outcome register(BlockInfo block) {
        return state.apply(new Command.RegisterBlock(block, 64));
    }

    private Command moveTip(BlockInfo block) {
        return new Command.MoveTip(1, state.chain().lastFork(), state.chain().moveTip(block.hash(), 1, 0), 0);
    }

    private static Command roster(ReplicaState replicaState, int from, int to) {
        return new Command.ChangeRoster(
                1,
                IntStream.range(from, to)
                        .mapToObj(i -> new RosterEntry("replica-" + i, i, ReadMode.LEASE, replicaState))
                        .map(entry -> new Command.RosterChange(entry, 0))
                        .toList());
    }
}
