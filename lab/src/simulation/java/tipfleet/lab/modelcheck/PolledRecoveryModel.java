package tipfleet.lab.modelcheck;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Polls and leases together with the recovery rule.
 *
 * <p>The faults and the founding are those of {@link FoundingModel}. Here each node also applies a committed start whenever
 * it likes, a leader counts acknowledgements from different moments, and a rejoin may take many steps. A tip is served
 * only by a poll.
 *
 * <p>Fronts have no state of their own, because the worst front is known. Its poll began at the very start, and its
 * response finishes as soon as most nodes have each, at some time, given one reply. That tip is then owed. A reply is
 * stale if its history lacks an owed tip. P2 is broken once most nodes have each given one stale reply, since a poll
 * may have begun just before the first of them. So every node replies in every state, which covers any number of fronts
 * and polls, and replies that are lost or late. It is also broken while most nodes have granted one lease on a stale reply. P5 is broken if any founding could lose an owed tip.
 */
@SuppressWarnings("EnumOrdinal") // Fingerprints live only as long as one search.
final class PolledRecoveryModel implements StateExplorer.State<PolledRecoveryModel>, Cloneable {
    /** How a leader moves the tip: the first is the rule, and the others are unsafe. Where it waits for a record, it may also time out. */
    enum Order {
        /** Commit the choice, write its record, commit the start. */
        TWO_COMMITS,
        /** Write the record, then commit one entry, which chooses and starts. */
        RECORD_THEN_COMMIT,
        /** Commit one entry, then write its record. No write fails, so each tip counts as recorded. */
        COMMIT_THEN_RECORD
    }

    enum Flaw {
        NONE,
        /** A node that has rejoined answers at once, with all that its leader knows is committed. */
        REJOIN_ENDS_SILENCE,
        /** A node that has rejoined answers although its generation has started no tip. */
        REJOIN_BEFORE_FIRST_START,
        /** A rejoin uses answers to questions from before the node's last restart or stop. */
        REJOIN_ON_OLD_ANSWERS,
        REJOIN_FROM_LEADER_ALONE,
        SEEDED_NODE_ANSWERS,
        RESTARTED_NODE_ANSWERS,
        /** Replies count as the same if their epochs are. */
        EPOCH_ONLY,
        /** A front answers on the leader's word that a start is committed. */
        ANNOUNCED_AT_COMMIT,
        /** A node that restarts forgets the lease that it granted, and does not wait. */
        RESTART_ENDS_LEASES,
        /** A new generation waits for no lease of the last. */
        CLAIM_ENDS_LEASES,
        NO_NONCE,
        LIST_BEFORE_STOP,
        /** Not a rule but a wider claim: with any disks old, a tip is owed even if no replica has heard of it. */
        OWED_BEFORE_A_REPLICA_KNOWS
    }

    /**
     * @param slowRejoins whether one node at a time may rejoin on answers from different moments
     * @param leases whether a front asks for leases
     */
    record Bounds(int nodes, int blocks, int foundings, int terms, int backups, boolean slowRejoins, boolean leases) {
        Bounds(int nodes, int blocks, int foundings, int terms, int backups, boolean slowRejoins) {
            this(nodes, blocks, foundings, terms, backups, slowRejoins, false);
        }

        Bounds withLeases() {
            return new Bounds(nodes, blocks, foundings, terms, backups, slowRejoins, true);
        }

        Bounds {
            if (blocks > 3 || foundings > 3 || terms > 3) {
                throw new IllegalArgumentException("the sets of bits have room for 3 blocks, foundings and terms");
            }
        }
    }

    record Setup(FoundingModel.Faults faults, Order order, Flaw flaw, Bounds bounds) {}

    /** As in {@link FoundingModel}: a tip is the set of blocks in its history, and its epoch is their number. */
    private record Log(int generation, int term, int index, int chosen, int started, boolean recorded) {
        static final Log EMPTY = new Log(0, 0, 0, 0, 0, false);
        static final Log FIRST = new Log(1, 1, 0, 1, 1, true);

        int position() {
            return generation << 16 | term << 8 | index;
        }

        Log then(int chosen, int started, boolean recorded) {
            return new Log(generation, term, index + 1, chosen, started, recorded);
        }

        Log newer(Log offered) {
            return offered.position() > position() ? offered : this;
        }

        /**
         * A replica's chain has a term but no index. Within one term it is compared by how far it goes, and it never
         * raises the position by more than its term.
         */
        Log withChain(Log chain) {
            int later = Integer.compare(chain.position() >> 8, position() >> 8);
            if (later > 0) {
                return new Log(chain.generation, chain.term, 0, chain.chosen, chain.started, chain.recorded);
            }
            boolean further = later == 0 && Integer.bitCount(chain.chosen) > Integer.bitCount(chosen);
            return further ? new Log(generation, term, index, chain.chosen, chain.started, chain.recorded) : this;
        }

