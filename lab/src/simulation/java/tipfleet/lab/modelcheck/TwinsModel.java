package tipfleet.lab.modelcheck;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Two processes with one name, told apart by start numbers. B' starts at any time on an empty or copied disk,
 * while B may run on. Any process may restart, and the other nodes' disks are intact.
 *
 * <p>Fronts are the worst ones, as in {@link PolledRecoveryModel}. To leave room for the twin, one entry chooses and starts
 * a tip, and each claim has a new number. A pause is a process that takes no step, and so is one that has learnt that
 * it is replaced. Only the numbers of the name B are kept, and nodes learn them from fewer messages than the rule
 * says. Both allow more runs, since a number only ever makes a node or a front refuse something.
 */
@SuppressWarnings("EnumOrdinal") // Fingerprints live only as long as one search.
final class TwinsModel implements StateExplorer.State<TwinsModel>, Cloneable {
    enum Records {
        /** It has no record and no claim, so every served tip must survive on the nodes. */
        MISSES_TIPS,
        /** It has each commit and claim. A twin may then die, which leaves the other as an old or empty disk. */
        HAS_TIPS
    }

    enum Flaw {
        NONE,
        NO_RULE,
        /** Nonces in place of numbers: a node remembers whichever asked it last. */
        UNORDERED,
        UNCHECKED_POLL,
        UNCHECKED_REJOIN,
        UNCHECKED_RAFT,
        /** A node ignores Raft messages from a replaced process, but its own carry no table. */
        RAFT_CARRIES_NO_TABLE,
        /** A restart forgets the table, which then comes back only from the other nodes. */
        TABLE_NOT_SYNCED,
        /** Not a rule but a wider claim: see {@link #isAssumedAway}. */
        ANY_FOUNDING
    }

    /**
     * @param restarts and stops of all processes together, not counting the first start of B'
     * @param slowRejoins whether the other nodes too, one at a time, rejoin on answers from different moments
     */
    record Bounds(int nodes, int blocks, int foundings, int terms, int restarts, boolean slowRejoins) {
        static final int UNLIMITED = -1;

        Bounds {
            if (blocks > 2 || foundings > 2 || terms > 3) {
                throw new IllegalArgumentException("the sets of bits have room for 2 blocks, 2 foundings and 3 terms");
            }
        }
    }

    record Setup(Records records, Flaw flaw, Bounds bounds) {}

    /** A tip is the set of blocks in its history. */
    private record Log(int generation, int term, int index, int tip) {
        static final Log EMPTY = new Log(0, 0, 0, 0);
        static final Log FIRST = new Log(1, 1, 0, 1);

        int position() {
            return generation << 8 | term << 4 | index;
        }

        Log newer(Log offered) {
            return offered.position() > position() ? offered : this;
        }

        int bits() {
            return position() << 4 | tip;
        }
    }

    /**
     * What a rejoining node or a founder has gathered.
     *
     * @param twin the number in the answer from the name B, or 0
     * @param newcomer which process gave a founder that answer, if it was a newcomer, or 0
     */
    private record Heard(int generation, int term, Log log, int twin, int newcomer) {
        static final Heard NOTHING = new Heard(0, 0, Log.EMPTY, 0, 0);

        long bits(int newerTwin) {
            int which = newcomer == 0 ? 0 : newcomer == newerTwin ? 1 : 2;
            return (long) log.bits() << 20 | generation << 16 | term << 12 | twin << 4 | which;
        }
    }

    private enum Role {
        UNBORN,
        DEAD,
        WAITING,
        STOPPED,
        FOUNDER,
        FOLLOWER,
        LEADER
    }

    private static final class NodeProcess implements Cloneable {
        // On its disk.
        Log log = Log.FIRST;
        int claim = 1;
        /** For B and B' their own start number. For the others, the highest that they know for that name. */
        int number = 2;

        Role role = Role.FOLLOWER;
        int generation = 1;
        int term = 1;
        Heard heard = Heard.NOTHING;
        /** The tip that it names, or 0 while it is silent. */
        int applied = 1;
        /** The position up to which it must apply before it names a tip. */
        int awaited;

