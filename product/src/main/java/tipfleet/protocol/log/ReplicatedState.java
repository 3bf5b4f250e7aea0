package tipfleet.protocol.log;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ReadMode;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.LostHistory;
import tipfleet.protocol.chain.Placement;
import tipfleet.protocol.chain.PostRules;
import tipfleet.protocol.chain.Verdict;

/** A function of the committed commands alone, so it is the same on every coordinator node. One thread owns it. */
public final class ReplicatedState {
    /** Beyond this many gone replicas, those that left first are forgotten. */
    static final int MAX_GONE = 4_096;

    /** One that has been gone for this many tips is taken to be retired, so that replacing hosts needs no drains. */
    static final int RETIRED_AFTER_EPOCHS = 1_000;

    private final Map<String, RosterEntry> roster = new LinkedHashMap<>();

    /** The epoch in which each left, the earliest first. */
    private final SequencedMap<String, Long> gone = new LinkedHashMap<>();

    private final Set<String> drained = new LinkedHashSet<>();
    private Set<String> electorate;
    private long term;
    private Chain chain;
    private int fleetSize;
    private boolean inDoubt;
    private long doubtEndedIn;
    private long trustedIn;
    private @Nullable BlockInfo tooDeepFork;

    /**
     * The state as a value.
     *
     * @param roster the least recently changed first
     * @param goneSince by epoch. Releases before 0.4.0 kept none, which counts as 0
     * @param doubtEndedIn the last term in which every replica was heard
     * @param trustedIn the last term in which the tip reached the head or a doubt ended
     * @param tooDeepFork the last block refused as too deep a fork, if none has been registered since
     */
    public record Snapshot(
            long term,
            Chain chain,
            List<RosterEntry> roster,
            List<String> drained,
            @Nullable Map<String, Long> goneSince,
            int fleetSize,
            boolean inDoubt,
            long doubtEndedIn,
            long trustedIn,
            @Nullable BlockInfo tooDeepFork) {
        public static final Snapshot EMPTY =
                new Snapshot(0, Chain.EMPTY, List.of(), List.of(), Map.of(), 0, false, 0, 0, null);
    }

    public ReplicatedState(Snapshot snapshot) {
        term = snapshot.term();
        chain = snapshot.chain();
        inDoubt = snapshot.inDoubt();
        doubtEndedIn = snapshot.doubtEndedIn();
        trustedIn = snapshot.trustedIn();
        tooDeepFork = snapshot.tooDeepFork();
        drained.addAll(snapshot.drained());
        snapshot.roster().forEach(this::put);
        Map<String, Long> goneSince = Objects.requireNonNullElse(snapshot.goneSince(), Map.of());
        gone.replaceAll((replica, _) -> goneSince.getOrDefault(replica, 0L));
        fleetSize = snapshot.fleetSize();
        electorate = findElectorate();
    }

    public Snapshot snapshot() {
        return new Snapshot(
                term,
                chain,
                List.copyOf(roster.values()),
                List.copyOf(drained),
                new LinkedHashMap<>(gone),
                fleetSize,
                inDoubt,
                doubtEndedIn,
                trustedIn,
                tooDeepFork);
    }

    public Outcome apply(Command command) {
        Outcome outcome = switch (command) {
            case Command.BeginTerm begin -> applyIf(begin.term() > term, () -> begin(begin));
            case Command.RegisterBlock register -> register(register);
            case Command.MoveTip move -> isCurrent(move) ? advance(move.move()) : new Outcome.Ignored();
            case Command.AdoptChain adoption -> adoption.term() == term ? adopt(adoption) : new Outcome.Ignored();
            case Command.ChangeRoster batch ->
                applyIf(batch.term() == term, () -> batch.changes().forEach(change -> put(change.entry())));
            case Command.Drain drain -> applyIf(mayApply(drain), () -> drain(drain));
        };
        electorate = findElectorate();
        return outcome;
    }

    /** The newest term that has begun. */
    public long term() {
        return term;
    }

    public Chain chain() {
        return chain;
    }

    public Collection<RosterEntry> roster() {
        return Collections.unmodifiableCollection(roster.values());
    }

