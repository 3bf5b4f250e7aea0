package tipfleet.protocol.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ReadMode;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.GrowingChain;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.log.RosterEntry;
import tipfleet.protocol.message.FromFeed;
import tipfleet.protocol.message.ToCoordinator;
import tipfleet.protocol.message.ToReplica;

/** A leader whose log has one block and the replicas a, b and c. Time stands still. */
class RollCallTest implements Effects {
    private static final long TERM = 2;

    private final Coordinator coordinator = new Coordinator(Policy.of(2, 16, 64), this);
    private final GrowingChain ledger = new GrowingChain(16);
    private final BlockInfo first = ledger.add(null);
    private final Queue<Command> proposals = new ArrayDeque<>();
    private final List<ToReplica> sent = new ArrayList<>();
    private long lastRound;

    @BeforeEach
    void fillLog() {
        commit(new Command.BeginTerm(1, 0));
        commit(new Command.RegisterBlock(first, 64));
        for (String replica : List.of("a", "b", "c")) {
            RosterEntry entry = new RosterEntry(replica, 1, ReadMode.CONFIRM, ReplicaState.GONE);
            commit(new Command.ChangeRoster(1, List.of(new Command.RosterChange(entry, 0))));
        }
    }

    /** In a busy fleet a renewal is always waiting when a round ends, so rounds would follow each other for ever. */
    @Test
    void aDoubtStopsRoundsThatAreUnderWay() {
        elect(0);
        hear("a", true, null);
        assertThat(lastRound).isEqualTo(1);
        ledger.serve(first);
        hear("b", false, ledger.get());

        coordinator.roundConfirmed(TERM, 1, 0);

        assertThat(absent()).containsExactly("c");
        assertThat(lastRound).isEqualTo(1);
        assertThat(sent).noneMatch(ToReplica.Grant.class::isInstance);

        hear("c", false, null);
        coordinator.roundConfirmed(TERM, 2, 0);
        assertThat(sent).anyMatch(ToReplica.Grant.class::isInstance);
    }

    @Test
    void aReplicaThatWasDrainedByMistakeIsAwaitedAgainUnlessItHasBeenHeard() {
        elect(TERM);
        hear("a", false, null);

        for (String replica : List.of("a", "b")) {
            commit(new Command.Drain(replica, true));
            commit(new Command.Drain(replica, false));
        }

        assertThat(absent()).containsExactly("b", "c");
    }

    @Test
    void undoingADrainAddsNoReplicaToWaitFor() {
        elect(TERM);

        commit(new Command.Drain("misspelt", false));

        assertThat(absent()).containsExactly("a", "b", "c");
        assertThat(coordinator.status(0).replicas()).hasSize(3);
    }

    @Override
    public void propose(long term, Command command) {
        proposals.add(command);
    }

    @Override
    public void startRound(long term, long round) {
        lastRound = round;
    }

    @Override
    public void peersChanged() {}

    @Override
    public void tipWasSlow(SlowTip account) {}

    private void elect(long doubt) {
        coordinator.elected(TERM, doubt, 0, 0);
        commitProposals();
        coordinator.fromFeed(_ -> {}, new FromFeed.Subscribe(peer("feed"), 3, 1, false));
    }

    private void hear(String replica, boolean inContact, Chain newer) {
        ToCoordinator.Memory memory =
                new ToCoordinator.Memory(Chain.EMPTY.mark(), inContact, inContact, false, newer, List.of());
        ToCoordinator.Hello hello = new ToCoordinator.Hello(peer(replica), ReadMode.CONFIRM, memory);
        coordinator.fromReplica(
                sent::add, new ToCoordinator.Renewal(replica, 1, TERM, 1, 0, 0, 0, 0, 0, null, null, hello, false), 0);
        commitProposals();
    }

    private static Peer peer(String id) {
        return new Peer(id, new Endpoint(id, 1), new Endpoint(id, 2));
    }

    private void commit(Command command) {
        proposals.add(command);
        commitProposals();
    }

    private void commitProposals() {
        while (!proposals.isEmpty()) {
            coordinator.committed(proposals.remove(), 0);
        }
    }

    private List<String> absent() {
        return coordinator.status(0).leading().unheard().absent();
    }
}