        // No process knows these two. They only state the assumption.
        /** It has not caught up since it started. Joining a half-founded generation tells too few its number. */
        boolean newcomer;
        /** Its twin has rejoined with a higher number, and it has not restarted since. */
        boolean replaced;

        // The rest are messages that it has sent. They outlive a restart.
        /** One bit for each rejoining node, founder and leader that has its answer. */
        int told;
        /** For each generation and tip, the number in its most useful reply to a poll, or 0. */
        long said;
        /** The same, for the replies that were stale when it gave them. */
        long saidStale;

        boolean runs() {
            return role.compareTo(Role.FOLLOWER) >= 0;
        }

        boolean alive() {
            return role.compareTo(Role.WAITING) >= 0;
        }

        boolean follows(NodeProcess leader) {
            return runs() && generation == leader.generation && term <= leader.term;
        }

        /** The twins are told apart by their numbers alone. Some fields matter to nothing but a founding. */
        long fingerprint(boolean twin, int newerTwin, boolean foundings) {
            int listeners = newerTwin == B ? told : (told & ~3) | (told >> 1 & 1) | (told << 1 & 2);
            int standing = foundings ? (newcomer ? 2 : 0) | (replaced ? 1 : 0) : 0;
            long small = (long) listeners << 32
                    | (twin ? 1 << 28 : 0)
                    | role.ordinal() << 24
                    | number << 18
                    | (foundings ? claim << 14 : 0)
                    | generation << 10
                    | term << 6
                    | applied << 2
                    | standing;
            long logs = heard.bits(newerTwin) << 28 | (long) awaited << 16 | (foundings || runs() ? log.bits() : 0);
            return StateExplorer.mix(small, logs, said, saidStale);
        }

        NodeProcess copy() {
            try {
                return (NodeProcess) clone();
            } catch (CloneNotSupportedException e) {
                throw new AssertionError(e);
            }
        }
    }

    private static final int B = 1;
    private static final int REPLIES = 12;
    private static final int NUMBER_BITS = 5;
    private static final int TOP_NUMBER = (1 << NUMBER_BITS) - 1;

    private final Setup setup;
    private final Bounds bounds;
    /** The index of B', which is the last. */
    private final int second;

    private final int[] majorities;
    private NodeProcess[] all;
    private boolean begun;
    private List<Log> committed = List.of(Log.FIRST);
    private Log newest = Log.FIRST;
    private int claims = 1;
    /** The highest claim that is sure to be in the archive, since its founder went on. */
    private int archivedClaim;

    private int blocks;
    private int restartsLeft;
    private int owed = 1;
    private String violation;

    TwinsModel(Setup setup) {
        this.setup = setup;
        bounds = setup.bounds();
        second = bounds.nodes();
        restartsLeft = bounds.restarts();
        all = new NodeProcess[second + 1];
        Arrays.setAll(all, _ -> new NodeProcess());
        erase(second, Role.UNBORN);
        majorities = IntStream.range(0, 1 << all.length)
                .filter(group -> Integer.bitCount(group) == majority() && !(in(group, B) && in(group, second)))
                .toArray();
    }

    @Override
    public void steps(BiConsumer<String, TwinsModel> explorer) {
        BiConsumer<String, TwinsModel> next = (step, s) -> {
            s.endSilences();
            s.poll();
            s.tidy();
            explorer.accept(s.owed == owed ? step : step + ", and a client gets " + tip(s.owed & ~owed), s);
        };
        for (int i = 0; !begun && i <= B; i++) {
            TwinsModel s = copy();
            s.begun = true;
            s.edit(i).role = Role.LEADER;
            next.accept(name(i) + " leads", s);
        }
        for (int i = 0; begun && i < all.length; i++) {
            if (all[i].alive()) {
                fail(i, next);
            }
            switch (all[i].role) {
                case UNBORN -> startTwin(next);
                case WAITING -> {
                    rejoin(i, next);
                    claim(i, next);
                }
                case FOUNDER -> found(i, next);
                case FOLLOWER, LEADER -> {
                    apply(i, next);
                    elect(i, next);
                    lead(i, next);
                }
                case DEAD, STOPPED -> {}
            }
        }
    }

