package tipfleet.lab.modelcheck;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One generation of three nodes, of which one is put back to a snapshot of its memory. It has not restarted, so it votes and leads
 * with no recovery. No tip may be served beside one that was, and every founding must find all that were. Older reads are not checked.
 *
 * <p>An election and a rejoin are one step each, and so is a record with the read before it. A tip is the set of blocks in its history.
 */
final class ResumeModel implements StateExplorer.State<ResumeModel>, Cloneable {
    enum Faults {
        /** Each tip waits for its record, and each founder reads the newest. */
        ARCHIVE_ANSWERS,
        /** A tip may also start once every node has it. */
        ARCHIVE_AWAY
    }

    enum Flaw {
        NONE,
        /** A leader records over a tip that it lacks. */
        RECORD_NOT_COMPARED,
        /** It records below a record of a later term. */
        POSITION_NOT_COMPARED,
        /** It compares only before the first record of its term. */
        ONLY_FIRST_RECORD_COMPARED,
        /** A founder takes the highest position, whatever tips that state lacks. */
        SEED_BY_POSITION,
        FOLLOWS_ANY_LEADER,
        REJOINS_ANY_LEADER,
        /** Entries are compared by position alone, though a term may now have two leaders. */
        FOLLOWS_A_DIVERGED_LOG,
        COPIES_A_DIVERGED_LOG,
        /** A node that restarts gives up an entry to the very leader that wrote it. */
        COPIES_A_SHORTER_LOG,
        /** A founder chooses between logs that have diverged, though a silent node may know which was served. */
        FOUNDS_ON_DIVERGED_LOGS,
        NEEDS_NO_ARCHIVE_FOR_THEM
    }

    /** The state after one entry. */
    private record Entry(int term, int index, int chosen, int started) {
        int position() {
            return term << 4 | index;
        }

        /** As a node can tell it, from the epochs and the last block. */
        boolean lacks(int tip) {
            return Integer.bitCount(chosen) <= Integer.bitCount(tip)
                    && chosen != tip
                    && Integer.bitCount(started) < Integer.bitCount(tip);
        }

        int bits() {
            return position() << 16 | chosen << 8 | started;
        }
    }

    /**
     * @param holders of a leader, a bit for each node that has acknowledged its whole log
     * @param recorded of a leader, the tip of its last record, or 0
     */
    private record Node(int term, List<Entry> log, int applied, int holders, int recorded) {
        boolean leads() {
            return holders != 0;
        }

        Entry last() {
            return log.getLast();
        }

        /** Two logs that have entries of one term must agree up to the earlier of those. */
        boolean hasDivergedFrom(Node other) {
            return log.stream()
                    .flatMap(own -> other.log.stream()
                            .filter(theirs -> theirs.term() == own.term())
                            .map(theirs -> 1 + Math.min(own.index(), theirs.index())))
                    .anyMatch(length -> !log.subList(0, length).equals(other.log.subList(0, length)));
        }

        Node appending(int self, int newTerm, int chosen, int started) {
            List<Entry> longer = new ArrayList<>(log);
            longer.add(new Entry(newTerm, log.size(), chosen, started));
            return new Node(newTerm, longer, applied, 1 << self, newTerm == term ? recorded : 0);
        }

        long bits() {
            return log.stream()
                    .mapToLong(Entry::bits)
                    .reduce(StateExplorer.mix(term, applied, holders, recorded), StateExplorer::mix);
        }
    }

    private static final int BLOCKS = 2;
    private static final int TERMS = 2;
    private static final List<Integer> ALL = List.of(0, 1, 2);
    private static final Entry FIRST = new Entry(1, 0, 1, 1);

    private final Faults faults;
    private final Flaw flaw;
    private List<Node> nodes = ALL.stream()
            .map(seat -> new Node(1, List.of(FIRST), 1, seat == 0 ? 0b111 : 0, seat == 0 ? 1 : 0))
            .toList();
    private Entry record = FIRST;
    private Optional<Node> snapshot = Optional.empty();
    private int snapshotSeat;
    private boolean resumed;
    private int blocks;
    private int served = 1;

