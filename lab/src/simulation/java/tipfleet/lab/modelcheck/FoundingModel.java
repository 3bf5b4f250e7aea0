package tipfleet.lab.modelcheck;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The coordinator nodes, their disks and the archive: records, rejoins, claims and seeds. A tip counts as served as
 * soon as its start commits.
 *
 * <p>Any step may be put off for ever, which covers pauses, lost messages and partitions. Restarts and disk faults are
 * unlimited. A PUT may land at any time, also after its writer has died. An election, an append with its answer, and a
 * rejoin are one step each. There are no clocks. A tip is the set of blocks in its history, one bit for each.
 */
@SuppressWarnings("EnumOrdinal") // Fingerprints live only as long as one search.
final class FoundingModel implements StateExplorer.State<FoundingModel>, Cloneable {
    /** What may go wrong, and which served tips must then never be lost. */
    enum Faults {
        /** Every tip is owed. The archive may miss records and be away. */
        INTACT_DISKS,
        /** A minority of disks go back at a time. Every tip that was recorded in time is owed. */
        MINORITY_OLD,
        /** The same disks. Every node answers each founder, and every tip is owed. */
        MINORITY_OLD_ALL_ANSWER,
        /** The same disks, and every tip is owed although nodes may be silent. No rule can pass. */
        MINORITY_OLD_ALL_OWED,
        /** Any disks go back. The archive answers each founder, and every tip that was recorded in time is owed. */
        ANY_OLD,
        /** The same, and a replica that stored every tip answers too. Every tip is owed. */
        ANY_OLD_REPLICA_ANSWERS
    }

    enum Flaw {
        NONE,
        /** A node catches up from the archive, terms included, and votes in its old Raft group. */
        RESUME_OLD_GROUP,
        /** The archive is not read if every node answers. */
        PEERS_REPLACE_ARCHIVE,
        /** The tip is committed, recorded and granted, with no later commit. */
        NO_START_ENTRY,
        ONE_KEY_OVERWRITTEN,
        NEWEST_BY_EPOCH,
        WRONG_BUCKET_ANSWERS,
        NO_CLAIM_IN_ARCHIVE,
        NO_CLAIM_ON_DISK,
        LIST_BEFORE_STOP,
        NO_SECOND_ROUND,
        NO_NONCE,
        SEED_TAKES_NEW_POSITION,
        SEED_KEEPS_STARTED_TIP,
        REJOIN_FROM_LEADER_ALONE,
        REPLICAS_IGNORED
    }

    /** @param backups how many disks may be copied in mid-run. Any disk can also go back to the start, or be emptied */
    record Setup(Faults faults, Flaw flaw, int nodes, int blocks, int foundings, int terms, int backups) {}

    /**
     * A log, a record or a replica's chain: a position, and the state there.
     *
     * @param started the tip that is served, or 0 while a new generation has started none
     * @param recorded whether the archive had the started tip's record in time
     */
    private record Log(int generation, int term, int index, int chosen, int started, boolean recorded) {
        static final Log EMPTY = new Log(0, 0, 0, 0, 0, false);
        static final Log FIRST = new Log(1, 1, 0, 1, 1, true);

        int position() {
            return generation << 16 | term << 8 | index;
        }