        long bits() {
            return (long) position() << 17 | chosen << 9 | started << 1 | (recorded ? 1 : 0);
        }
    }

    private record Disk(int claim, Log log) {
        static final Disk FIRST = new Disk(1, Log.FIRST);

        long bits() {
            return log.bits() << 8 | claim;
        }
    }

    /**
     * Its place in the list stands for its random id.
     *
     * @param inherited the last start in the seed, which only a flaw ever names
     * @param starts a bit for each tip that its nodes may apply
     * @param recorded a bit for each of those that was recorded in time
     */
    private record Generation(int number, boolean claimInArchive, Log seed, int inherited, int starts, int recorded) {}

    /**
     * What a rejoining node has from the leader.
     *
     * @param applied the tip at the end of the copied log, or NOT_YET while that entry cannot be applied
     */
    private record Copy(int generation, int term, Log log, int applied) {
        static final Copy NONE = new Copy(0, 0, Log.EMPTY, 0);
        static final int NOT_YET = 0xff;

        long bits() {
            return log.bits() << 16 | applied << 8 | generation << 4 | term;
        }
    }

    private enum Role {
        WAITING,
        STOPPED,
        FOUNDER,
        FOLLOWER,
        LEADER
    }

    /** How far a leader is with its last entry. It is SETTLED once nodes may apply all of it. */
    private enum Progress {
        APPENDED,
        SETTLED
    }

    private static final class Node implements Cloneable {
        Disk disk = Disk.FIRST;
        Disk backup = Disk.FIRST;
        boolean wentBack;
        Role role = Role.FOLLOWER;
        int generation;
        int term = 1;
        Progress progress = Progress.APPENDED;
        /** What a founder has gathered, or the entry that a leader records before it appends it. */
        Log pending = Log.EMPTY;

        int emptyAnswers;
        Copy copy = Copy.NONE;
        /** The tip that it names, or 0 while it is silent. */
        int applied = 1;
        /** The position up to which a node that has rejoined must apply before it names a tip, or 0. */
        int awaited;

        /** The reply that its lease binds it to, FORGOTTEN if it has restarted since, or 0. */
        int bound;

        // The rest are messages that it has sent. They outlive a restart.
        /** One bit for each founder at work that has its answer. */
        int answered;
        /** One bit for each leader that has its acknowledgement of an entry that is not yet committed. */
        int acknowledged;
        /** Whether it has told the rejoining node that it runs in that generation, in no higher term. */
        boolean vouched;
        /** One bit for each reply that it gave, of those whose proof would be owed. */
        int said;
        /** One bit for each reply that it gave when that reply was stale. */
        int saidStale;

        /** The reply with which it granted the front's present lease, or 0. */
        int granted;

        boolean runs() {
            return role.compareTo(Role.FOLLOWER) >= 0;
        }

        boolean runsIn(int other) {
            return runs() && generation == other;
        }

        boolean follows(int leadersGeneration, int leadersTerm) {
            return runsIn(leadersGeneration) && term <= leadersTerm;
        }

        boolean isStoppedFor(int other) {
            return (role == Role.STOPPED || role == Role.FOUNDER) && generation == other;
        }

        int leaderBit() {
            return 1 << (4 * generation + term);
        }

        long fingerprint(int possibleReplies, int owedAlready) {
            long small = (long) acknowledged << 40
                    | (long) applied << 32
                    | role.ordinal() << 24
                    | generation << 20
                    | term << 16
                    | answered << 8
                    | emptyAnswers << 4
                    | progress.ordinal() << 2
                    | (vouched ? 2 : 0)
                    | (wentBack ? 1 : 0);
            return StateExplorer.mix(
                    disk.bits(),
                    backup.bits(),
                    pending.bits() << 20 | awaited,
                    copy.bits(),
                    small,
                    bound,
                    granted,
                    said & possibleReplies & ~owedAlready,
                    saidStale & possibleReplies);
        }

        Node copy() {
            try {
                return (Node) clone();
            } catch (CloneNotSupportedException e) {
                throw new AssertionError(e);
            }
        }
    }

    private static final int FORGOTTEN = -1;

    private final Setup setup;
    private final Bounds bounds;
    private Node[] nodes;
    private List<Generation> generations = List.of(new Generation(1, true, Log.FIRST, 0, bit(1), bit(1)));
    private Log archive = Log.FIRST;
    private List<Log> putsInFlight = List.of();
    /** If a replica answers, what it has stored. Otherwise the newest that any may have stored. */
    private Log replica = Log.FIRST;

    private int blocks;
    private int backups;
    private int owed = 1;
    private String violation;

    PolledRecoveryModel(Setup setup) {
        this.setup = setup;
        bounds = setup.bounds();
        nodes = new Node[bounds.nodes()];
        Arrays.setAll(nodes, _ -> new Node());
        nodes[0].role = Role.LEADER;
        nodes[0].progress = Progress.SETTLED;
    }