    // The rule.

    /** Whether an answer from the name B counts beside that of a node which knows the given number for it. */
    private boolean fits(int twin, int known) {
        return twin == 0 || has(Flaw.NO_RULE) || (has(Flaw.UNORDERED) ? twin == known : twin >= known);
    }

    private boolean counts(int group) {
        int twin = in(group, B) ? all[B].number : in(group, second) ? all[second].number : 0;
        return every(group, i -> fits(twin, all[i].number));
    }

    private void learn(int i, int number) {
        if (!isTwin(i) && number > all[i].number) {
            edit(i).number = number;
        }
    }

    /**
     * The assumption: no founding includes a newcomer whose twin is alive and not yet replaced. To the nodes that
     * answer, it is just like a founding after a restart, with the silent nodes dead. No rule can refuse only one.
     */
    private boolean isAssumedAway(int newcomer) {
        NodeProcess twin = all[twinOf(newcomer)];
        return newcomer != 0 && twin.alive() && !twin.replaced && !has(Flaw.ANY_FOUNDING);
    }

    // Polls.

    /** Every process that is not silent replies, to polls that began at every earlier moment. */
    private void poll() {
        for (int i = 0; i < all.length; i++) {
            int tip = all[i].applied;
            if (tip != 0 && !contains(owed, tip)) {
                edit(i).said = withReply(all[i].said, i);
                owed |= proves(process -> process.said, reply(all[i].generation, tip)) ? tip : 0;
            }
        }
        for (int i = 0; i < all.length; i++) {
            int tip = all[i].applied;
            if (tip != 0 && !contains(tip, owed)) {
                edit(i).saidStale = withReply(all[i].saidStale, i);
                if (proves(process -> process.saidStale, reply(all[i].generation, tip))) {
                    violation = "a poll that began after a client got " + tip(owed & ~tip) + " proves " + tip(tip);
                }
            }
        }
    }

    /** The reply that fits most others is a twin's with its highest number, and another node's with its lowest. */
    private long withReply(long replies, int i) {
        int reply = reply(all[i].generation, all[i].applied);
        int before = numberIn(replies, reply);
        boolean better = before == 0 || isTwin(i) || has(Flaw.UNORDERED) || all[i].number < before;
        return better ? withNumber(replies, reply, all[i].number) : replies;
    }

    private boolean proves(ToLongFunction<NodeProcess> replies, int reply) {
        IntUnaryOperator number = i -> numberIn(replies.applyAsLong(all[i]), reply);
        for (int group : majorities) {
            int twin = in(group, B) ? number.applyAsInt(B) : in(group, second) ? number.applyAsInt(second) : 0;
            if (every(
                    group,
                    i -> number.applyAsInt(i) != 0 && (has(Flaw.UNCHECKED_POLL) || fits(twin, number.applyAsInt(i))))) {
                return true;
            }
        }
        return false;
    }

    private void apply(int i, BiConsumer<String, TwinsModel> next) {
        for (Log entry : committed) {
            if (all[i].applied != 0 && holds(all[i], entry) && !contains(all[i].applied, entry.tip())) {
                TwinsModel s = copy();
                s.edit(i).applied = entry.tip();
                next.accept(name(i) + " applies " + tip(entry.tip()), s);
            }
        }
    }

    /** A silent process speaks as soon as it may, and with the oldest tip that it may, since silence hides no fault. */
    private void endSilences() {
        for (int i = 0; i < all.length; i++) {
            for (Log entry : committed) {
                if (all[i].applied == 0 && holds(all[i], entry) && entry.position() >= all[i].awaited) {
                    edit(i).applied = entry.tip();
                    all[i].awaited = 0;
                    all[i].newcomer = false;
                }
            }
        }
    }