        Log then(int chosen, int started, boolean recorded) {
            return new Log(generation, term, index + 1, chosen, started, recorded);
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

    /** Its place in the list stands for its random id. */
    private record Generation(int number, boolean claimInArchive, Log seed, int committed) {}

    /** A WAITING node holds no nonce. A STOPPED one has given its nonce to a founder. */
    private enum Role {
        WAITING,
        STOPPED,
        FOUNDER,
        FOLLOWER,
        LEADER
    }

    private static final class Node implements Cloneable {
        Disk disk = Disk.FIRST;
        Disk backup = Disk.FIRST;
        boolean wentBack;
        Role role = Role.FOLLOWER;
        int generation;
        int term = 1;
        boolean committed;
        /** One bit for each founder at work that has this node's answer. */
        int answered;
        /** What a founder has gathered. */
        Log newest = Log.EMPTY;

        int emptyAnswers;

        boolean runsIn(int other) {
            return role.compareTo(Role.FOLLOWER) >= 0 && generation == other;
        }

        boolean isStoppedFor(int other) {
            return (role == Role.STOPPED || role == Role.FOUNDER) && generation == other;
        }

        long fingerprint() {
            return StateExplorer.mix(
                    disk.bits(),
                    backup.bits(),
                    newest.bits(),
                    role.ordinal() << 24
                            | generation << 20
                            | term << 16
                            | answered << 8
                            | emptyAnswers << 2
                            | (committed ? 2 : 0)
                            | (wentBack ? 1 : 0));
        }

        Node copy() {
            try {
                return (Node) clone();
            } catch (CloneNotSupportedException e) {
                throw new AssertionError(e);
            }
        }
    }

    private final Setup setup;
    private Node[] nodes;
    private List<Generation> generations = List.of(new Generation(1, true, Log.FIRST, 1));
    private Log archive = Log.FIRST;
    private List<Log> putsInFlight = List.of();
    /** The newest state that was ever committed, which some replica may have stored. */
    private Log replica = Log.FIRST;

    private int blocks;
    private int backups;
    private int owed = 1;
    private String violation;

    FoundingModel(Setup setup) {
        this.setup = setup;
        nodes = new Node[setup.nodes()];
        Arrays.setAll(nodes, _ -> new Node());
        nodes[0].role = Role.LEADER;
        nodes[0].committed = true;
    }

    @Override
    public void steps(BiConsumer<String, FoundingModel> next) {
        for (int i = 0; i < nodes.length; i++) {
            fail(i, next);
            switch (nodes[i].role) {
                case WAITING, STOPPED -> recover(i, next);
                case FOUNDER -> found(i, next);
                case FOLLOWER -> elect(i, next);
                case LEADER -> lead(i, next);
            }
        }
        for (Log put : putsInFlight) {
            FoundingModel s = copy();
            s.archive = has(Flaw.ONE_KEY_OVERWRITTEN) ? put : newer(archive, put);
            s.putsInFlight = putsInFlight.stream()
                    .filter(p -> !p.equals(put) && !s.isNeedless(p))
                    .toList();
            next.accept("the record of " + tip(put.chosen()) + " from generation " + put.generation() + " lands", s);
        }
        for (int g = 1; g < generations.size(); g++) {
            Generation claim = generations.get(g);
            if (!claim.claimInArchive() && !has(Flaw.NO_CLAIM_IN_ARCHIVE)) {
                FoundingModel s = copy();
                s.set(g, new Generation(claim.number(), true, claim.seed(), claim.committed()));
                next.accept("the claim of " + claim.number() + " lands in the archive", s);
            }
        }
    }

    private void fail(int i, BiConsumer<String, FoundingModel> next) {
        Node node = nodes[i];
        FoundingModel restarted = copy();
        restarted.stop(i);
        next.accept(name(i) + " restarts", restarted);
        if (setup.faults() == Faults.INTACT_DISKS) {
            return;
        }
        if (backups < setup.backups() && !node.disk.equals(Disk.FIRST)) {
            FoundingModel s = copy();
            s.backups++;
            s.edit(i).backup = node.disk;
            next.accept(name(i) + "'s disk is backed up", s);
        }
        if (anyOld() || count(other -> other.wentBack || other == node) < majority()) {
            for (Disk disk : List.of(Disk.FIRST, node.backup, new Disk(0, Log.EMPTY))) {
                FoundingModel s = copy();
                Node back = s.stop(i);
                back.disk = disk;
                back.wentBack = !anyOld();
                next.accept(name(i) + " restarts with an " + (disk.claim() == 0 ? "empty" : "old") + " disk", s);
            }
        }
    }

    private void recover(int i, BiConsumer<String, FoundingModel> next) {
        Node node = nodes[i];
        for (Node leader : nodes) {
            int following = count(peer -> peer.runsIn(leader.generation) && peer.term <= leader.term);
            if (leader.role == Role.LEADER && (following >= majority() || has(Flaw.REJOIN_FROM_LEADER_ALONE))) {
                FoundingModel s = copy();
                s.run(i, leader.generation, leader.term, leader.disk.log()).wentBack = false;
                next.accept(name(i) + " rejoins with the leader's log", s);
            }
        }
        if (has(Flaw.RESUME_OLD_GROUP)) {
            // As generous as the plan can be read: the archive knows every term.
            FoundingModel s = copy();
            int term = Arrays.stream(nodes).mapToInt(peer -> peer.term).max().orElseThrow();
            s.run(i, 0, term, newer(node.disk.log(), archive));
            next.accept(name(i) + " catches up from the archive and votes again", s);
            return;
        }
        for (int g = 1; g < generations.size(); g++) {
            Generation founded = generations.get(g);
            boolean named = node.isStoppedFor(g) || (has(Flaw.NO_NONCE) && node.disk.claim() < founded.number());
            if (named && !founded.seed().equals(Log.EMPTY)) {
                FoundingModel s = copy();
                s.run(i, g, 0, founded.seed());
                next.accept(name(i) + " joins generation " + founded.number(), s);
            }
        }
        // Any number is tried, since what a founder has heard of the others' numbers may be old.
        for (int number = highestClaim(node) + 1;
                generations.size() <= setup.foundings() && number <= setup.foundings() + 1;
                number++) {
            FoundingModel s = copy();
            s.generations = with(generations, new Generation(number, false, Log.EMPTY, 0));
            s.answer(i, generations.size(), i);
            s.nodes[i].role = Role.FOUNDER;
            if (has(Flaw.LIST_BEFORE_STOP)) {
                s.nodes[i].newest = newer(s.nodes[i].newest, archive);
            }
            next.accept(name(i) + " claims generation " + number, s);
        }
    }

    private void found(int i, BiConsumer<String, FoundingModel> next) {
        Node founder = nodes[i];
        int g = founder.generation;
        Generation claim = generations.get(g);
        for (int j = 0; j < nodes.length; j++) {
            if (j != i && highestClaim(nodes[j]) < claim.number()) {
                FoundingModel s = copy();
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
        boolean mayList = mayGoOnWithArchive(setup.faults() == Faults.MINORITY_OLD_ALL_ANSWER ? stillStopped : answers);
        for (Log offer : replicaOffers()) {
            Log heard = founder.newest.withChain(offer);
            if (mayGoOnWithoutArchive(stillStopped, answers - founder.emptyAnswers)) {
                seed(i, heard, "from every node, without the archive", next);
            }
            if (mayList && !outbid && (claim.claimInArchive() || has(Flaw.NO_CLAIM_IN_ARCHIVE))) {
                seed(
                        i,
                        has(Flaw.LIST_BEFORE_STOP)
                                ? heard
                                : newer(founder.newest, archive).withChain(offer),
                        "after listing the archive",
                        next);
            }
            if (mayList && has(Flaw.WRONG_BUCKET_ANSWERS)) {
                seed(i, heard, "after listing an empty bucket", next);
            }
        }
    }

    private int highestClaim(Node node) {
        return has(Flaw.NO_CLAIM_ON_DISK) ? node.disk.log().generation() : node.disk.claim();
    }

    private boolean mayGoOnWithArchive(int answers) {
        return answers >= (setup.faults() == Faults.MINORITY_OLD_ALL_ANSWER ? nodes.length : majority());
    }

    private boolean mayGoOnWithoutArchive(int answers, int logs) {
        return answers == nodes.length && logs >= majority() && (!anyOld() || has(Flaw.PEERS_REPLACE_ARCHIVE));
    }

    /** The empty log stands for silence. */
    private List<Log> replicaOffers() {
        boolean answers = setup.faults() == Faults.ANY_OLD_REPLICA_ANSWERS && !has(Flaw.REPLICAS_IGNORED);
        return answers ? List.of(replica) : List.of(Log.EMPTY, replica);
    }

    private void seed(int i, Log newest, String how, BiConsumer<String, FoundingModel> next) {
        int g = nodes[i].generation;
        Generation claim = generations.get(g);
        if (newest.equals(Log.EMPTY) || newest.generation() >= claim.number()) {
            return;
        }
        int started = has(Flaw.SEED_KEEPS_STARTED_TIP) ? newest.started() : 0;
        Log seed = has(Flaw.SEED_TAKES_NEW_POSITION)
                ? new Log(claim.number(), 0, 0, newest.chosen(), 0, false)
                : new Log(
                        newest.generation(),
                        newest.term(),
                        newest.index(),
                        newest.chosen(),
                        started,
                        started != 0 && newest.recorded());
        FoundingModel s = copy();
        s.set(g, new Generation(claim.number(), claim.claimInArchive(), seed, 0));
        s.run(i, g, 0, seed);
        next.accept(name(i) + " founds generation " + claim.number() + " on " + tip(seed.chosen()) + ", " + how, s);
    }

    private void elect(int i, BiConsumer<String, FoundingModel> next) {
        Node candidate = nodes[i];
        Log log = candidate.disk.log();
        for (int voters = 0; voters < 1 << nodes.length; voters++) {
            boolean wins = (voters >> i & 1) != 0 && Integer.bitCount(voters) == majority();
            int term = 0;
            for (int j = 0; wins && j < nodes.length; j++) {
                if ((voters >> j & 1) != 0) {
                    wins = nodes[j].runsIn(candidate.generation)
                            && nodes[j].disk.log().position() <= log.position();
                    term = Math.max(term, nodes[j].term + 1);
                }
            }
            if (wins && term <= setup.terms()) {
                FoundingModel s = copy();
                for (int j = 0; j < nodes.length; j++) {
                    if ((voters >> j & 1) != 0) {
                        s.run(j, candidate.generation, term, nodes[j].disk.log());
                    }
                }
                int number = generations.get(candidate.generation).number();
                s.append(i, new Log(number, term, 0, log.chosen(), log.started(), log.recorded()));
                next.accept(name(i) + " is elected in term " + term + " of generation " + number, s);
            }
        }
    }

    private void lead(int i, BiConsumer<String, FoundingModel> next) {
        Node leader = nodes[i];
        Log log = leader.disk.log();
        Predicate<Node> follows = node -> node.runsIn(leader.generation) && node.term <= leader.term;
        for (int j = 0; j < nodes.length; j++) {
            if (j != i && follows.test(nodes[j])) {
                FoundingModel s = copy();
                s.run(j, leader.generation, leader.term, log).wentBack = false;
                boolean commits = !leader.committed
                        && s.count(node -> follows.test(node) && node.disk.log().equals(log)) >= majority();
                if (commits) {
                    s.commit(i);
                }
                boolean starts = log.started() == log.chosen();
                String effect = starts ? ", and " + tip(log.chosen()) + " is served" : ", which commits";
                next.accept(name(j) + " stores " + name(i) + "'s log" + (commits ? effect : ""), s);
            }
        }
        if (!leader.committed) {
            return;
        }
        if (log.started() != 0 && count(follows) >= majority()) {
            FoundingModel s = copy();
            s.serve(log);
            next.accept(name(i) + " serves " + tip(log.started()), s);
        }
        if (log.started() != log.chosen()) {
            boolean recorded = !putsInFlight.contains(log);
            FoundingModel s = copy();
            Log start = log.then(log.chosen(), log.chosen(), recorded && !owesAll());
            s.append(i, start);
            if (has(Flaw.NO_START_ENTRY) && !contains(owed, log.chosen())) {
                s.serve(start);
            }
            next.accept(
                    name(i)
                            + (has(Flaw.NO_START_ENTRY) ? " grants " : " proposes to start ")
                            + tip(log.chosen())
                            + (recorded ? "" : ", without its record"),
                    s);
        }
        // A later choice may replace one that has not started. The replaced block is kept as if it had been served.
        if (blocks < setup.blocks()) {
            FoundingModel s = copy();
            s.append(i, log.then(log.chosen() | 1 << ++s.blocks, log.started(), log.recorded()));
            next.accept(name(i) + " chooses T" + s.blocks, s);
        }
    }

    private void commit(int i) {
        Node leader = edit(i);
        Log log = leader.disk.log();
        leader.committed = true;
        leader.wentBack = false;
        replica = newer(replica, log);
        Generation own = generations.get(leader.generation);
        if (!contains(log.chosen(), own.committed())) {
            violation = "one Raft group has replaced an entry that it had committed";
        }
        set(leader.generation, new Generation(own.number(), own.claimInArchive(), own.seed(), log.chosen()));
        if (log.started() == log.chosen()) {
            serve(log);
        } else if (!isNeedless(log)) {
            putsInFlight = with(putsInFlight, log);
        }
    }

    private void serve(Log log) {
        if (!contains(log.started(), owed)) {
            violation = tip(log.started()) + " is served, and " + tip(owed) + " is lost";
        } else if (owesAll() || log.recorded()) {
            owed = log.started();
        }
    }

    private void answer(int i, int generation, int founder) {
        Node node = stop(i);
        node.role = Role.STOPPED;
        node.generation = generation;
        node.disk = new Disk(generations.get(generation).number(), node.disk.log());
        boolean first = (node.answered >> generation & 1) == 0;
        node.answered |= 1 << generation;
        Node gatherer = edit(founder);
        gatherer.newest = newer(gatherer.newest, node.disk.log());
        gatherer.emptyAnswers += first && node.disk.log().equals(Log.EMPTY) ? 1 : 0;
    }

    /** Drops all that the node has in memory. */
    private Node stop(int i) {
        for (int j = 0; nodes[i].role == Role.FOUNDER && j < nodes.length; j++) {
            edit(j).answered &= ~(1 << nodes[i].generation);
        }
        Node node = edit(i);
        node.role = Role.WAITING;
        node.generation = node.term = node.emptyAnswers = 0;
        node.committed = false;
        node.newest = Log.EMPTY;
        return node;
    }

    private Node run(int i, int generation, int term, Log log) {
        Node node = stop(i);
        node.role = Role.FOLLOWER;
        node.generation = generation;
        node.term = term;
        node.disk =
                new Disk(Math.max(node.disk.claim(), generations.get(generation).number()), log);
        return node;
    }

    private void append(int i, Log log) {
        run(i, nodes[i].generation, nodes[i].term, log).role = Role.LEADER;
    }

    private Log newer(Log held, Log offered) {
        Comparator<Log> order = Comparator.comparingInt(Log::position);
        if (has(Flaw.NEWEST_BY_EPOCH)) {
            order = Comparator.<Log>comparingInt(log -> Integer.bitCount(log.chosen()))
                    .thenComparing(order);
        }
        return order.compare(offered, held) > 0 ? offered : held;
    }

    /** A record that no listing would ever pick counts as landed. */
    private boolean isNeedless(Log put) {
        return !has(Flaw.ONE_KEY_OVERWRITTEN) && newer(archive, put).equals(archive);
    }

    private boolean owesAll() {
        return setup.faults() != Faults.MINORITY_OLD && setup.faults() != Faults.ANY_OLD;
    }

    private boolean anyOld() {
        return setup.faults() == Faults.ANY_OLD || setup.faults() == Faults.ANY_OLD_REPLICA_ANSWERS;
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

    private FoundingModel copy() {
        try {
            FoundingModel copy = (FoundingModel) clone();
            copy.nodes = nodes.clone();
            return copy;
        } catch (CloneNotSupportedException e) {
            throw new AssertionError(e);
        }
    }

    /** Sums make it the same for any order of the nodes, which are alike. */
    @Override
    public long fingerprint() {
        long hash = 0;
        for (int i = 0; i < generations.size(); i++) {
            int id = i;
            Generation g = generations.get(i);
            // Of a generation that nobody can join or run in, only the claim still matters.
            boolean open = has(Flaw.NO_NONCE) || has(Flaw.RESUME_OLD_GROUP) || count(node -> node.isStoppedFor(id)) > 0;
            boolean live = open || count(node -> node.runsIn(id)) > 0;
            hash = StateExplorer.mix(
                    hash,
                    open ? g.seed().bits() : 0,
                    live ? g.committed() : 0,
                    g.number() << 1 | (g.claimInArchive() ? 1 : 0));
        }
        for (Node node : nodes) {
            hash += node.fingerprint();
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

    /** Also looks one founding ahead: any founder that may go on from this state must find every owed tip. */
    @Override
    public Optional<String> violation() {
        if (violation != null) {
            return Optional.of(violation);
        }
        for (int group = 0; group < 1 << nodes.length; group++) {
            Log newest = Log.EMPTY;
            int logs = 0;
            for (int i = 0; i < nodes.length; i++) {
                Log log = (group >> i & 1) != 0 ? nodes[i].disk.log() : Log.EMPTY;
                newest = newer(newest, log);
                logs += log.equals(Log.EMPTY) ? 0 : 1;
            }
            for (Log offer : replicaOffers()) {
                Log heard = newest.withChain(offer);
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

    private static boolean contains(int history, int earlier) {
        return (history & earlier) == earlier;
    }

    private static <T> List<T> with(List<T> list, T item) {
        List<T> longer = new ArrayList<>(list);
        longer.add(item);
        return List.copyOf(longer);
    }

    private static String name(int node) {
        return String.valueOf((char) ('A' + node));
    }

    private String names(int group) {
        return IntStream.range(0, nodes.length)
                .filter(i -> (group >> i & 1) != 0)
                .mapToObj(FoundingModel::name)
                .toList()
                .toString();
    }

    private static String tip(int history) {
        return "T" + (31 - Integer.numberOfLeadingZeros(history));
    }
}