    @Override
    public void steps(BiConsumer<String, PolledRecoveryModel> explorer) {
        BiConsumer<String, PolledRecoveryModel> next = (step, s) -> {
            s.vouch();
            s.poll();
            explorer.accept(s.owed == owed ? step : step + ", and a client gets " + tip(s.owed & ~owed), s);
        };
        for (int i = 0; i < nodes.length; i++) {
            fail(i, next);
            apply(i, next);
            switch (nodes[i].role) {
                case WAITING, STOPPED -> {
                    rejoin(i, next);
                    joinOrClaim(i, next);
                }
                case FOUNDER -> found(i, next);
                case FOLLOWER -> elect(i, next);
                case LEADER -> {
                    // It may step down and win a later term, which commits an entry that others had passed over.
                    elect(i, next);
                    replicate(i, next);
                    moveTip(i, next);
                }
            }
        }
        land(next);
        lease(next);
    }

    // Polls.

    /** Every node that is not silent replies, to polls that began at every earlier moment. */
    private void poll() {
        for (int i = 0; i < nodes.length; i++) {
            int tip = named(nodes[i]);
            if (tip != 0 && !contains(owed, tip) && isOwedIfProved(nodes[i], tip)) {
                int reply = reply(nodes[i]);
                edit(i).said |= reply;
                owed |= count(node -> (node.said & reply) != 0) >= majority() ? tip : 0;
            }
        }
        for (int i = 0; i < nodes.length; i++) {
            int leased = nodes[i].granted;
            if (leased != 0 && !contains(tipOf(leased), owed) && count(node -> node.granted == leased) >= majority()) {
                violation = "a lease on " + tip(tipOf(leased)) + " runs after a client got " + tip(owed);
            }
            int tip = named(nodes[i]);
            if (tip != 0 && !contains(tip, owed)) {
                int reply = reply(nodes[i]);
                edit(i).saidStale |= reply;
                Predicate<Node> agrees = has(Flaw.EPOCH_ONLY)
                        ? node -> Integer.bitCount(named(node)) == Integer.bitCount(tip)
                        : node -> (node.saidStale & reply) != 0;
                if (count(agrees) >= majority()) {
                    violation = "a poll that began after a client got " + tip(owed & ~tip) + " proves " + tip(tip);
                }
            }
        }
    }

    /** The front uses its lease until it ends. That no node's wait is over by then is what {@link LeaseModel} shows. */
    private void lease(BiConsumer<String, PolledRecoveryModel> next) {
        PolledRecoveryModel ended = copy();
        for (int i = 0; bounds.leases() && i < nodes.length; i++) {
            ended.edit(i).bound = ended.nodes[i].granted = 0;
            if (nodes[i].granted == 0 && named(nodes[i]) != 0) {
                PolledRecoveryModel s = copy();
                s.edit(i).bound = s.nodes[i].granted = reply(nodes[i]);
                next.accept(name(i) + " grants a lease on " + tip(named(nodes[i])), s);
            }
        }
        if (count(node -> node.granted != 0) > 0) {
            next.accept("the lease ends", ended);
        }
    }

    private int named(Node node) {
        if (node.bound != 0 && node.applied != 0) {
            int number = Integer.numberOfTrailingZeros(node.bound) / 8 + 1;
            return node.bound != FORGOTTEN
                            && number == generations.get(node.generation).number()
                    ? tipOf(node.bound)
                    : 0;
        }
        return has(Flaw.RESTARTED_NODE_ANSWERS) && !node.runs()
                ? node.disk.log().started()
                : node.applied;
    }

    /** A reply has the generation's number, not its random id. Each number has eight bits, one for each tip. */
    private int reply(Node node) {
        int number = node.runs()
                ? generations.get(node.generation).number()
                : node.disk.log().generation();
        return bit(named(node)) << (8 * (number - 1));
    }

    /**
     * A record or a replica's chain counts only if it is from the generation that serves the tip. One from an earlier
     * generation may have the same block, and yet be outranked by a half-founded generation in between.
     */
    private boolean isOwedIfProved(Node node, int tip) {
        Generation own = generations.get(node.generation);
        return owesAll()
                || (node.runs()
                        && ((own.recorded() & bit(tip)) != 0
                                || (replicaAnswers()
                                        && replica.generation() == own.number()
                                        && contains(replica.chosen(), tip))));
    }

    /**
     * The news of a start may come late, from a leader that is gone, so a safe order must hold even if the node's log
     * lacks the start. A flaw or an unsafe order gets no such help, which keeps its counter-example real.
     */
    private void apply(int i, BiConsumer<String, PolledRecoveryModel> next) {
        Node node = nodes[i];
        boolean anyStart = has(Flaw.NONE) && setup.order() == Order.TWO_COMMITS;
        int stored = node.disk.log().started();
        boolean mayHear = node.role != Role.LEADER || node.progress == Progress.SETTLED;
        for (int tip = 1; node.runs() && node.awaited == 0 && tip < 2 << blocks; tip += 2) {
            boolean started = (generations.get(node.generation).starts() & bit(tip)) != 0;
            if (started && !contains(node.applied, tip) && (anyStart || (mayHear && contains(stored, tip)))) {
                PolledRecoveryModel s = copy();
                s.edit(i).applied = tip;
                next.accept(name(i) + " applies the start of " + tip(tip), s);
            }
        }
    }

