package tipfleet.lab.modelcheck;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tipfleet.lab.modelcheck.ModelNode.Copy;
import tipfleet.lab.modelcheck.ModelNode.Disk;
import tipfleet.lab.modelcheck.ModelNode.Progress;
import tipfleet.lab.modelcheck.ModelNode.Role;
import tipfleet.lab.modelcheck.RecoverySetup.Bounds;
import tipfleet.lab.modelcheck.RecoverySetup.Faults;
import tipfleet.lab.modelcheck.RecoverySetup.Flaw;
import tipfleet.lab.modelcheck.RecoverySetup.Order;
import tipfleet.lab.modelcheck.RecoverySetup.Reads;

/**
 * The coordinator nodes, their disks and the archive: records, rejoins, claims and seeds, and the reads that they serve.
 *
 * <p>Any step may be put off for ever, which covers pauses, lost messages and partitions. Restarts and disk faults are
 * unlimited. A PUT may land at any time, also after its writer has died. An election is one step, and there are no clocks.
 * With polls, each node also applies a committed start whenever it likes, and a leader counts acknowledgements from different
 * moments.
 *
 * <p>Fronts have no state of their own, because the worst front is known. Its poll began at the very start, and its
 * response finishes as soon as most nodes have each, at some time, given one reply. That tip is then owed. A reply is
 * stale if its history lacks an owed tip. P2 is broken once most nodes have each given one stale reply, since a poll
 * may have begun just before the first of them. So every node replies in every state, which covers any number of fronts
 * and polls, and replies that are lost or late. It is also broken while most nodes have granted one lease on a stale reply. P5 is broken if any founding could lose an owed tip.
 */
final class RecoveryModel implements StateExplorer.State<RecoveryModel>, Cloneable {
    /**
     * Its place in the list stands for its random id.
     *
     * @param inherited the last start in the seed, which only a flaw ever names
     * @param starts a bit for each tip that its nodes may apply
     * @param recorded a bit for each of those that was recorded in time
     * @param committed the last choice that it has committed, where commits serve
     */
    private record Generation(
            int number, boolean claimInArchive, ModelLog seed, int inherited, int starts, int recorded, int committed) {
        Generation landed() {
            return new Generation(number, true, seed, inherited, starts, recorded, committed);
        }

        Generation with(int nowStarts, int nowRecorded, int nowCommitted) {
            return new Generation(number, claimInArchive, seed, inherited, nowStarts, nowRecorded, nowCommitted);
        }
    }

    private static final int FORGOTTEN = -1;

    private final RecoverySetup setup;
    private final Bounds bounds;
    private ModelNode[] nodes;
    private List<Generation> generations = List.of(new Generation(1, true, ModelLog.FIRST, 0, bit(1), bit(1), 1));
    private ModelLog archive = ModelLog.FIRST;
    private List<ModelLog> putsInFlight = List.of();
    /** If a replica answers, what it has stored. Otherwise the newest that any may have stored. */
    private ModelLog replica = ModelLog.FIRST;

    private int blocks;
    private int backups;
    private int owed = 1;
    private String violation;

    RecoveryModel(RecoverySetup setup) {
        this.setup = setup;
        bounds = setup.bounds();
        nodes = new ModelNode[bounds.nodes()];
        Arrays.setAll(nodes, _ -> new ModelNode());
        Arrays.stream(nodes).forEach(node -> node.applied = commitsServe() ? 0 : 1);
        nodes[0].role = Role.LEADER;
        nodes[0].progress = Progress.SETTLED;
    }

