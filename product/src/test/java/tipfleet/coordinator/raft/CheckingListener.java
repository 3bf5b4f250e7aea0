package tipfleet.coordinator.raft;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tipfleet.coordinator.raft.Lineage.Point;
import tipfleet.protocol.StartNumbers;
import tipfleet.protocol.Terms;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.poll.TipId;

/** The user of one member. Its state is the last command applied and the ids of its restores, and it checks what the listener promises. */
final class CheckingListener implements LogStateMachine, LogListener, StateFunctions {
    /** {@code recorded} was in the archive when the command was proposed. */
    private record Proposal(long command, long recorded) {}

    private final CommitHistory history;
    private final Consumer<Runnable> whenThreadGetsThere;
    private final IntSupplier generation;
    private final Queue<Proposal> proposed = new ArrayDeque<>();
    private final NavigableMap<Long, Map.Entry<Integer, Integer>> frontierAtRound = new TreeMap<>();
    private final NavigableMap<Long, Long> stateAtRecord = new TreeMap<>();
    Reach reach = new Reach(10, true);
    boolean tipHeld = true;
    /** It proposes and records nothing, as with a quiet ledger. */
    boolean quiet;

    /** As release 0.5.0 does, it knows of no restores and no lineage. */
    boolean isOldRelease;

    boolean caughtUp;
    boolean replaced;
    boolean wantsChains;
    long wantsChainsAfterTerm;
    long state;
    List<Long> restores = List.of();
    private long leadingTerm;
    private long round;
    private long recordNumber;
    private long recorded;

    /** The last command of this generation that is in the archive or on every disk. */
    private Point safe = Point.NONE;

    CheckingListener(CommitHistory history, Consumer<Runnable> whenThreadGetsThere, IntSupplier generation) {
        this.history = history;
        this.whenThreadGetsThere = whenThreadGetsThere;
        this.generation = generation;
    }

    static Bytes bytes(long value) {
        return bytes(value, List.of());
    }

    static Bytes bytes(long value, List<Long> restores) {
        ByteBuffer buffer =
                ByteBuffer.allocate(Long.BYTES * (1 + restores.size())).putLong(value);
        restores.forEach(buffer::putLong);
        return Bytes.wrap(buffer.array());
    }

    boolean leads() {
        return leadingTerm > 0;
    }

    long leadingTerm() {
        return leadingTerm;
    }

    int applied() {
        return history.depth(state);
    }

    void write(RaftMember member) {
        if (leads() && !quiet) {
            Lineage before = history.lineage(state);
            long command = history.newCommand(
                    isOldRelease ? new Lineage(List.of(), false, before.lastServed()) : before,
                    new Point(Terms.generation(leadingTerm), applied() + proposed.size() + 1L),
                    safe);
            proposed.add(new Proposal(command, recorded));
            member.propose(leadingTerm, List.of(bytes(command)));
            stateAtRecord.put(++recordNumber, state);
            member.writeRecord(leadingTerm, recordNumber);
        }
    }

    void read(RaftMember member) {
        if (leads()) {
            frontierAtRound.put(++round, history.frontierFor(Terms.generation(leadingTerm)));
            member.confirm(leadingTerm, round);
        }
    }

    @Override
    public void apply(Bytes bytes) {
        long before = state;
        long command = number(bytes);
        int in = generation.getAsInt();
        history.follows(before, command);
        state = command;
        whenThreadGetsThere.accept(() -> history.committed(in, before, command));
        if (leads()) {
            Proposal proposal = proposed.poll();
            history.require(proposal != null && proposal.command() == command, "a leader's proposal was skipped");
            long term = leadingTerm;
            long owed = history.owesEveryCommit || proposal == null ? command : proposal.recorded();
            whenThreadGetsThere.accept(() -> history.owe(term, owed));
        }
    }

    @Override
    public Bytes snapshot() {
        return bytes(state, restores);
    }

    @Override
    public void restore(Bytes snapshot) {
        state = number(snapshot);
        restores = restores(snapshot);
    }