    // Restarts and rejoins.

    private void fail(int i, BiConsumer<String, PolledRecoveryModel> next) {
        Node node = nodes[i];
        PolledRecoveryModel restarted = copy();
        restarted.restart(i);
        next.accept(name(i) + " restarts", restarted);
        if (setup.faults() == FoundingModel.Faults.INTACT_DISKS) {
            return;
        }
        if (backups < bounds.backups() && !node.disk.equals(Disk.FIRST)) {
            PolledRecoveryModel s = copy();
            s.backups++;
            s.edit(i).backup = node.disk;
            next.accept(name(i) + "'s disk is backed up", s);
        }
        if (anyOld() || count(other -> other.wentBack || other == node) < majority()) {
            for (Disk disk : node.backup.equals(Disk.FIRST)
                    ? List.of(Disk.FIRST, new Disk(0, Log.EMPTY))
                    : List.of(Disk.FIRST, node.backup, new Disk(0, Log.EMPTY))) {
                PolledRecoveryModel s = copy();
                Node back = s.restart(i);
                back.disk = disk;
                back.wentBack = !anyOld();
                next.accept(name(i) + " restarts with an " + (disk.claim() == 0 ? "empty" : "old") + " disk", s);
            }
        }
    }

    private void rejoin(int i, BiConsumer<String, PolledRecoveryModel> next) {
        for (int j = 0; j < nodes.length; j++) {
            Node leader = nodes[j];
            if (leader.role != Role.LEADER) {
                continue;
            }
            Log log = leader.disk.log();
            int applied = has(Flaw.REJOIN_ENDS_SILENCE)
                    ? leader.applied
                    : leader.progress == Progress.SETTLED ? tipAt(leader.generation, log) : Copy.NOT_YET;
            Copy copy = new Copy(leader.generation, leader.term, log, applied);
            if (count(peer -> peer.follows(leader.generation, leader.term)) >= majority()
                    || has(Flaw.REJOIN_FROM_LEADER_ALONE)) {
                PolledRecoveryModel s = copy();
                s.rejoinWith(i, copy);
                next.accept(name(i) + " rejoins with " + name(j) + "'s log", s);
            }
            // Asking again lets the other nodes' answers be older than the log, as well as newer.
            Copy held = nodes[i].copy;
            boolean again =
                    !held.equals(Copy.NONE) && held.generation() == leader.generation && held.term() <= leader.term;
            if (bounds.slowRejoins() && (again || count(node -> !node.copy.equals(Copy.NONE)) == 0)) {
                PolledRecoveryModel s = copy();
                s.edit(i).copy = copy;
                next.accept(name(i) + " asks to rejoin, and " + name(j) + " sends its log", s);
            }
        }
        if (!nodes[i].copy.equals(Copy.NONE) && count(peer -> peer.vouched) >= majority()) {
            PolledRecoveryModel s = copy();
            s.rejoinWith(i, nodes[i].copy);
            next.accept(name(i) + " rejoins on the answers that it has gathered", s);
        }
    }

    /** Each other node answers the rejoining one at the moment that suits the rejoin. */
    private void vouch() {
        Copy asked = Copy.NONE;
        for (Node node : nodes) {
            asked = node.copy.equals(Copy.NONE) ? asked : node.copy;
        }
        for (int i = 0; i < nodes.length; i++) {
            Node peer = nodes[i];
            boolean vouched = !asked.equals(Copy.NONE)
                    && peer.copy.equals(Copy.NONE)
                    && (peer.vouched || peer.follows(asked.generation(), asked.term()));
            if (vouched != peer.vouched) {
                edit(i).vouched = vouched;
            }
        }
    }

    private void rejoinWith(int i, Copy copy) {
        Node node = run(i, copy.generation(), copy.term(), copy.log());
        node.copy = Copy.NONE;
        node.wentBack = false;
        node.applied = copy.applied() == Copy.NOT_YET ? 0 : copy.applied();
        node.awaited = copy.applied() == Copy.NOT_YET ? copy.log().position() : 0;
    }

    /** What a node names once it has applied all of this log. */
    private int tipAt(int generation, Log log) {
        boolean inherits = log.started() == 0 && has(Flaw.REJOIN_BEFORE_FIRST_START);
        return inherits ? generations.get(generation).inherited() : log.started();
    }

    // Foundings.

