package tipfleet.coordinator.node;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import tipfleet.coordinator.raft.LogImage;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.log.ReplicatedState;
import tipfleet.runtime.net.Codec;

/**
 * Replays a log of release 0.4.0 by that release's rules, and keeps its chain and its drains. The roster is left behind,
 * since every replica restarts in the upgrade and joins anew. The records' names are those of the stored format.
 */
final class LogMigration {
    record Snapshot(
            long term, Chain chain, List<Member> roster, List<String> drained, boolean inDoubt, long doubtEndedIn) {}

    record Member(String id) {}

    record RosterChange(Member entry) {}

    sealed interface OldCommand {}

    record BeginTerm(long term, long doubt) implements OldCommand {}

    record RegisterBlock(BlockInfo block, int maxAhead) implements OldCommand {}

    record MoveTip(long term, long lastFork, ChainEvent.TipMoved move) implements OldCommand {}

    record AdoptChain(long term, Chain chain, boolean provisional) implements OldCommand {}

    record ChangeRoster(long term, List<RosterChange> changes) implements OldCommand {}

    record Drain(String replica, boolean drained) implements OldCommand {}

    private final Set<String> roster = new HashSet<>();
    private final Set<String> drained;
    private long term;
    private Chain chain;
    private boolean inDoubt;
    private long doubtEndedIn;

    private LogMigration(Snapshot start) {
        start.roster().forEach(member -> roster.add(member.id()));
        drained = new LinkedHashSet<>(start.drained());
        term = start.term();
        chain = start.chain();
        inDoubt = start.inDoubt();
        doubtEndedIn = start.doubtEndedIn();
    }

    /** Returns today's encoding of the state after the log's last entry. */
    static Bytes replay(LogImage log) {
        LogImage.Snapshot start = log.snapshot();
        LogMigration state = new LogMigration(
                start == null
                        ? new Snapshot(0, Chain.EMPTY, List.of(), List.of(), false, 0)
                        : new Codec<>(Snapshot.class).decode(start.state().array()));
        Codec<OldCommand> commands = new Codec<>(OldCommand.class);
        log.commands().forEach(bytes -> state.apply(commands.decode(bytes.array())));
        return StateEncoding.encode(ReplicatedState.Snapshot.of(state.chain, List.copyOf(state.drained)));
    }

    private void apply(OldCommand command) {
        switch (command) {
            case BeginTerm begin
            when begin.term() > term -> {
                term = begin.term();
                inDoubt |= begin.doubt() > doubtEndedIn;
            }
            case RegisterBlock register -> register(register);
            case MoveTip move when isCurrent(move) -> chain = chain.apply(move.move());
            case AdoptChain adoption
            when adoption.term() == term -> {
                inDoubt = adoption.provisional();
                doubtEndedIn = inDoubt ? doubtEndedIn : term;
                chain = goesOnFrom(adoption.chain(), chain) ? replacement(adoption.chain()) : chain;
            }
            case ChangeRoster batch
            when batch.term() == term ->
                batch.changes().forEach(change -> roster.add(change.entry().id()));
            case Drain(String replica, boolean drain)
            when drain && (inDoubt || roster.contains(replica)) -> {
                roster.add(replica);
                drained.add(replica);
            }
            case Drain(String replica, boolean drain) when !drain -> drained.remove(replica);
            default -> {}
        }
    }

    /** A post that asks for the head is judged today as every post was then. */
    private void register(RegisterBlock register) {
        ReplicatedState state = new ReplicatedState(ReplicatedState.Snapshot.of(chain, List.of()));
        state.apply(new Command.RegisterBlock(register.block(), register.maxAhead()));
        chain = state.chain();
    }

    /** An adoption counted as a fork. */
    private Chain replacement(Chain copy) {
        long next = Math.max(copy.version(), chain.version()) + 1;
        return new Chain(
                next,
                copy.root(),
                copy.blocks(),
                List.of(),
                copy.tip(),
                next,
                copy.settledCount(),
                copy.recentSettled());
    }

    private boolean isCurrent(MoveTip move) {
        return move.term() == term
                && move.lastFork() == chain.lastFork()
                && chain.successors().stream()
                        .anyMatch(entry -> entry.hash().equals(move.move().block()));
    }

    /** That release took a replica's chain in place of its own only if no tip moved back. */
    private static boolean goesOnFrom(Chain copy, Chain chain) {
        Chain.Root root = copy.root();
        Tip tip = chain.tip();
        if (root == null || copy.epoch() < chain.epoch() || copy.settledCount() < chain.settledCount()) {
            return false;
        } else if (copy.epoch() == chain.epoch()) {
            return Objects.equals(copy.tip(), tip)
                    && copy.headOrder() > chain.headOrder()
                    && copy.blocks().containsAll(chain.headBranch());
        } else if (tip == null) {
            return true;
        }
        BlockInfo block = tip.block();
        Registered entry = copy.find(block.hash());
        return entry == null
                ? copy.known(block.hash()) != null || block.height() <= root.height()
                : entry.served() && entry.order() <= copy.tipOrder();
    }
}