    @Override
    public void caughtUp(int in) {
        caughtUp = true;
    }

    @Override
    public void stopped() {
        caughtUp = false;
    }

    @Override
    public void startNumbersChanged(StartNumbers numbers) {}

    @Override
    public void elected(long term) {
        leadingTerm = term;
        long opening = state;
        whenThreadGetsThere.accept(() -> history.elected(term, opening));
    }

    @Override
    public void deposed() {
        leadingTerm = 0;
        recorded = 0;
        safe = Point.NONE;
        proposed.clear();
        frontierAtRound.clear();
        stateAtRecord.clear();
    }

    @Override
    public void confirmed(long term, long confirmedRound) {
        if (term == leadingTerm) {
            NavigableMap<Long, Map.Entry<Integer, Integer>> answered = frontierAtRound.headMap(confirmedRound, true);
            for (Map.Entry<Integer, Integer> frontier : answered.values()) {
                int order = Integer.compare(Terms.generation(term), frontier.getKey());
                history.require(
                        history.forgetsCommits || order > 0 || (order == 0 && applied() >= frontier.getValue()),
                        "a confirmed read was stale");
            }
            history.roundsConfirmed += answered.size();
            answered.clear();
        }
    }

    @Override
    public void recordWritten(long term, long number) {
        noteSafe(term, number);
        recorded = stateAtRecord.getOrDefault(number, recorded);
        stateAtRecord.headMap(number).clear();
    }

    @Override
    public void syncedEverywhere(long term, long number) {
        if (history.startsUnrecordedTips) {
            noteSafe(term, number);
        }
        if (history.owesWhatAllHaveSynced) {
            recordWritten(term, number);
        }
    }

    private void noteSafe(long term, long number) {
        safe = history.lineage(stateAtRecord.getOrDefault(number, 0L))
                .endIn(Terms.generation(term))
                .orElse(safe);
    }

    @Override
    public void askForChains(long term, long version) {
        wantsChains = true;
        wantsChainsAfterTerm = term;
    }

    @Override
    public boolean isTipHeld() {
        return tipHeld;
    }

    @Override
    public Reach reach() {
        return reach;
    }

    @Override
    public void replaced() {
        replaced = true;
    }

    @Override
    public void failed(Throwable cause) {
        history.require(false, "a member failed: " + cause);
    }

    @Override
    public Bytes replay(LogImage log) {
        long last = log.snapshot() == null ? 0 : number(log.snapshot().state());
        for (Bytes command : log.commands()) {
            history.follows(last, number(command));
            last = number(command);
        }
        return bytes(
                last,
                log.snapshot() == null ? List.of() : restores(log.snapshot().state()));
    }

    /** Here a replica's chain is a whole state. */
    @Override
    public long chainVersion(Bytes of) {
        return history.depth(number(of));
    }

    @Override
    public Bytes withChain(Bytes of, Bytes chain) {
        return chain;
    }

    @Override
    public List<Long> restores(Bytes of) {
        LongBuffer numbers = ByteBuffer.wrap(of.array()).asLongBuffer();
        return IntStream.range(1, isOldRelease ? 1 : numbers.limit())
                .mapToObj(numbers::get)
                .toList();
    }

    @Override
    public Lineage lineage(Bytes of) {
        return history.lineage(number(of));
    }

    @Override
    public Tips tips(Bytes of) {
        Lineage lineage = lineage(of);
        return new Tips(tipOf(number(of), lineage.ends().getLast()), tipOf(number(of), lineage.lastServed()));
    }

    private TipId tipOf(long last, Point tip) {
        return new TipId(tip.generation(), tip.epoch(), 0, new Hash(history.ancestor(last, tip.epoch()), 0, 0, 0));
    }

    @Override
    public Bytes restored(Bytes of, long id) {
        return bytes(
                number(of), Stream.concat(restores(of).stream(), Stream.of(id)).toList());
    }

    static long number(Bytes bytes) {
        return ByteBuffer.wrap(bytes.array()).getLong();
    }
}
