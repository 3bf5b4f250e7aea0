package tipfleet.coordinator.node;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tipfleet.coordinator.raft.Group;
import tipfleet.coordinator.raft.LogListener;
import tipfleet.coordinator.raft.LogStateMachine;
import tipfleet.coordinator.raft.RaftMember;
import tipfleet.coordinator.raft.ReplicaChain;
import tipfleet.protocol.StartNumbers;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.log.Outcome;
import tipfleet.protocol.log.ReplicatedState;
import tipfleet.protocol.message.ToCoordinator;
import tipfleet.protocol.poll.PollAnswer;
import tipfleet.protocol.poll.TipId;
import tipfleet.runtime.os.FleetId;

/**
 * The replicated log in the coordinator's own types. Its methods are safe for any thread.
 *
 * <p>It keeps a copy of the replicated state on the log's thread, so that snapshots, records and answers to polls never
 * wait for the coordinator's thread, or stall it.
 */
public final class Replication {
    /** Also hears of each change to the state, on the log's thread. */
    public interface Listener extends LogListener {
        void committed(Command command, Outcome outcome);

        void restore(ReplicatedState.Snapshot snapshot);
    }

    private final Supplier<@Nullable FleetId> fleet;
    private final Listener listener;
    private final RaftMember member;
    private volatile @Nullable PollAnswer pollAnswer;

    /** @param fleet gives null until this node has learnt its fleet's id, which it does before it links to any other */
    public Replication(Group group, RaftMember.Host host, Supplier<@Nullable FleetId> fleet, Listener listener)
            throws IOException {
        this.fleet = fleet;
        this.listener = listener;
        this.member = new RaftMember(group, host, new Applier(), listener, new StateEncoding());
    }

    public RaftMember member() {
        return member;
    }

    public void propose(long term, Command command) {
        member.propose(term, List.of(StateEncoding.encode(command)));
    }

    public void confirm(long term, long round) {
        member.confirm(term, round);
    }

    public void writeRecord(long term, long number) {
        member.writeRecord(term, number);
    }

    public void chainOffered(ToCoordinator.ChainOffer offer) {
        Chain chain = offer.copy().chain();
        member.offer(new ReplicaChain(
                offer.copy().term(),
                chain.version(),
                chain.restores(),
                StateEncoding.encode(chain),
                offer.heldEntries(),
                Objects.requireNonNullElse(offer.replica(), "a replica")));
    }

    /**
     * What this node tells a poll: the same object until it changes, and null while it must be silent. From a restart or
     * a stop it is silent until it has caught up, and has applied a start of its present generation. A seed's last start
     * may be older than a tip that was served.
     */
    public @Nullable PollAnswer pollAnswer() {
        return pollAnswer;
    }

    private final class Applier implements LogStateMachine {
        private ReplicatedState state = new ReplicatedState(ReplicatedState.Snapshot.EMPTY);
        private @Nullable Integer caughtUpIn;
        private StartNumbers startNumbers = StartNumbers.NONE;

        @Override
        public void apply(Bytes bytes) {
            Command command = StateEncoding.command(bytes);
            Outcome outcome = state.apply(command);
            listener.committed(command, outcome);
            updatePollAnswer();
        }

        @Override
        public Bytes snapshot() {
            return StateEncoding.encode(state.snapshot());
        }

        @Override
        public void restore(Bytes bytes) {
            ReplicatedState.Snapshot snapshot = StateEncoding.snapshot(bytes);
            state = new ReplicatedState(snapshot);
            listener.restore(snapshot);
            updatePollAnswer();
        }

        @Override
        public void caughtUp(int generation) {
            caughtUpIn = generation;
            updatePollAnswer();
        }

        @Override
        public void stopped() {
            caughtUpIn = null;
            updatePollAnswer();
        }

        @Override
        public void startNumbersChanged(StartNumbers numbers) {
            startNumbers = numbers;
            updatePollAnswer();
        }

        private void updatePollAnswer() {
            TipId shown = state.shown();
            FleetId id = fleet.get();
            TipId started = shown == null || id == null ? shown : shown.issuedBy(id.bits(), state.chain());
            boolean speaks = started != null && caughtUpIn != null && started.generation() == caughtUpIn;
            PollAnswer answer = started != null && speaks ? new PollAnswer(started, startNumbers) : null;
            if (!Objects.equals(answer, pollAnswer)) {
                pollAnswer = answer;
            }
        }
    }
}