    @Override
    public void steps(BiConsumer<String, RecoveryModel> explorer) {
        BiConsumer<String, RecoveryModel> next = (step, s) -> {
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
                Predicate<ModelNode> agrees = has(Flaw.EPOCH_ONLY)
                        ? node -> Integer.bitCount(named(node)) == Integer.bitCount(tip)
                        : node -> (node.saidStale & reply) != 0;
                if (count(agrees) >= majority()) {
                    violation = "a poll that began after a client got " + tip(owed & ~tip) + " proves " + tip(tip);
                }
            }
        }
    }

    /** The front uses its lease until it ends. That no node's wait is over by then is what {@link LeaseModel} shows. */
    private void lease(BiConsumer<String, RecoveryModel> next) {
        RecoveryModel ended = copy();
        for (int i = 0; setup.reads() == Reads.LEASES && i < nodes.length; i++) {
            ended.edit(i).bound = ended.nodes[i].granted = 0;
            if (nodes[i].granted == 0 && named(nodes[i]) != 0) {
                RecoveryModel s = copy();
                s.edit(i).bound = s.nodes[i].granted = reply(nodes[i]);
                next.accept(name(i) + " grants a lease on " + tip(named(nodes[i])), s);
            }
        }
        if (count(node -> node.granted != 0) > 0) {
            next.accept("the lease ends", ended);
        }
    }

    private int named(ModelNode node) {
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
    private int reply(ModelNode node) {
        int number = node.runs()
                ? generations.get(node.generation).number()
                : node.disk.log().generation();
        return bit(named(node)) << (8 * (number - 1));
    }

    /**
     * A record or a replica's chain counts only if it is from the generation that serves the tip. One from an earlier
     * generation may have the same block, and yet be outranked by a half-founded generation in between.
     */
    private boolean isOwedIfProved(ModelNode node, int tip) {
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
    private void apply(int i, BiConsumer<String, RecoveryModel> next) {
        ModelNode node = nodes[i];
        boolean anyStart = has(Flaw.NONE) && setup.order() == Order.TWO_COMMITS;
        int stored = node.disk.log().started();
        boolean mayHear = node.role != Role.LEADER || node.progress == Progress.SETTLED;
        for (int tip = 1; !commitsServe() && node.runs() && node.awaited == 0 && tip < 2 << blocks; tip += 2) {
            boolean started = (generations.get(node.generation).starts() & bit(tip)) != 0;
            if (started && !contains(node.applied, tip) && (anyStart || (mayHear && contains(stored, tip)))) {
                RecoveryModel s = copy();
                s.edit(i).applied = tip;
                next.accept(name(i) + " applies the start of " + tip(tip), s);
            }
        }
    }

    // Restarts and rejoins.

    private void fail(int i, BiConsumer<String, RecoveryModel> next) {
        ModelNode node = nodes[i];
        RecoveryModel restarted = copy();
        restarted.restart(i);
        next.accept(name(i) + " restarts", restarted);
        if (setup.faults() == Faults.INTACT_DISKS) {
            return;
        }
        if (backups < bounds.backups() && !node.disk.equals(Disk.FIRST)) {
            RecoveryModel s = copy();
            s.backups++;
            s.edit(i).backup = node.disk;
            next.accept(name(i) + "'s disk is backed up", s);
        }
        if (anyOld() || count(other -> other.wentBack || other == node) < majority()) {
            for (Disk disk : node.backup.equals(Disk.FIRST)
                    ? List.of(Disk.FIRST, new Disk(0, ModelLog.EMPTY))
                    : List.of(Disk.FIRST, node.backup, new Disk(0, ModelLog.EMPTY))) {
                RecoveryModel s = copy();
                ModelNode back = s.restart(i);
                back.disk = disk;
                back.wentBack = !anyOld();
                next.accept(name(i) + " restarts with an " + (disk.claim() == 0 ? "empty" : "old") + " disk", s);
            }
        }
    }

    private void rejoin(int i, BiConsumer<String, RecoveryModel> next) {
        for (int j = 0; j < nodes.length; j++) {
            ModelNode leader = nodes[j];
            if (leader.role != Role.LEADER) {
                continue;
            }
            ModelLog log = leader.disk.log();
            int applied = has(Flaw.REJOIN_ENDS_SILENCE) || commitsServe()
                    ? leader.applied
                    : leader.progress == Progress.SETTLED ? tipAt(leader.generation, log) : Copy.NOT_YET;
            Copy copy = new Copy(leader.generation, leader.term, log, applied);
            if (count(peer -> peer.follows(leader.generation, leader.term)) >= majority()
                    || has(Flaw.REJOIN_FROM_LEADER_ALONE)) {
                RecoveryModel s = copy();
                s.rejoinWith(i, copy);
                next.accept(name(i) + " rejoins with " + name(j) + "'s log", s);
            }
            // Asking again lets the other nodes' answers be older than the log, as well as newer.
            Copy held = nodes[i].copy;
            boolean again =
                    !held.equals(Copy.NONE) && held.generation() == leader.generation && held.term() <= leader.term;
            if (bounds.slowRejoins() && (again || count(node -> !node.copy.equals(Copy.NONE)) == 0)) {
                RecoveryModel s = copy();
                s.edit(i).copy = copy;
                next.accept(name(i) + " asks to rejoin, and " + name(j) + " sends its log", s);
            }
        }
        if (!nodes[i].copy.equals(Copy.NONE) && count(peer -> peer.vouched) >= majority()) {
            RecoveryModel s = copy();
            s.rejoinWith(i, nodes[i].copy);
            next.accept(name(i) + " rejoins on the answers that it has gathered", s);
        }
    }

    /** Each other node answers the rejoining one at the moment that suits the rejoin. */
    private void vouch() {
        Copy asked = Copy.NONE;
        for (ModelNode node : nodes) {
            asked = node.copy.equals(Copy.NONE) ? asked : node.copy;
        }
        for (int i = 0; i < nodes.length; i++) {
            ModelNode peer = nodes[i];
            boolean vouched = !asked.equals(Copy.NONE)
                    && peer.copy.equals(Copy.NONE)
                    && (peer.vouched || peer.follows(asked.generation(), asked.term()));
            if (vouched != peer.vouched) {
                edit(i).vouched = vouched;
            }
        }
    }

    private void rejoinWith(int i, Copy copy) {
        ModelNode node = run(i, copy.generation(), copy.term(), copy.log());
        node.copy = Copy.NONE;
        node.wentBack = false;
        node.applied = copy.applied() == Copy.NOT_YET ? 0 : copy.applied();
        node.awaited = copy.applied() == Copy.NOT_YET ? copy.log().position() : 0;
    }

    /** What a node names once it has applied all of this log. */
    private int tipAt(int generation, ModelLog log) {
        boolean inherits = log.started() == 0 && has(Flaw.REJOIN_BEFORE_FIRST_START);
        return inherits ? generations.get(generation).inherited() : log.started();
    }

    // Foundings.

    private void joinOrClaim(int i, BiConsumer<String, RecoveryModel> next) {
        ModelNode node = nodes[i];
        if (has(Flaw.RESUME_OLD_GROUP)) {
            // As generous as the plan can be read: the archive knows every term.
            RecoveryModel s = copy();
            int term = Arrays.stream(nodes).mapToInt(peer -> peer.term).max().orElseThrow();
            s.run(i, 0, term, newer(node.disk.log(), archive));
            next.accept(name(i) + " catches up from the archive and votes again", s);
            return;
        }
        for (int g = 1; g < generations.size(); g++) {
            Generation founded = generations.get(g);
            boolean named = node.isStoppedFor(g) || (has(Flaw.NO_NONCE) && node.disk.claim() < founded.number());
            if (named && !founded.seed().equals(ModelLog.EMPTY)) {
                RecoveryModel s = copy();
                s.join(i, g);
                next.accept(name(i) + " joins generation " + founded.number(), s);
            }
        }
        // Any number is tried, since what a founder has heard of the others' numbers may be old.
        for (int number = highestClaim(node) + 1; mayClaim() && number <= bounds.foundings() + 1; number++) {
            RecoveryModel s = copy();
            s.generations = with(generations, new Generation(number, false, ModelLog.EMPTY, 0, 0, 0, 0));
            s.answer(i, generations.size(), i);
            s.nodes[i].role = Role.FOUNDER;
            if (has(Flaw.LIST_BEFORE_STOP)) {
                s.nodes[i].pending = newer(s.nodes[i].pending, archive);
            }
            next.accept(name(i) + " claims generation " + number, s);
        }
    }

    private void found(int i, BiConsumer<String, RecoveryModel> next) {
        ModelNode founder = nodes[i];
        int g = founder.generation;
        Generation claim = generations.get(g);
        for (int j = 0; j < nodes.length; j++) {
            if (j != i && highestClaim(nodes[j]) < claim.number()) {
                RecoveryModel s = copy();
                s.answer(j, g, i);
                next.accept(name(j) + " stops and answers " + name(i), s);
            }
        }
        int answers = count(node -> (node.answered >> g & 1) != 0);
        // Two rounds that show the same nonces prove that all were stopped for this founder at one moment.
        int stillStopped = has(Flaw.NO_SECOND_ROUND) ? answers : count(node -> node.isStoppedFor(g));
        boolean outbid = archive.generation() >= claim.number()
                || IntStream.range(0, generations.size())
                        .filter(id -> id != g)
                        .mapToObj(generations::get)
                        .anyMatch(other -> other.claimInArchive() && other.number() >= claim.number());
        boolean mayList = mayGoOnWithArchive(allAnswer() ? stillStopped : answers);
        for (ModelLog offer : replicaOffers()) {
            ModelLog heard = founder.pending.withChain(offer);
            if (mayGoOnWithoutArchive(stillStopped, answers - founder.emptyAnswers)) {
                seed(i, heard, "from every node, without the archive", next);
            }
            if (mayList && has(Flaw.WRONG_BUCKET_ANSWERS)) {
                seed(i, heard, "after listing an empty bucket", next);
            }
            if (mayList && !outbid && (claim.claimInArchive() || has(Flaw.NO_CLAIM_IN_ARCHIVE))) {
                seed(
                        i,
                        has(Flaw.LIST_BEFORE_STOP)
                                ? heard
                                : newer(founder.pending, archive).withChain(offer),
                        "after listing the archive",
                        next);
            }
        }
    }

    private int highestClaim(ModelNode node) {
        return has(Flaw.NO_CLAIM_ON_DISK) ? node.disk.log().generation() : node.disk.claim();
    }

    private void answer(int i, int generation, int founder) {
        ModelNode node = stop(i);
        node.bound = has(Flaw.CLAIM_ENDS_LEASES) ? 0 : node.bound;
        node.role = Role.STOPPED;
        node.generation = generation;
        node.disk = new Disk(generations.get(generation).number(), node.disk.log());
        boolean first = (node.answered >> generation & 1) == 0;
        node.answered |= 1 << generation;
        ModelNode gatherer = edit(founder);
        gatherer.pending = newer(gatherer.pending, node.disk.log());
        gatherer.emptyAnswers += first && node.disk.log().equals(ModelLog.EMPTY) ? 1 : 0;
    }

    private void seed(int i, ModelLog newest, String how, BiConsumer<String, RecoveryModel> next) {
        int g = nodes[i].generation;
        Generation claim = generations.get(g);
        if (newest.equals(ModelLog.EMPTY) || newest.generation() >= claim.number()) {
            return;
        }
        int started = has(Flaw.SEED_KEEPS_STARTED_TIP) ? newest.started() : 0;
        ModelLog seed = has(Flaw.SEED_TAKES_NEW_POSITION)
                ? new ModelLog(claim.number(), 0, 0, newest.chosen(), 0, false)
                : new ModelLog(
                        newest.generation(),
                        newest.term(),
                        newest.index(),
                        newest.chosen(),
                        started,
                        started != 0 && newest.recorded());
        int inherited = has(Flaw.SEEDED_NODE_ANSWERS) || has(Flaw.REJOIN_BEFORE_FIRST_START) ? newest.started() : 0;
        RecoveryModel s = copy();
        s.set(g, new Generation(claim.number(), claim.claimInArchive(), seed, inherited, 0, 0, 0));
        s.join(i, g);
        next.accept(name(i) + " founds generation " + claim.number() + " on " + tip(seed.chosen()) + ", " + how, s);
    }

    private void join(int i, int g) {
        Generation founded = generations.get(g);
        run(i, g, 0, founded.seed()).applied = has(Flaw.SEEDED_NODE_ANSWERS) ? founded.inherited() : 0;
    }

    private void land(BiConsumer<String, RecoveryModel> next) {
        for (ModelLog put : putsInFlight) {
            RecoveryModel s = copy();
            s.archive = put;
            s.putsInFlight = putsInFlight.stream()
                    .filter(other -> !other.equals(put) && !s.isNeedless(other))
                    .toList();
            next.accept("the record of " + tip(put.chosen()) + " from generation " + put.generation() + " lands", s);
        }
        for (int g = 1; g < generations.size(); g++) {
            Generation claim = generations.get(g);
            if (!claim.claimInArchive() && !has(Flaw.NO_CLAIM_IN_ARCHIVE)) {
                RecoveryModel s = copy();
                s.set(g, claim.landed());
                next.accept("the claim of " + claim.number() + " lands in the archive", s);
            }
        }
    }

    // Raft, and the leader's work.

    private void elect(int i, BiConsumer<String, RecoveryModel> next) {
        ModelNode candidate = nodes[i];
        ModelLog log = candidate.disk.log();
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
                RecoveryModel s = copy();
                for (int j = 0; j < nodes.length; j++) {
                    if ((voters >> j & 1) != 0) {
                        s.follow(j, term, nodes[j].disk.log());
                    }
                }
                int number = generations.get(candidate.generation).number();
                s.append(i, new ModelLog(number, term, 0, log.chosen(), log.started(), log.recorded()));
                next.accept(name(i) + " is elected in term " + term + " of generation " + number, s);
            }
        }
    }

    private void replicate(int i, BiConsumer<String, RecoveryModel> next) {
        ModelNode leader = nodes[i];
        ModelLog log = leader.disk.log();
        for (int j = 0; j < nodes.length; j++) {
            if (j != i && nodes[j].follows(leader.generation, leader.term)) {
                RecoveryModel s = copy();
                ModelNode follower = s.follow(j, leader.term, log);
                follower.wentBack = false;
                boolean open = leader.progress == Progress.APPENDED;
                follower.acknowledged |= open && !commitsServe() ? leader.leaderBit() : 0;
                follower.synced |= needsEveryNode() && log.started() != log.chosen() ? leader.leaderBit() : 0;
                int stored = commitsServe()
                        ? s.count(node -> node.follows(leader.generation, leader.term)
                                && node.disk.log().equals(log))
                        : 1 + s.count(node -> (node.acknowledged & leader.leaderBit()) != 0);
                boolean commits = open && stored >= majority();
                if (commits) {
                    s.commit(i);
                }
                next.accept(name(j) + " stores " + name(i) + "'s log" + (commits ? ", which commits" : ""), s);
            }
        }
        if (commitsServe()
                && leader.progress == Progress.SETTLED
                && log.started() != 0
                && count(node -> node.follows(leader.generation, leader.term)) >= majority()) {
            RecoveryModel s = copy();
            s.serve(log);
            next.accept(name(i) + " serves " + tip(log.started()), s);
        }
        if (replicaAnswers()
                && !commitsServe()
                && leader.progress != Progress.APPENDED
                && !newer(replica, log).equals(replica)) {
            RecoveryModel s = copy();
            s.replica = log;
            next.accept("the replica stores " + name(i) + "'s chain, up to " + tip(log.chosen()), s);
        }
    }

    private void commit(int i) {
        dropAcknowledgements(i);
        ModelNode leader = edit(i);
        ModelLog log = leader.disk.log();
        leader.wentBack = false;
        replica = replicaAnswers() && !commitsServe() ? replica : newer(replica, log);
        boolean records = switch (setup.order()) {
            case TWO_COMMITS -> log.started() != log.chosen();
            case COMMIT_THEN_RECORD -> true;
            case RECORD_THEN_COMMIT -> false;
        };
        if (records) {
            put(log);
        }
        leader.progress = Progress.SETTLED;
        if (!commitsServe()) {
            settle(i);
            return;
        }
        Generation own = generations.get(leader.generation);
        if (!contains(log.chosen(), own.committed())) {
            violation = "one Raft group has replaced an entry that it had committed";
        }
        set(leader.generation, own.with(own.starts(), own.recorded(), log.chosen()));
        if (log.started() == log.chosen()) {
            serve(log);
        }
    }

    private void serve(ModelLog log) {
        if (!contains(log.started(), owed)) {
            violation = tip(log.started()) + " is served, and " + tip(owed) + " is lost";
        } else if (owesAll() || log.recorded()) {
            owed = log.started();
        }
    }

    /** The leader's log may now be applied. Nodes that waited for it speak at once, since silence hides no fault. */
    private void settle(int i) {
        ModelNode leader = edit(i);
        ModelLog log = leader.disk.log();
        int g = leader.generation;
        int tip = tipAt(g, log);
        if (log.started() != 0) {
            Generation own = generations.get(g);
            set(
                    g,
                    own.with(
                            own.starts() | bit(tip),
                            own.recorded() | (log.recorded() && !owesAll() ? bit(tip) : 0),
                            own.committed()));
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

    private void moveTip(int i, BiConsumer<String, RecoveryModel> next) {
        ModelNode leader = nodes[i];
        ModelLog log = leader.disk.log();
        if (leader.progress == Progress.APPENDED) {
            return;
        }
        boolean mayChoose = blocks < bounds.blocks();
        int successor = log.chosen() | 2 << blocks;
        switch (setup.order()) {
            case TWO_COMMITS -> {
                boolean recorded = !putsInFlight.contains(log);
                String what = tip(log.chosen()) + (recorded ? "" : ", without its record");
                if (log.started() != log.chosen() && (recorded || mayStartUnrecorded(leader))) {
                    RecoveryModel s = copy();
                    ModelLog start = log.then(log.chosen(), log.chosen(), recorded && !owesAll());
                    s.append(i, start);
                    if (has(Flaw.NO_START_ENTRY) && !contains(owed, log.chosen())) {
                        s.serve(start);
                    }
                    next.accept(name(i) + " proposes to start " + what, s);
                }
                if (mayChoose) {
                    RecoveryModel s = copy();
                    s.append(i, log.then(successor, log.started(), log.recorded()));
                    next.accept(name(i) + " chooses T" + ++s.blocks, s);
                }
            }
            case RECORD_THEN_COMMIT, COMMIT_THEN_RECORD -> {
                // A new generation first starts its seed's tip.
                int tip = log.started() == 0 ? log.chosen() : successor;
                RecoveryModel s = copy();
                if (!leader.pending.equals(ModelLog.EMPTY)) {
                    boolean recorded = !putsInFlight.contains(leader.pending);
                    s.append(i, log.then(leader.pending.chosen(), leader.pending.chosen(), recorded && !owesAll()));
                    next.accept(
                            name(i) + " proposes " + tip(leader.pending.chosen())
                                    + (recorded ? "" : ", without its record"),
                            s);
                } else if (log.started() == 0 || mayChoose) {
                    s.blocks += log.started() == 0 ? 0 : 1;
                    ModelLog entry = log.then(tip, tip, !owesAll());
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

    /** Acknowledgements count from different moments, and even if their giver's disk has gone back since. */
    private boolean mayStartUnrecorded(ModelNode leader) {
        int missing = nodes.length - 1 - count(node -> (node.synced & leader.leaderBit()) != 0);
        return !needsEveryNode()
                || missing <= (has(Flaw.ALL_BUT_ONE_SUFFICE) ? 1 : 0)
                || (has(Flaw.SEED_STARTS_AT_ONCE) && leader.disk.log().started() == 0);
    }

    private void put(ModelLog log) {
        if (!isNeedless(log)) {
            putsInFlight = with(putsInFlight, log);
        }
    }

    /** A record that no listing would ever pick counts as landed. */
    private boolean isNeedless(ModelLog put) {
        return !has(Flaw.ONE_KEY_OVERWRITTEN) && newer(archive, put).equals(archive);
    }

    private ModelLog newer(ModelLog held, ModelLog offered) {
        Comparator<ModelLog> order = Comparator.comparingInt(ModelLog::position);
        if (has(Flaw.NEWEST_BY_EPOCH)) {
            order = Comparator.<ModelLog>comparingInt(log -> Integer.bitCount(log.chosen()))
                    .thenComparing(order);
        }
        return order.compare(offered, held) > 0 ? offered : held;
    }

    // Changes to one node.

    private ModelNode restart(int i) {
        ModelNode node = stop(i);
        node.bound = node.bound == 0 || has(Flaw.RESTART_ENDS_LEASES) ? 0 : FORGOTTEN;
        return node;
    }

    /** Drops all that the node has in memory, but for its lease. */
    private ModelNode stop(int i) {
        dropAcknowledgements(i);
        dropSyncs(i);
        for (int j = 0; nodes[i].role == Role.FOUNDER && j < nodes.length; j++) {
            edit(j).answered &= ~(1 << nodes[i].generation);
        }
        ModelNode node = edit(i);
        node.role = Role.WAITING;
        node.generation = node.term = node.emptyAnswers = node.applied = node.awaited = 0;
        node.progress = Progress.APPENDED;
        node.pending = ModelLog.EMPTY;
        node.copy = has(Flaw.REJOIN_ON_OLD_ANSWERS) ? node.copy : Copy.NONE;
        return node;
    }

    private ModelNode run(int i, int generation, int term, ModelLog log) {
        ModelNode node = stop(i);
        node.generation = generation;
        node.disk =
                new Disk(Math.max(node.disk.claim(), generations.get(generation).number()), log);
        return follow(i, term, log);
    }

    private ModelNode follow(int i, int term, ModelLog log) {
        dropAcknowledgements(i);
        dropSyncs(i);
        ModelNode node = edit(i);
        node.role = Role.FOLLOWER;
        node.term = term;
        node.progress = Progress.APPENDED;
        node.pending = ModelLog.EMPTY;
        node.disk = new Disk(node.disk.claim(), log);
        return node;
    }

    private void append(int i, ModelLog log) {
        follow(i, nodes[i].term, log).role = Role.LEADER;
    }

    private void dropAcknowledgements(int leader) {
        for (int j = 0; nodes[leader].role == Role.LEADER && j < nodes.length; j++) {
            if (nodes[j].acknowledged != 0) {
                edit(j).acknowledged &= ~nodes[leader].leaderBit();
            }
        }
    }

    private void dropSyncs(int leader) {
        for (int j = 0; nodes[leader].role == Role.LEADER && j < nodes.length; j++) {
            if (nodes[j].synced != 0) {
                edit(j).synced &= ~nodes[leader].leaderBit();
            }
        }
    }

    // What each kind of faults assumes.

    private boolean needsEveryNode() {
        return setup.faults() == Faults.MINORITY_OLD_ALL_OWED;
    }

    private boolean mayGoOnWithArchive(int answers) {
        return answers >= (allAnswer() ? nodes.length : majority());
    }

    private boolean mayGoOnWithoutArchive(int answers, int logs) {
        return answers == nodes.length && logs >= majority() && (!anyOld() || has(Flaw.PEERS_REPLACE_ARCHIVE));
    }

    /** The empty log stands for silence. */
    private List<ModelLog> replicaOffers() {
        return replicaAnswers() && !has(Flaw.REPLICAS_IGNORED) ? List.of(replica) : List.of(ModelLog.EMPTY, replica);
    }

    private boolean owesAll() {
        return setup.faults() == Faults.INTACT_DISKS
                || allAnswer()
                || (replicaAnswers() && commitsServe())
                || has(Flaw.OWED_BEFORE_A_REPLICA_KNOWS)
                || needsEveryNode();
    }

    private boolean commitsServe() {
        return setup.reads() == Reads.COMMITS;
    }

    private boolean allAnswer() {
        return setup.faults() == Faults.MINORITY_OLD_ALL_ANSWER;
    }

    private boolean anyOld() {
        return setup.faults() == Faults.ANY_OLD || replicaAnswers();
    }

    private boolean replicaAnswers() {
        return setup.faults() == Faults.ANY_OLD_REPLICA_ANSWERS;
    }

    /** Also looks one founding ahead: any founder that may go on from this state must find every owed tip. */
    @Override
    public Optional<String> violation() {
        if (violation != null) {
            return Optional.of(violation);
        }
        for (int group = 0; owed != 1 && group < 1 << nodes.length; group++) {
            ModelLog newest = ModelLog.EMPTY;
            int logs = 0;
            for (int i = 0; i < nodes.length; i++) {
                ModelLog log = (group >> i & 1) != 0 ? nodes[i].disk.log() : ModelLog.EMPTY;
                newest = newer(newest, log);
                logs += log.equals(ModelLog.EMPTY) ? 0 : 1;
            }
            for (ModelLog offer : replicaOffers()) {
                ModelLog heard = newest.withChain(offer);
                int answers = Integer.bitCount(group);
                if ((mayGoOnWithoutArchive(answers, logs) && !contains(heard.chosen(), owed))
                        || (mayGoOnWithArchive(answers)
                                && !contains(
                                        newer(newest, archive).withChain(offer).chosen(), owed))) {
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
            boolean open = has(Flaw.NO_NONCE) || has(Flaw.RESUME_OLD_GROUP) || count(node -> node.isStoppedFor(id)) > 0;
            boolean live =
                    open || count(n -> n.runsIn(id) || (!n.copy.equals(Copy.NONE) && n.copy.generation() == id)) > 0;
            possibleReplies |= live ? 0xff << (8 * (g.number() - 1)) : 0;
            hash = StateExplorer.mix(
                    hash,
                    open ? g.seed().bits() : 0,
                    live ? g.committed() << 24 | g.inherited() << 16 | g.starts() << 8 | g.recorded() : 0,
                    g.number() << 1 | (g.claimInArchive() ? 1 : 0));
        }
        int owedAlready = 0;
        for (int tip = 1; tip <= owed; tip += 2) {
            owedAlready |= contains(owed, tip) ? bit(tip) * 0x01010101 : 0;
        }
        for (ModelNode node : nodes) {
            hash += node.fingerprint(possibleReplies, owedAlready);
        }
        for (ModelLog put : putsInFlight) {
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

    private int count(Predicate<ModelNode> condition) {
        int count = 0;
        for (ModelNode node : nodes) {
            count += condition.test(node) ? 1 : 0;
        }
        return count;
    }

    private ModelNode edit(int i) {
        nodes[i] = nodes[i].copy();
        return nodes[i];
    }

    private void set(int g, Generation generation) {
        Generation[] changed = generations.toArray(Generation[]::new);
        changed[g] = generation;
        generations = List.of(changed);
    }

    private RecoveryModel copy() {
        try {
            RecoveryModel copy = (RecoveryModel) clone();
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
                .mapToObj(RecoveryModel::name)
                .toList()
                .toString();
    }

    private static String tip(int history) {
        return "T" + (31 - Integer.numberOfLeadingZeros(history));
    }
}