    private static boolean holds(NodeProcess process, Log entry) {
        return process.runs()
                && process.generation == entry.generation()
                && process.log.position() >= entry.position()
                && contains(process.log.tip(), entry.tip());
    }

    // Starts and rejoins.

    private void startTwin(BiConsumer<String, TwinsModel> next) {
        start(second, "B' starts on an empty disk", next);
        TwinsModel s = copy();
        NodeProcess twin = s.edit(second);
        twin.log = all[B].log;
        twin.claim = all[B].claim;
        twin.number = all[B].number;
        s.start(second, "B' starts on a copy of B's disk", next);
        s = copy();
        s.edit(second).log = Log.FIRST;
        s.all[second].claim = 1;
        s.start(second, "B' starts on an old copy of B's disk", next);
    }

    private void fail(int i, BiConsumer<String, TwinsModel> next) {
        if (restartsLeft != 0) {
            TwinsModel s = copy();
            s.restartsLeft -= restartsLeft == Bounds.UNLIMITED ? 0 : 1;
            if (isTwin(i)) {
                s.start(i, name(i) + " restarts", next);
            }
            // A process that only stops Raft keeps its number. For the other nodes that is the same as a restart.
            if (!isTwin(i) || claims > 1) {
                s.stop(i).number = has(Flaw.TABLE_NOT_SYNCED) && !isTwin(i) ? 1 : all[i].number;
                next.accept(name(i) + (isTwin(i) ? " stops, and waits to rejoin" : " restarts"), s);
            }
        }
        if (isTwin(i) && setup.records() == Records.HAS_TIPS && all[twinOf(i)].alive()) {
            TwinsModel s = copy();
            s.erase(i, Role.DEAD);
            next.accept(name(i) + " dies", s);
        }
    }

    /**
     * The new number is above the one on the disk, but may be just below any other that is in use. A process that is
     * refused and takes a higher one is the same as one that restarts.
     */
    private void start(int i, String how, BiConsumer<String, TwinsModel> next) {
        int places = (has(Flaw.UNORDERED) || has(Flaw.NO_RULE) ? 0 : numbersInUse()) | 1 << TOP_NUMBER;
        for (int number = all[i].number + 1; number <= TOP_NUMBER; number++) {
            if (in(places, number)) {
                int place = number;
                TwinsModel s = copy();
                s.renumber(other -> other >= place ? other + 1 : other);
                NodeProcess started = s.stop(i);
                started.number = place;
                started.newcomer = true;
                started.replaced = false;
                next.accept(how + (place == TOP_NUMBER ? "" : ", with a number that is not the highest"), s);
            }
        }
    }

    private void rejoin(int i, BiConsumer<String, TwinsModel> next) {
        if (!isTwin(i) && !bounds.slowRejoins()) {
            rejoinAtOnce(i, next);
            return;
        }
        Heard heard = all[i].heard;
        boolean anotherAsks = !isTwin(i) && !every(-1, j -> j == i || isTwin(j) || !isRejoining(j));
        for (int j = 0; j < all.length && !anotherAsks; j++) {
            boolean refused = isTwin(i) && !has(Flaw.UNORDERED) && !fits(all[i].number, all[j].number);
            if (all[j].runs() && j != twinOf(i) && !refused) {
                TwinsModel s = copy();
                s.answerRejoin(j, i);
                next.accept(name(j) + " answers " + name(i) + (all[j].role == Role.LEADER ? " with its log" : ""), s);
            }
        }
        if (!heard.log().equals(Log.EMPTY)
                && namesThatTold(rejoinBit(i)) >= majority()
                && (has(Flaw.UNCHECKED_REJOIN) || fits(heard.twin(), all[i].number))) {
            TwinsModel s = copy();
            s.rejoinWith(i, heard.log());
            next.accept(name(i) + " rejoins", s);
        }
    }