    /** The most replicas that have been present at once since the tip last moved. An outage does not lower it. */
    public int fleetSize() {
        return fleetSize;
    }

    /** The replicas of which a quorum must know of each tip: those that are neither drained nor long gone. */
    public Set<String> electorate() {
        return electorate;
    }

    /** Whether there is a sign that this log has lost commits, and not every replica has been heard since. */
    public boolean inDoubt() {
        return inDoubt;
    }

    /** The last term in which the tip is known to have been no older than any that was ever served. */
    public long trustedIn() {
        return trustedIn;
    }

    public @Nullable RosterEntry entry(String replica) {
        return roster.get(replica);
    }

    public boolean isDrained(String replica) {
        return drained.contains(replica);
    }

    public @Nullable BlockInfo tooDeepFork() {
        return tooDeepFork;
    }

    private void begin(Command.BeginTerm begin) {
        term = begin.term();
        inDoubt |= begin.doubt() > doubtEndedIn;
    }

    private boolean isCurrent(Command.MoveTip move) {
        return move.term() == term
                && move.lastFork() == chain.lastFork()
                && chain.successors().stream()
                        .anyMatch(entry -> entry.hash().equals(move.move().block()));
    }

    private Outcome register(Command.RegisterBlock register) {
        Placement placement = register.placement();
        Verdict verdict =
                new PostRules(register.maxAhead(), register.maxStagedBytes()).judge(chain, register.block(), placement);
        if (verdict == Verdict.REGISTERED) {
            tooDeepFork = null;
            return advance(
                    placement.staged()
                            ? new ChainEvent.BlockStaged(register.block(), placement.finality())
                            : new ChainEvent.BlockRegistered(register.block(), placement.finality(), roster.size()));
        }
        if (verdict == Verdict.FORK_TOO_DEEP) {
            tooDeepFork = register.block();
        }
        return new Outcome.NotRegistered(verdict);
    }

    private Outcome adopt(Command.AdoptChain adoption) {
        inDoubt = adoption.provisional();
        if (!inDoubt) {
            doubtEndedIn = term;
            trustedIn = term;
        }
        if (!LostHistory.supersedes(adoption.chain(), chain)) {
            return new Outcome.Applied();
        }
        chain = adoption.chain().replacing(chain);
        return new Outcome.ChainReplaced();
    }

    private Outcome advance(ChainEvent event) {
        chain = chain.apply(event);
        if (event instanceof ChainEvent.TipMoved) {
            fleetSize = roster.size() - gone.size();
            trustedIn = chain.successors().isEmpty() ? term : trustedIn;
        }
        return new Outcome.ChainAdvanced(event);
    }

    private void put(RosterEntry entry) {
        roster.remove(entry.id());
        roster.put(entry.id(), entry);
        gone.remove(entry.id());
        if (entry.state() == ReplicaState.GONE) {
            gone.put(entry.id(), chain.epoch());
        }
        if (gone.size() > MAX_GONE) {
            String forgotten = gone.pollFirstEntry().getKey();
            roster.remove(forgotten);
            drained.remove(forgotten);
        }
        fleetSize = Math.max(fleetSize, roster.size() - gone.size());
    }

    private Set<String> findElectorate() {
        long epoch = chain.epoch();
        return roster.keySet().stream()
                .filter(replica -> !drained.contains(replica))
                .filter(replica -> epoch - gone.getOrDefault(replica, epoch) < RETIRED_AFTER_EPOCHS)
                .collect(Collectors.toUnmodifiableSet());
    }

    /** A log that is in doubt may have lost the replica's joining. */
    private boolean mayApply(Command.Drain drain) {
        return roster.containsKey(drain.replica()) || (inDoubt && drain.drained());
    }

    private void drain(Command.Drain drain) {
        if (!roster.containsKey(drain.replica())) {
            put(new RosterEntry(drain.replica(), 0, ReadMode.LEASE, ReplicaState.GONE));
        }
        if (drain.drained()) {
            drained.add(drain.replica());
        } else {
            drained.remove(drain.replica());
        }
    }

    private static Outcome applyIf(boolean valid, Runnable change) {
        if (!valid) {
            return new Outcome.Ignored();
        }
        change.run();
        return new Outcome.Applied();
    }
}