    ResumeModel(Faults faults, Flaw flaw) {
        this.faults = faults;
        this.flaw = flaw;
    }

    @Override
    public void steps(BiConsumer<String, ResumeModel> next) {
        for (int seat : ALL) {
            Node node = nodes.get(seat);
            for (int peer : othersThan(seat)) {
                elect(seat, peer, next);
                if (node.leads()) {
                    replicate(seat, peer, next);
                    rejoin(seat, peer, next);
                }
            }
            if (node.leads() && node.applied() == node.log().size()) {
                moveTip(seat, next);
            }
            if (snapshot.isEmpty() && !resumed) {
                ResumeModel s = with(seat, node);
                s.snapshot = Optional.of(node);
                s.snapshotSeat = seat;
                next.accept("the memory of " + seat + " is saved", s);
            }
        }
        snapshot.ifPresent(old -> {
            ResumeModel s = with(snapshotSeat, old);
            s.snapshot = Optional.empty();
            s.snapshotSeat = 0;
            s.resumed = true;
            next.accept(snapshotSeat + " resumes from that snapshot", s);
        });
    }

    private void elect(int seat, int peer, BiConsumer<String, ResumeModel> next) {
        Node node = nodes.get(seat);
        Node voter = nodes.get(peer);
        int term = Math.max(node.term(), voter.term()) + 1;
        if (term <= TERMS && node.last().position() >= voter.last().position()) {
            ResumeModel s = with(
                            seat,
                            node.appending(
                                    seat,
                                    term,
                                    node.last().chosen(),
                                    node.last().started()))
                    .with(peer, new Node(term, voter.log(), voter.applied(), 0, 0));
            next.accept(peer + " elects " + seat + " in term " + term, s);
        }
    }

    /** As in Raft, the follower keeps all up to the last position that both logs have. */
    private void replicate(int seat, int peer, BiConsumer<String, ResumeModel> next) {
        Node leader = nodes.get(seat);
        Node follower = nodes.get(peer);
        int length = leader.log().size();
        int kept = 1
                + IntStream.range(0, Math.min(length, follower.log().size()))
                        .filter(index -> leader.log().get(index).term()
                                == follower.log().get(index).term())
                        .max()
                        .orElseThrow();
        boolean overwrites = kept < length
                && follower.log().get(kept - 1).lacks(follower.last().started());
        boolean diverged = follower.hasDivergedFrom(leader) && flaw != Flaw.FOLLOWS_A_DIVERGED_LOG;
        if (follower.term() > leader.term() || diverged || (overwrites && flaw != Flaw.FOLLOWS_ANY_LEADER)) {
            return;
        }
        List<Entry> log = kept == length
                ? follower.log()
                : Stream.concat(
                                follower.log().stream().limit(kept),
                                leader.log().stream().skip(kept))
                        .toList();
        int applied = Math.min(log.size(), Math.max(follower.applied(), leader.applied()));
        next.accept(
                seat + " replicates to " + peer,
                with(peer, new Node(leader.term(), log, applied, 0, 0))
                        .with(
                                seat,
                                new Node(
                                        leader.term(),
                                        leader.log(),
                                        length,
                                        leader.holders() | 1 << peer,
                                        leader.recorded())));
    }

    private void rejoin(int seat, int peer, BiConsumer<String, ResumeModel> next) {
        Node leader = nodes.get(seat);
        boolean refuses = leader.last().lacks(nodes.get(peer).last().started()) && flaw != Flaw.REJOINS_ANY_LEADER;
        boolean diverged = nodes.get(peer).hasDivergedFrom(leader) && flaw != Flaw.COPIES_A_DIVERGED_LOG;
        Entry own = nodes.get(peer).last();
        boolean shorter =
                own.term() == leader.term() && own.index() > leader.last().index() && flaw != Flaw.COPIES_A_SHORTER_LOG;
        if (!refuses
                && !diverged
                && !shorter
                && othersThan(peer).stream().allMatch(other -> nodes.get(other).term() <= leader.term())) {
            next.accept(
                    peer + " restarts, and copies the log of " + seat,
                    with(peer, new Node(leader.term(), leader.log(), 1, 0, 0)));
        }
    }