    private void answerRejoin(int j, int i) {
        NodeProcess peer = all[j];
        if (all[i].heard.generation() != peer.generation) {
            stop(i);
        }
        Heard before = all[i].heard;
        Log log = peer.role == Role.LEADER && peer.term >= before.term()
                ? peer.log
                : peer.term > before.term() ? Log.EMPTY : before.log();
        int twin = isTwin(j) ? Math.max(peer.number, before.twin()) : before.twin();
        edit(i).heard = new Heard(peer.generation, Math.max(before.term(), peer.term), log, twin, 0);
        edit(j).told |= rejoinBit(i);
        if (isTwin(i)) {
            all[j].number = all[i].number;
        }
        learn(i, peer.number);
    }

    private void rejoinAtOnce(int i, BiConsumer<String, TwinsModel> next) {
        for (int j = 0; j < all.length; j++) {
            NodeProcess leader = all[j];
            for (int group : majorities) {
                if (leader.role == Role.LEADER
                        && in(group, j)
                        && every(group, k -> all[k].follows(leader))
                        && (has(Flaw.UNCHECKED_REJOIN) || counts(group | 1 << i))) {
                    TwinsModel s = copy();
                    s.learn(i, highestNumber(group));
                    s.rejoinWith(i, leader.log);
                    next.accept(name(i) + " rejoins with " + name(j) + "'s log, on answers from " + names(group), s);
                }
            }
        }
    }

    private void rejoinWith(int i, Log log) {
        NodeProcess process = run(i, log.generation(), log.term(), log);
        process.awaited = log.position();
        if (isTwin(i) && all[twinOf(i)].alive() && all[twinOf(i)].number < process.number) {
            edit(twinOf(i)).replaced = true;
        }
    }

    private boolean isRejoining(int i) {
        return all[i].role == Role.WAITING && !all[i].heard.equals(Heard.NOTHING);
    }

    // Foundings.

    private void claim(int i, BiConsumer<String, TwinsModel> next) {
        if (claims <= bounds.foundings()) {
            TwinsModel s = copy();
            s.answerClaim(i, i, ++s.claims);
            s.all[i].role = Role.FOUNDER;
            next.accept(name(i) + " claims generation " + s.claims, s);
        }
    }

    private void answerClaim(int j, int founder, int generation) {
        NodeProcess peer = stop(j);
        peer.role = Role.STOPPED;
        peer.generation = peer.claim = generation;
        peer.told |= claimBit(generation);
        Heard before = all[founder].heard;
        edit(founder).heard = new Heard(
                0,
                0,
                before.log().newer(peer.log),
                isTwin(j) ? peer.number : before.twin(),
                peer.newcomer ? j : before.newcomer());
        learn(founder, peer.number);
    }

    private void found(int i, BiConsumer<String, TwinsModel> next) {
        NodeProcess founder = all[i];
        int generation = founder.generation;
        Heard heard = founder.heard;
        for (int j = 0; j < all.length; j++) {
            // A founder takes one answer for each name.
            boolean refused = isTwin(j) ? heard.twin() != 0 : isTwin(i) && !fits(founder.number, all[j].number);
            if (all[j].alive() && all[j].claim < generation && !refused) {
                TwinsModel s = copy();
                s.answerClaim(j, i, generation);
                next.accept(name(j) + " stops and answers " + name(i), s);
            }
        }
        Log seed = heard.log().newer(archive());
        if (namesThatTold(claimBit(generation)) >= majority()
                && Math.max(seed.generation(), archivedClaim) < generation
                && fits(heard.twin(), founder.number)
                && !isAssumedAway(heard.newcomer())) {
            TwinsModel s = copy();
            s.archivedClaim = setup.records() == Records.HAS_TIPS ? generation : 0;
            // A node that joins late only takes its later steps late. One that never joins has stopped waiting.
            for (int j = 0; j < all.length; j++) {
                if (j == i || (all[j].role == Role.STOPPED && all[j].generation == generation)) {
                    s.run(j, generation, 0, seed);
                    s.learn(j, founder.number);
                }
            }
            next.accept(name(i) + " founds generation " + generation + " on " + tip(seed.tip()), s);
        }
    }