    private void joinOrClaim(int i, BiConsumer<String, PolledRecoveryModel> next) {
        Node node = nodes[i];
        for (int g = 1; g < generations.size(); g++) {
            Generation founded = generations.get(g);
            boolean named = node.isStoppedFor(g) || (has(Flaw.NO_NONCE) && node.disk.claim() < founded.number());
            if (named && !founded.seed().equals(Log.EMPTY)) {
                PolledRecoveryModel s = copy();
                s.join(i, g);
                next.accept(name(i) + " joins generation " + founded.number(), s);
            }
        }
        for (int number = node.disk.claim() + 1; mayClaim() && number <= bounds.foundings() + 1; number++) {
            PolledRecoveryModel s = copy();
            s.generations = with(generations, new Generation(number, false, Log.EMPTY, 0, 0, 0));
            s.answer(i, generations.size(), i);
            s.nodes[i].role = Role.FOUNDER;
            if (has(Flaw.LIST_BEFORE_STOP)) {
                s.nodes[i].pending = s.nodes[i].pending.newer(archive);
            }
            next.accept(name(i) + " claims generation " + number, s);
        }
    }

    private void found(int i, BiConsumer<String, PolledRecoveryModel> next) {
        Node founder = nodes[i];
        int g = founder.generation;
        Generation claim = generations.get(g);
        for (int j = 0; j < nodes.length; j++) {
            if (j != i && nodes[j].disk.claim() < claim.number()) {
                PolledRecoveryModel s = copy();
                s.answer(j, g, i);
                next.accept(name(j) + " stops and answers " + name(i), s);
            }
        }
        int answers = count(node -> (node.answered >> g & 1) != 0);
        int stillStopped = count(node -> node.isStoppedFor(g));
        boolean outbid = archive.generation() >= claim.number()
                || IntStream.range(0, generations.size())
                        .filter(id -> id != g)
                        .mapToObj(generations::get)
                        .anyMatch(other -> other.claimInArchive() && other.number() >= claim.number());
        for (Log offer : replicaOffers()) {
            Log heard = founder.pending.withChain(offer);
            if (mayGoOnWithoutArchive(stillStopped, answers - founder.emptyAnswers)) {
                seed(i, heard, "from every node, without the archive", next);
            }
            if (mayGoOnWithArchive(allAnswer() ? stillStopped : answers) && !outbid && claim.claimInArchive()) {
                seed(
                        i,
                        has(Flaw.LIST_BEFORE_STOP)
                                ? heard
                                : founder.pending.newer(archive).withChain(offer),
                        "after listing the archive",
                        next);
            }
        }
    }

    private void answer(int i, int generation, int founder) {
        Node node = stop(i);
        node.bound = has(Flaw.CLAIM_ENDS_LEASES) ? 0 : node.bound;
        node.role = Role.STOPPED;
        node.generation = generation;
        node.disk = new Disk(generations.get(generation).number(), node.disk.log());
        boolean first = (node.answered >> generation & 1) == 0;
        node.answered |= 1 << generation;
        Node gatherer = edit(founder);
        gatherer.pending = gatherer.pending.newer(node.disk.log());
        gatherer.emptyAnswers += first && node.disk.log().equals(Log.EMPTY) ? 1 : 0;
    }

    private void seed(int i, Log newest, String how, BiConsumer<String, PolledRecoveryModel> next) {
        int g = nodes[i].generation;
        Generation claim = generations.get(g);
        if (newest.equals(Log.EMPTY) || newest.generation() >= claim.number()) {
            return;
        }
        Log seed = new Log(newest.generation(), newest.term(), newest.index(), newest.chosen(), 0, false);
        int inherited = has(Flaw.SEEDED_NODE_ANSWERS) || has(Flaw.REJOIN_BEFORE_FIRST_START) ? newest.started() : 0;
        PolledRecoveryModel s = copy();
        s.set(g, new Generation(claim.number(), claim.claimInArchive(), seed, inherited, 0, 0));
        s.join(i, g);
        next.accept(name(i) + " founds generation " + claim.number() + " on " + tip(seed.chosen()) + ", " + how, s);
    }

    private void join(int i, int g) {
        Generation founded = generations.get(g);
        run(i, g, 0, founded.seed()).applied = has(Flaw.SEEDED_NODE_ANSWERS) ? founded.inherited() : 0;
    }

    private void land(BiConsumer<String, PolledRecoveryModel> next) {
        for (Log put : putsInFlight) {
            PolledRecoveryModel s = copy();
            s.archive = put;
            // A record that no listing would ever pick counts as landed.
            s.putsInFlight = putsInFlight.stream()
                    .filter(other -> other.position() > put.position())
                    .toList();
            next.accept("the record of " + tip(put.chosen()) + " from generation " + put.generation() + " lands", s);
        }
        for (int g = 1; g < generations.size(); g++) {
            Generation claim = generations.get(g);
            if (!claim.claimInArchive()) {
                PolledRecoveryModel s = copy();
                s.set(
                        g,
                        new Generation(
                                claim.number(),
                                true,
                                claim.seed(),
                                claim.inherited(),
                                claim.starts(),
                                claim.recorded()));
                next.accept("the claim of " + claim.number() + " lands in the archive", s);
            }
        }
    }