    private void moveTip(int seat, BiConsumer<String, ResumeModel> next) {
        Node leader = nodes.get(seat);
        Entry state = leader.last();
        boolean compares =
                flaw != Flaw.RECORD_NOT_COMPARED && (flaw != Flaw.ONLY_FIRST_RECORD_COMPARED || leader.recorded() == 0);
        boolean behind = state.lacks(record.chosen())
                || (record.position() > state.position() && flaw != Flaw.POSITION_NOT_COMPARED);
        if (leader.recorded() != state.chosen() && !(compares && behind)) {
            ResumeModel s = with(
                    seat, new Node(leader.term(), leader.log(), leader.applied(), leader.holders(), state.chosen()));
            s.record = state.position() >= record.position() ? state : record;
            next.accept(seat + " records " + name(state.chosen()), s);
        }
        boolean safe =
                leader.recorded() == state.chosen() || (faults != Faults.ARCHIVE_ANSWERS && leader.holders() == 0b111);
        if (state.started() != state.chosen() && safe) {
            next.accept(
                    seat + " starts " + name(state.chosen()),
                    with(seat, leader.appending(seat, leader.term(), state.chosen(), state.chosen())));
        } else if (state.started() == state.chosen() && blocks < BLOCKS) {
            int tip = state.chosen() | 2 << blocks;
            ResumeModel s = with(seat, leader.appending(seat, leader.term(), tip, state.started()));
            s.blocks++;
            next.accept(seat + " chooses " + name(tip), s);
        }
    }

    @Override
    public Optional<String> violation() {
        for (int silent : ALL) {
            List<Integer> answering = othersThan(silent);
            boolean waits = nodes.get(answering.getFirst()).hasDivergedFrom(nodes.get(answering.getLast()))
                    && flaw != Flaw.FOUNDS_ON_DIVERGED_LOGS;
            if (!waits && loses(answering, record)) {
                return Optional.of("a founding without " + silent + " would lose a tip");
            }
        }
        boolean agree = nodes.stream().noneMatch(node -> nodes.stream().anyMatch(node::hasDivergedFrom));
        return Optional.of("a founding without the archive would lose a tip")
                .filter(_ -> faults != Faults.ARCHIVE_ANSWERS
                        && (agree || flaw == Flaw.NEEDS_NO_ARCHIVE_FOR_THEM)
                        && loses(ALL, FIRST));
    }

    private boolean loses(List<Integer> answering, Entry found) {
        List<Entry> logs =
                answering.stream().map(seat -> nodes.get(seat).last()).toList();
        Entry seed = Stream.concat(logs.stream(), Stream.of(found))
                .filter(log -> flaw == Flaw.SEED_BY_POSITION
                        || (!log.lacks(found.chosen()) && logs.stream().noneMatch(other -> log.lacks(other.started()))))
                .max(Comparator.comparingInt(Entry::position))
                .orElseThrow();
        return (seed.chosen() & served) != served;
    }

    @Override
    public long fingerprint() {
        return StateExplorer.mix(
                nodes.get(0).bits(),
                nodes.get(1).bits(),
                nodes.get(2).bits(),
                record.bits(),
                snapshot.map(Node::bits).orElse(0L),
                snapshotSeat,
                resumed ? 1 : 0,
                blocks,
                served);
    }

    /** A tip is served once two nodes have applied its start, and so name it to a poll. */
    private ResumeModel with(int seat, Node changed) {
        ResumeModel s;
        try {
            s = (ResumeModel) clone();
        } catch (CloneNotSupportedException e) {
            throw new AssertionError(e);
        }
        s.nodes = new ArrayList<>(nodes);
        s.nodes.set(seat, changed);
        if (othersThan(seat).stream().anyMatch(other -> named(nodes.get(other)) == named(changed))) {
            s.served |= named(changed);
        }
        return s;
    }

    private static int named(Node node) {
        return node.log().get(node.applied() - 1).started();
    }

    private static List<Integer> othersThan(int seat) {
        return List.of((seat + 1) % 3, (seat + 2) % 3);
    }

    private static String name(int tip) {
        return "T" + (31 - Integer.numberOfLeadingZeros(tip));
    }
}