    private Log archive() {
        return setup.records() == Records.HAS_TIPS ? newest : Log.FIRST;
    }

    // Raft.

    private void elect(int i, BiConsumer<String, TwinsModel> next) {
        NodeProcess candidate = all[i];
        for (int group : majorities) {
            if (!in(group, i)
                    || !every(
                            group,
                            j -> all[j].runs()
                                    && all[j].generation == candidate.generation
                                    && all[j].log.position() <= candidate.log.position())) {
                continue;
            }
            int term = 1 + members(group).map(j -> all[j].term).max().orElseThrow();
            boolean heeded = has(Flaw.UNCHECKED_RAFT)
                    || (has(Flaw.RAFT_CARRIES_NO_TABLE) ? every(group, j -> counts(1 << i | 1 << j)) : counts(group));
            if (heeded && term <= bounds.terms()) {
                TwinsModel s = copy();
                members(group).forEach(j -> s.follow(j, term, all[j].log));
                s.learn(i, has(Flaw.RAFT_CARRIES_NO_TABLE) ? 0 : highestNumber(group));
                if (!s.every(
                        -1,
                        j -> s.all[j].role != Role.LEADER
                                || s.all[j].term != term
                                || s.all[j].generation != candidate.generation)) {
                    s.violation = "term " + term + " has two leaders";
                }
                s.append(i, new Log(candidate.generation, term, 0, candidate.log.tip()));
                next.accept(name(i) + " is elected in term " + term + " by " + names(group), s);
            }
        }
    }

    /** An acknowledgement that the leader has taken stays counted, as in MicroRaft, whatever it learns later. */
    private void lead(int i, BiConsumer<String, TwinsModel> next) {
        NodeProcess leader = all[i];
        if (leader.role != Role.LEADER) {
            return;
        }
        Log log = leader.log;
        boolean open = !committed.contains(log);
        for (int j = 0; j < all.length; j++) {
            boolean heeded = has(Flaw.UNCHECKED_RAFT) || counts(1 << i | 1 << j);
            boolean stores = heeded || (has(Flaw.RAFT_CARRIES_NO_TABLE) && isTwin(j));
            if (j != i && j != twinOf(i) && all[j].follows(leader) && stores) {
                TwinsModel s = copy();
                s.follow(j, leader.term, log).told |= open && heeded ? leaderBit(leader) : 0;
                s.learn(j, has(Flaw.RAFT_CARRIES_NO_TABLE) ? 0 : leader.number);
                boolean commits = 1 + s.namesThatTold(leaderBit(leader)) >= majority();
                if (commits) {
                    s.forget(leaderBit(leader));
                    s.committed = Stream.concat(committed.stream(), Stream.of(log))
                            .sorted((a, b) -> a.bits() - b.bits())
                            .toList();
                    s.newest = newest.newer(log);
                }
                next.accept(name(j) + " stores " + name(i) + "'s log" + (commits ? ", which commits" : ""), s);
            }
        }
        if (!open && blocks < bounds.blocks()) {
            TwinsModel s = copy();
            s.append(i, new Log(log.generation(), log.term(), log.index() + 1, log.tip() | 2 << blocks));
            next.accept(name(i) + " proposes T" + ++s.blocks, s);
        }
    }

    // Changes to one process.

    /** Drops all that the process has in memory, but for its number. */
    private NodeProcess stop(int i) {
        NodeProcess before = all[i];
        forget(
                before.role == Role.LEADER
                        ? leaderBit(before)
                        : before.role == Role.FOUNDER
                                ? claimBit(before.generation)
                                : isRejoining(i) ? rejoinBit(i) : 0);
        NodeProcess process = edit(i);
        process.role = Role.WAITING;
        process.generation = process.term = process.applied = process.awaited = 0;
        process.heard = Heard.NOTHING;
        return process;
    }

    private void erase(int i, Role role) {
        NodeProcess process = stop(i);
        process.role = role;
        process.log = Log.EMPTY;
        process.claim = process.number = 0;
        process.newcomer = process.replaced = false;
    }

