package tipfleet.coordinator.raft;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import tipfleet.protocol.ledger.Bytes;

/** The user of one member. Its state is the count of commands applied, and it checks what the listener promises. */
final class Client implements LogListener {
    private final History history;
    private final Consumer<Runnable> whenThreadGetsThere;
    private final Queue<Long> proposed = new ArrayDeque<>();
    private final NavigableMap<Long, Integer> appliedAnywhereAtRound = new TreeMap<>();
    Reach reach = new Reach(10, true);
    int doubt;
    int restart;
    private int applied;
    private int leadingTerm;
    private long round;

    Client(History history, Consumer<Runnable> whenThreadGetsThere) {
        this.history = history;
        this.whenThreadGetsThere = whenThreadGetsThere;
    }

    boolean leads() {
        return leadingTerm > 0;
    }

    int applied() {
        return applied;
    }

    void write(RaftMember member) {
        if (leads()) {
            long command = history.newCommand();
            proposed.add(command);
            member.propose(leadingTerm, List.of(bytes(command)));
        }
    }

    void read(RaftMember member) {
        if (leads()) {
            appliedAnywhereAtRound.put(++round, history.commands.size());
            member.confirm(leadingTerm, round);
        }
    }

    @Override
    public void apply(Bytes bytes) {
        long command = ByteBuffer.wrap(bytes.array()).getLong();
        int place = applied++;
        whenThreadGetsThere.accept(() -> history.applied(place, command));
        if (leads()) {
            history.require(Long.valueOf(command).equals(proposed.poll()), "a leader's proposal was skipped");
        }
    }

    @Override
    public Bytes snapshot() {
        return bytes(applied);
    }

    @Override
    public void restore(Bytes snapshot) {
        applied = (int) ByteBuffer.wrap(snapshot.array()).getLong();
    }

    @Override
    public void elected(int term, Setbacks reported) {
        doubt = reported.doubt();
        restart = reported.restart();
        leadingTerm = term;
        whenThreadGetsThere.accept(() -> history.require(history.termsLed.add(term), "a term had two leaders"));
    }

    @Override
    public void deposed() {
        leadingTerm = 0;
        proposed.clear();
        appliedAnywhereAtRound.clear();
    }

    @Override
    public void confirmed(int term, long confirmedRound) {
        if (term == leadingTerm) {
            NavigableMap<Long, Integer> answered = appliedAnywhereAtRound.headMap(confirmedRound, true);
            answered.values().forEach(count -> history.require(applied >= count, "a confirmed read was stale"));
            history.roundsConfirmed += answered.size();
            answered.clear();
        }
    }

    @Override
    public Reach reach() {
        return reach;
    }

    @Override
    public void failed(Throwable cause) {
        history.require(false, "a member failed: " + cause);
    }

    private static Bytes bytes(long value) {
        return Bytes.wrap(ByteBuffer.allocate(Long.BYTES).putLong(value).array());
    }
}