    // Raft, and the leader's work.

    private void elect(int i, BiConsumer<String, PolledRecoveryModel> next) {
        Node candidate = nodes[i];
        Log log = candidate.disk.log();
        for (int voters = 0; candidate.term < bounds.terms() && voters < 1 << nodes.length; voters++) {
            boolean wins = (voters >> i & 1) != 0 && Integer.bitCount(voters) == majority();
            int term = 0;
            for (int j = 0; wins && j < nodes.length; j++) {
                if ((voters >> j & 1) != 0) {
                    wins = nodes[j].runsIn(candidate.generation)
                            && nodes[j].disk.log().position() <= log.position();
                    term = Math.max(term, nodes[j].term + 1);
                }
            }
            if (wins && term <= bounds.terms()) {
                PolledRecoveryModel s = copy();
                for (int j = 0; j < nodes.length; j++) {
                    if ((voters >> j & 1) != 0) {
                        s.follow(j, term, nodes[j].disk.log());
                    }
                }
                int number = generations.get(candidate.generation).number();
                s.append(i, new Log(number, term, 0, log.chosen(), log.started(), log.recorded()));
                next.accept(name(i) + " is elected in term " + term + " of generation " + number, s);
            }
        }
    }

    private void replicate(int i, BiConsumer<String, PolledRecoveryModel> next) {
        Node leader = nodes[i];
        Log log = leader.disk.log();
        for (int j = 0; j < nodes.length; j++) {
            if (j != i && nodes[j].follows(leader.generation, leader.term)) {
                PolledRecoveryModel s = copy();
                Node follower = s.follow(j, leader.term, log);
                follower.wentBack = false;
                follower.acknowledged |= leader.progress == Progress.APPENDED ? leader.leaderBit() : 0;
                boolean commits = 1 + s.count(node -> (node.acknowledged & leader.leaderBit()) != 0) >= majority();
                if (commits) {
                    s.commit(i);
                }
                next.accept(name(j) + " stores " + name(i) + "'s log" + (commits ? ", which commits" : ""), s);
            }
        }
        if (replicaAnswers()
                && leader.progress != Progress.APPENDED
                && !replica.newer(log).equals(replica)) {
            PolledRecoveryModel s = copy();
            s.replica = log;
            next.accept("the replica stores " + name(i) + "'s chain, up to " + tip(log.chosen()), s);
        }
    }

    private void commit(int i) {
        dropAcknowledgements(i);
        Node leader = edit(i);
        Log log = leader.disk.log();
        leader.wentBack = false;
        replica = replicaAnswers() ? replica : replica.newer(log);
        boolean records = switch (setup.order()) {
            case TWO_COMMITS -> log.started() != log.chosen();
            case COMMIT_THEN_RECORD -> true;
            case RECORD_THEN_COMMIT -> false;
        };
        if (records) {
            put(log);
        }
        settle(i, log.recorded());
    }

    /** The leader's log may now be applied. Nodes that waited for it speak at once, since silence hides no fault. */
    private void settle(int i, boolean recorded) {
        Node leader = edit(i);
        Log log = leader.disk.log();
        int g = leader.generation;
        int tip = tipAt(g, log);
        leader.progress = Progress.SETTLED;
        if (log.started() != 0) {
            Generation own = generations.get(g);
            set(
                    g,
                    new Generation(
                            own.number(),
                            own.claimInArchive(),
                            own.seed(),
                            own.inherited(),
                            own.starts() | bit(tip),
                            own.recorded() | (recorded && !owesAll() ? bit(tip) : 0)));
            leader.applied = has(Flaw.REJOIN_ENDS_SILENCE) ? tip : leader.applied;
            owed |= has(Flaw.ANNOUNCED_AT_COMMIT) ? tip : 0;
        }
        for (int j = 0; j < nodes.length; j++) {
            Copy copy = nodes[j].copy;
            if (nodes[j].runsIn(g) && nodes[j].awaited != 0 && nodes[j].awaited <= log.position()) {
                edit(j).awaited = 0;
                nodes[j].applied = tip;
            }
            if (copy.applied() == Copy.NOT_YET
                    && copy.generation() == g
                    && copy.log().position() <= log.position()) {
                edit(j).copy = new Copy(g, copy.term(), copy.log(), tip);
            }
        }
    }