    private NodeProcess run(int i, int generation, int term, Log log) {
        NodeProcess process = stop(i);
        process.generation = generation;
        process.claim = Math.max(process.claim, generation);
        return follow(i, term, log);
    }

    private NodeProcess follow(int i, int term, Log log) {
        forget(all[i].role == Role.LEADER ? leaderBit(all[i]) : 0);
        NodeProcess process = edit(i);
        process.role = Role.FOLLOWER;
        process.term = term;
        process.log = log;
        return process;
    }

    private void append(int i, Log log) {
        follow(i, log.term(), log).role = Role.LEADER;
    }

    private void forget(int bit) {
        for (int j = 0; j < all.length; j++) {
            if ((all[j].told & bit) != 0) {
                edit(j).told &= ~bit;
            }
        }
    }

    // What keeps the states finite, although restarts are unlimited.

    /** Drops what can no longer matter. Numbers in use become 2, 4, 6, and all that lie between two of them one. */
    private void tidy() {
        int live = 0;
        for (NodeProcess process : all) {
            live |= 1 << process.generation | 1 << process.heard.generation();
        }
        long possible = 0;
        long unowed = 0;
        for (int generation = 1; generation <= claims; generation++) {
            for (int tip = 1; in(live, generation) && tip < 2 << blocks; tip += 2) {
                possible = withNumber(possible, reply(generation, tip), TOP_NUMBER);
                unowed = withNumber(unowed, reply(generation, tip), contains(owed, tip) ? 0 : TOP_NUMBER);
            }
        }
        for (int i = 0; i < all.length; i++) {
            if (((all[i].said & ~unowed) | (all[i].saidStale & ~possible)) != 0) {
                edit(i).said &= unowed;
                all[i].saidStale &= possible;
            }
        }
        while (!committed.isEmpty() && !in(live, committed.getFirst().generation())) {
            committed = List.copyOf(committed.subList(1, committed.size()));
        }
        int used = numbersInUse();
        renumber(number -> 2 * Integer.bitCount(used & (1 << number) - 1) + (in(used, number) ? 2 : 1));
    }

    /** The numbers of the twins, and those in their messages. */
    private int numbersInUse() {
        int used = 0;
        for (int i = 0; i < all.length; i++) {
            used |= 1 << all[i].heard.twin() | (isTwin(i) ? 1 << all[i].number : 0);
            for (int reply = 0; isTwin(i) && reply < REPLIES; reply++) {
                used |= 1 << numberIn(all[i].said, reply) | 1 << numberIn(all[i].saidStale, reply);
            }
        }
        return used & ~1;
    }

    private void renumber(IntUnaryOperator change) {
        IntUnaryOperator map = number -> number == 0 ? 0 : change.applyAsInt(number);
        for (int i = 0; i < all.length; i++) {
            NodeProcess old = all[i];
            int number = map.applyAsInt(old.number);
            int twin = map.applyAsInt(old.heard.twin());
            long said = renumbered(old.said, map);
            long saidStale = renumbered(old.saidStale, map);
            if (number != old.number || twin != old.heard.twin() || said != old.said || saidStale != old.saidStale) {
                NodeProcess process = edit(i);
                process.number = number;
                process.said = said;
                process.saidStale = saidStale;
                Heard h = old.heard;
                process.heard = twin == 0 ? h : new Heard(h.generation(), h.term(), h.log(), twin, h.newcomer());
            }
        }
    }

    private static long renumbered(long replies, IntUnaryOperator map) {
        for (int reply = 0; replies >>> (NUMBER_BITS * reply) != 0; reply++) {
            replies = withNumber(replies, reply, map.applyAsInt(numberIn(replies, reply)));
        }
        return replies;
    }