    private void moveTip(int i, BiConsumer<String, PolledRecoveryModel> next) {
        Node leader = nodes[i];
        Log log = leader.disk.log();
        if (leader.progress == Progress.APPENDED) {
            return;
        }
        boolean mayChoose = blocks < bounds.blocks();
        int successor = log.chosen() | 2 << blocks;
        switch (setup.order()) {
            case TWO_COMMITS -> {
                boolean recorded = !putsInFlight.contains(log);
                String what = tip(log.chosen()) + (recorded ? "" : ", without its record");
                if (log.started() != log.chosen()) {
                    PolledRecoveryModel s = copy();
                    s.append(i, log.then(log.chosen(), log.chosen(), recorded && !owesAll()));
                    next.accept(name(i) + " proposes to start " + what, s);
                }
                if (mayChoose) {
                    PolledRecoveryModel s = copy();
                    s.append(i, log.then(successor, log.started(), log.recorded()));
                    next.accept(name(i) + " chooses T" + ++s.blocks, s);
                }
            }
            case RECORD_THEN_COMMIT, COMMIT_THEN_RECORD -> {
                // A new generation first starts its seed's tip.
                int tip = log.started() == 0 ? log.chosen() : successor;
                PolledRecoveryModel s = copy();
                if (!leader.pending.equals(Log.EMPTY)) {
                    boolean recorded = !putsInFlight.contains(leader.pending);
                    s.append(i, log.then(leader.pending.chosen(), leader.pending.chosen(), recorded && !owesAll()));
                    next.accept(
                            name(i) + " proposes " + tip(leader.pending.chosen())
                                    + (recorded ? "" : ", without its record"),
                            s);
                } else if (log.started() == 0 || mayChoose) {
                    s.blocks += log.started() == 0 ? 0 : 1;
                    Log entry = log.then(tip, tip, !owesAll());
                    if (setup.order() == Order.RECORD_THEN_COMMIT) {
                        s.edit(i).pending = entry;
                        s.put(entry);
                        next.accept(name(i) + " sends the record of " + tip(tip), s);
                    } else {
                        s.append(i, entry);
                        next.accept(name(i) + " proposes " + tip(tip), s);
                    }
                }
            }
        }
    }

    private void put(Log log) {
        if (log.position() > archive.position()) {
            putsInFlight = with(putsInFlight, log);
        }
    }

    // Changes to one node.

    private Node restart(int i) {
        Node node = stop(i);
        node.bound = node.bound == 0 || has(Flaw.RESTART_ENDS_LEASES) ? 0 : FORGOTTEN;
        return node;
    }

    /** Drops all that the node has in memory, but for its lease. */
    private Node stop(int i) {
        dropAcknowledgements(i);
        for (int j = 0; nodes[i].role == Role.FOUNDER && j < nodes.length; j++) {
            edit(j).answered &= ~(1 << nodes[i].generation);
        }
        Node node = edit(i);
        node.role = Role.WAITING;
        node.generation = node.term = node.emptyAnswers = node.applied = node.awaited = 0;
        node.progress = Progress.APPENDED;
        node.pending = Log.EMPTY;
        node.copy = has(Flaw.REJOIN_ON_OLD_ANSWERS) ? node.copy : Copy.NONE;
        return node;
    }

    private Node run(int i, int generation, int term, Log log) {
        Node node = stop(i);
        node.generation = generation;
        node.disk =
                new Disk(Math.max(node.disk.claim(), generations.get(generation).number()), log);
        return follow(i, term, log);
    }

    private Node follow(int i, int term, Log log) {
        dropAcknowledgements(i);
        Node node = edit(i);
        node.role = Role.FOLLOWER;
        node.term = term;
        node.progress = Progress.APPENDED;
        node.pending = Log.EMPTY;
        node.disk = new Disk(node.disk.claim(), log);
        return node;
    }

    private void append(int i, Log log) {
        follow(i, nodes[i].term, log).role = Role.LEADER;
    }

    private void dropAcknowledgements(int leader) {
        for (int j = 0; nodes[leader].role == Role.LEADER && j < nodes.length; j++) {
            if (nodes[j].acknowledged != 0) {
                edit(j).acknowledged &= ~nodes[leader].leaderBit();
            }
        }
    }

    // What each kind of faults assumes.

    private boolean mayGoOnWithArchive(int answers) {
        return answers >= (allAnswer() ? nodes.length : majority());
    }

    private boolean mayGoOnWithoutArchive(int answers, int logs) {
        return answers == nodes.length && logs >= majority() && !anyOld();
    }

    /** The empty log stands for silence. */
    private List<Log> replicaOffers() {
        return replicaAnswers() ? List.of(replica) : List.of(Log.EMPTY, replica);
    }

    private boolean owesAll() {
        return setup.faults() == FoundingModel.Faults.INTACT_DISKS
                || allAnswer()
                || has(Flaw.OWED_BEFORE_A_REPLICA_KNOWS)
                || setup.faults() == FoundingModel.Faults.MINORITY_OLD_ALL_OWED;
    }

    private boolean allAnswer() {
        return setup.faults() == FoundingModel.Faults.MINORITY_OLD_ALL_ANSWER;
    }

    private boolean anyOld() {
        return setup.faults() == FoundingModel.Faults.ANY_OLD || replicaAnswers();
    }