    /** Where foundings are allowed, it also looks one more ahead. */
    @Override
    public Optional<String> violation() {
        if (violation != null) {
            return Optional.of(violation);
        }
        if (!contains(newest.tip(), owed)) {
            return Optional.of("the newest commit lacks " + tip(owed & ~newest.tip()) + ", which a client got");
        }
        for (int group : bounds.foundings() == 0 || owed == 1 ? new int[0] : majorities) {
            Log seed = members(group).mapToObj(i -> all[i].log).reduce(archive(), Log::newer);
            int newcomer = members(group).filter(i -> all[i].newcomer).findAny().orElse(0);
            if (!contains(seed.tip(), owed)
                    && every(group, i -> all[i].alive())
                    && counts(group)
                    && !isAssumedAway(newcomer)) {
                return Optional.of("a founding by " + names(group) + " would lose " + tip(owed));
            }
        }
        return Optional.empty();
    }

    /** The sum makes it the same for any order of the twins, and of the other nodes. */
    @Override
    public long fingerprint() {
        long hash = 0;
        int newerTwin = all[B].number > all[second].number ? B : second;
        for (int i = 0; i < all.length; i++) {
            hash += all[i].fingerprint(isTwin(i), newerTwin, bounds.foundings() > 0);
        }
        for (Log entry : committed) {
            hash = StateExplorer.mix(hash, entry.bits());
        }
        return StateExplorer.mix(
                hash,
                newest.bits(),
                restartsLeft,
                archivedClaim,
                claims << 12 | blocks << 8 | owed << 2 | (begun ? 2 : 0) | (violation == null ? 0 : 1));
    }

    private int rejoinBit(int i) {
        return i == B ? 1 : i == second ? 2 : 4;
    }

    private static int claimBit(int generation) {
        return 4 << generation;
    }

    private static int leaderBit(NodeProcess leader) {
        return 4 << (4 * leader.generation + leader.term);
    }

    private int namesThatTold(int bit) {
        int names = 0;
        for (int i = 0; i < all.length; i++) {
            names |= (all[i].told & bit) == 0 ? 0 : 1 << (i == second ? B : i);
        }
        return Integer.bitCount(names);
    }

    /** Two blocks make four tips. */
    private static int reply(int generation, int tip) {
        return 4 * (generation - 1) + (tip >> 1);
    }

    private static int numberIn(long replies, int reply) {
        return (int) (replies >>> (NUMBER_BITS * reply)) & TOP_NUMBER;
    }

    private static long withNumber(long replies, int reply, int number) {
        return (replies & ~((long) TOP_NUMBER << (NUMBER_BITS * reply))) | (long) number << (NUMBER_BITS * reply);
    }

    private int highestNumber(int group) {
        return members(group).map(i -> all[i].number).max().orElseThrow();
    }

    private boolean isTwin(int i) {
        return i == B || i == second;
    }

    /** A node with no twin is its own. */
    private int twinOf(int i) {
        return i == B ? second : i == second ? B : i;
    }

    private boolean has(Flaw flaw) {
        return setup.flaw() == flaw;
    }

    private int majority() {
        return bounds.nodes() / 2 + 1;
    }

    private IntStream members(int group) {
        return IntStream.range(0, all.length).filter(i -> in(group, i));
    }

    /** The group -1 has every process. */
    private boolean every(int group, IntPredicate condition) {
        for (int i = 0; i < all.length; i++) {
            if (in(group, i) && !condition.test(i)) {
                return false;
            }
        }
        return true;
    }

    private NodeProcess edit(int i) {
        all[i] = all[i].copy();
        return all[i];
    }

    private TwinsModel copy() {
        try {
            TwinsModel copy = (TwinsModel) clone();
            copy.all = all.clone();
            return copy;
        } catch (CloneNotSupportedException e) {
            throw new AssertionError(e);
        }
    }

    private static boolean in(int set, int member) {
        return (set >>> member & 1) != 0;
    }

    private static boolean contains(int history, int earlier) {
        return (history & earlier) == earlier;
    }

    private String name(int i) {
        return i == second ? "B'" : "ABCDE".substring(i, i + 1);
    }

    private String names(int group) {
        return members(group).mapToObj(this::name).toList().toString();
    }

    private static String tip(int history) {
        return "T" + (31 - Integer.numberOfLeadingZeros(history));
    }
}