    private boolean replicaAnswers() {
        return setup.faults() == FoundingModel.Faults.ANY_OLD_REPLICA_ANSWERS;
    }

    /** Also looks one founding ahead: any founder that may go on from this state must find every owed tip. */
    @Override
    public Optional<String> violation() {
        if (violation != null) {
            return Optional.of(violation);
        }
        for (int group = 0; owed != 1 && group < 1 << nodes.length; group++) {
            Log newest = Log.EMPTY;
            int logs = 0;
            for (int i = 0; i < nodes.length; i++) {
                Log log = (group >> i & 1) != 0 ? nodes[i].disk.log() : Log.EMPTY;
                newest = newest.newer(log);
                logs += log.equals(Log.EMPTY) ? 0 : 1;
            }
            for (Log offer : replicaOffers()) {
                Log heard = newest.withChain(offer);
                int answers = Integer.bitCount(group);
                if ((mayGoOnWithoutArchive(answers, logs) && !contains(heard.chosen(), owed))
                        || (mayGoOnWithArchive(answers)
                                && !contains(
                                        newest.newer(archive).withChain(offer).chosen(), owed))) {
                    return Optional.of("a founding by " + names(group) + " would lose " + tip(owed));
                }
            }
        }
        return Optional.empty();
    }

    /** Sums make it the same for any order of the nodes, which are alike. */
    @Override
    public long fingerprint() {
        long hash = 0;
        // A reply that no node can give again completes no proof. A later claim may still reuse a number.
        int possibleReplies = has(Flaw.RESTARTED_NODE_ANSWERS) || mayClaim() ? -1 : 0;
        for (int i = 0; i < generations.size(); i++) {
            int id = i;
            Generation g = generations.get(i);
            boolean open = has(Flaw.NO_NONCE) || count(node -> node.isStoppedFor(id)) > 0;
            boolean live =
                    open || count(n -> n.runsIn(id) || (!n.copy.equals(Copy.NONE) && n.copy.generation() == id)) > 0;
            possibleReplies |= live ? 0xff << (8 * (g.number() - 1)) : 0;
            hash = StateExplorer.mix(
                    hash,
                    open ? g.seed().bits() : 0,
                    live ? g.inherited() << 16 | g.starts() << 8 | g.recorded() : 0,
                    g.number() << 1 | (g.claimInArchive() ? 1 : 0));
        }
        int owedAlready = 0;
        for (int tip = 1; tip <= owed; tip += 2) {
            owedAlready |= contains(owed, tip) ? bit(tip) * 0x01010101 : 0;
        }
        for (Node node : nodes) {
            hash += node.fingerprint(possibleReplies, owedAlready);
        }
        for (Log put : putsInFlight) {
            hash += StateExplorer.mix(put.bits());
        }
        return StateExplorer.mix(
                hash,
                archive.bits(),
                replica.bits(),
                blocks << 16 | backups << 12 | owed << 1 | (violation == null ? 0 : 1));
    }

    private boolean mayClaim() {
        return generations.size() <= bounds.foundings();
    }

    private boolean has(Flaw flaw) {
        return setup.flaw() == flaw;
    }

    private int majority() {
        return nodes.length / 2 + 1;
    }

    private int count(Predicate<Node> condition) {
        int count = 0;
        for (Node node : nodes) {
            count += condition.test(node) ? 1 : 0;
        }
        return count;
    }

    private Node edit(int i) {
        nodes[i] = nodes[i].copy();
        return nodes[i];
    }

    private void set(int g, Generation generation) {
        Generation[] changed = generations.toArray(Generation[]::new);
        changed[g] = generation;
        generations = List.of(changed);
    }

    private PolledRecoveryModel copy() {
        try {
            PolledRecoveryModel copy = (PolledRecoveryModel) clone();
            copy.nodes = nodes.clone();
            return copy;
        } catch (CloneNotSupportedException e) {
            throw new AssertionError(e);
        }
    }

    /** Every history has T0, so three blocks make eight tips. */
    private static int bit(int tip) {
        return 1 << (tip >> 1);
    }

    private static int tipOf(int reply) {
        return Integer.numberOfTrailingZeros(reply) % 8 << 1 | 1;
    }

    private static boolean contains(int history, int earlier) {
        return (history & earlier) == earlier;
    }

    private static <T> List<T> with(List<T> list, T item) {
        List<T> longer = new ArrayList<>(list);
        longer.add(item);
        return List.copyOf(longer);
    }

    private static String name(int node) {
        return "ABCDE".substring(node, node + 1);
    }

    private String names(int group) {
        return IntStream.range(0, nodes.length)
                .filter(i -> (group >> i & 1) != 0)
                .mapToObj(PolledRecoveryModel::name)
                .toList()
                .toString();
    }

    private static String tip(int history) {
        return "T" + (31 - Integer.numberOfLeadingZeros(history));
    }
}
