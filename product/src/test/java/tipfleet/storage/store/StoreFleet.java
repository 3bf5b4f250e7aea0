package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tipfleet.coordinator.node.ArchiveBinding;
import tipfleet.protocol.Terms;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.GenerationStart;
import tipfleet.protocol.chain.ImportedPast;
import tipfleet.protocol.chain.LogHash;
import tipfleet.protocol.chain.RewindPoint;
import tipfleet.protocol.chain.Rewound;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.replica.FolderProof;
import tipfleet.protocol.roster.Site;
import tipfleet.protocol.shard.Owners;
import tipfleet.protocol.shard.Placement;
import tipfleet.runtime.os.FleetId;
import tipfleet.runtime.os.Folders;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ArchiveLine;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.blockfile.RandomBlocks;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.catalog.LogWitness;
import tipfleet.storage.disk.DiskFullException;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.run.Search;
import tipfleet.storage.search.Findings;
import tipfleet.storage.search.HistoryUnavailableException;
import tipfleet.storage.search.NotCoveredException;
import tipfleet.testing.CrashableDisk;

/**
 * Stores that share one archive and one ledger, with the test in the place of their threads, their clock and the network.
 * Segments are a few blocks, so a short ledger goes through every level of merging.
 */
final class StoreFleet implements AutoCloseable {
    private static final int FORK_WINDOW = 2;

    final FakeObjectStore bucket = new FakeObjectStore();
    final Archive archive;
    final List<Block> chain = new ArrayList<>();
    final List<Block> abandoned = new ArrayList<>();
    final Map<String, BlockStore> stores = new TreeMap<>();

    /** These keep their place in the roster, but do no background work, or answer no peer. */
    final Set<String> stuck = new HashSet<>();

    final Set<String> silent = ConcurrentHashMap.newKeySet();

    /** These answer their peers, but hear nothing more from the coordinator. */
    final Set<String> deaf = new HashSet<>();

    final AtomicLong peerCalls = new AtomicLong();
    final Set<String> skippedTasks = new HashSet<>();
    /** Those that differ from the usual one. */
    final Map<String, Long> budgets = new HashMap<>();

    /** Their syncs cost nothing, and a fleet makes thousands. */
    private final Map<String, CrashableDisk> disks = new ConcurrentHashMap<>();

    private final Map<String, ArchiveLine> lines = new HashMap<>();

    /** Those that are in the middle of a step, while an interruption of it lets the others go on. */
    private final Set<String> midStep = new HashSet<>();

    final FleetId fleet;
    private final Path folder;
    private final long budgetBytes;

    /** That of the stores that start from now on. */
    RunPolicy policy;

    private final Random random;
    final RandomBlocks names;
    final List<Settled> log = new ArrayList<>();
    private final AtomicLong nanos = new AtomicLong();
    private final Map<String, BlockStore> reachable = new ConcurrentHashMap<>();
    private int finalCount;
    private final Queue<Block> reposted = new ArrayDeque<>();

    /** The chain with which the present generation began. While it is null, each store stands alone. */
    private Chain founded;

    /** By the generation that each began. */
    private final Map<Integer, Rewound> rewinds = new HashMap<>();

    /** The last chain that each store's folder has agreed with. */
    final Map<String, Chain> followed = new HashMap<>();

    private int level = FeatureLevel.BASE;
    private boolean isHashed;

    /** Until then the stores take any archive of this fleet, as they do once a restore has claimed it. */
    private volatile boolean isBound;

    private ImportedPast.Import oldImports;

    boolean leased = true;
    boolean paced;
    boolean busy;
    ImportedPast past;

    /** How many entries the chain remembers. */
    int remembered = Integer.MAX_VALUE;

    /** Keys that are not of the fleet's history. No replica waits to skip to a catalog among them. */
    final Set<String> foreignKeys = new HashSet<>();

    /** All that has been published and settled up to some moment. */
    record Ledger(List<Block> chain, List<Settled> log) {}

    private final Set<String> dying = ConcurrentHashMap.newKeySet();
    /** Runs after each replica's turn. */
    Runnable invariants = () -> {};

    StoreFleet(Path folder, long seed, int size, long budgetBytes) throws IOException {
        this(folder, seed, size, budgetBytes, Stores.TINY.policy());
    }

    StoreFleet(Path folder, long seed, int size, long budgetBytes, RunPolicy policy) throws IOException {
        this.folder = folder;
        fleet = new Archive(bucket, () -> null)
                .mark(FleetId.parse(HexFormat.of().toHexDigits(seed)), Archives.TIMEOUT);
        archive = new Archive(bucket, () -> fleet);
        this.policy = policy;
        this.budgetBytes = budgetBytes;
        random = new Random(seed);
        names = new RandomBlocks(seed, 30, 600).withTransfers();
        for (int i = 0; i < size; i++) {
            start("replica-" + i);
        }
    }

    StoreSettings settings() {
        HistoryTiming timing =
                new HistoryTiming(nanos::get, Duration.ofSeconds(10), Duration.ofMinutes(1), paced, () -> busy);
        return new StoreSettings(budgetBytes, 0, 8, false, policy, timing);
    }

    /** Opens a store on whatever its folder holds. */
    void start(String id) throws IOException {
        if (!disks.containsKey(id)) {
            disks.put(id, new CrashableDisk(folder.resolve(id)));
        }
        Archive reached = new Archive(line(id).store(), () -> fleet, () -> isBound ? level : FeatureLevel.BASE);
        BlockStore store = BlockStore.open(data(id), settings().withDisk(budget(id), 0), reached, this::ask, () -> {});
        if (founded == null) {
            store.upkeep().standAlone();
        }
        store.begin(Stores.ORIGIN);
        Stores.recover(store);
        join(id, store);
    }

    /** Leaves a store open for the caller to run, with no lease, no peers that ask it and no more blocks. */
    BlockStore cutOff(String id) {
        line(id).heal();
        reachable.remove(id);
        BlockStore store = stores.remove(id);
        store.upkeep().follow(granted(), () -> false, this::testify);
        assign();
        return store;
    }

    void join(String id, BlockStore store) {
        stores.put(id, store);
        reachable.put(id, store);
        assign();
    }

    void stop(String id) {
        reachable.remove(id);
        stores.remove(id).close();
        assign();
    }

    void wipe(String id) throws IOException {
        stop(id);
        Folders.delete(data(id));
        start(id);
    }

    Path data(String id) {
        return disk(id).root().resolve("data");
    }

    CrashableDisk disk(String id) {
        return disks.get(id);
    }

    ArchiveLine line(String id) {
        return lines.computeIfAbsent(id, _ -> new ArchiveLine(bucket, () -> isDead(id)));
    }

    /** From now on nothing of that replica's reaches its disk or the archive. It starts again at the end of its turn. */
    void kill(String id) {
        disk(id).losePowerAfter(0);
        dying.add(id);
    }

    void found(int generation) {
        founded = (founded == null ? Chain.EMPTY : granted()).inGeneration(generation);
    }

    /** As a coordinator of release 0.5.0 does. */
    void dropLineage() {
        founded = new Chain(founded.version(), null, List.of(), List.of(), null, 0, 0, List.of());
    }

    /** A chain that has entries gets its log hash only when a store has worked it out. */
    void raiseLevel() {
        raiseLevel(FeatureLevel.SUPPORTED);
    }

    void raiseLevel(int to) {
        level = to;
        isHashed |= log.isEmpty();
    }

    /** Rises to level 3 as a leader does. From then on a backup in the archive's place counts as away. */
    void bind() throws IOException {
        oldImports = new ArchiveBinding(archive).bind(granted());
        level = FeatureLevel.THREE;
        isBound = true;
    }

    /** As when the fleet is restored to that chain. */
    void takeLevelOf(Chain earlier) {
        level = earlier.level();
        isHashed = earlier.logHash() != null;
    }

    /** Gives up all blocks above the final one at that place in the chain. Each store hears of it in its next turn. */
    void rewindTo(int place) throws IOException {
        List<Block> givenUp = chain.subList(place + 1, chain.size());
        Settled base = log.stream()
                .filter(entry -> entry.block().hash().equals(chain.get(place).hash()))
                .findFirst()
                .orElseThrow();
        List<Settled> later = log.subList((int) base.sequence() + 1, log.size());
        List<BlockInfo> served = Stream.concat(
                        later.stream().map(Settled::block),
                        givenUp.stream().map(block -> Stores.encoded(block).info()))
                .distinct()
                .filter(each ->
                        reposted.stream().noneMatch(block -> block.hash().equals(each.hash())))
                .toList();
        for (BlockInfo each : served) {
            new ArchivedBlocks(bucket).put(Stores.encoded(block(each.hash())), Archives.TIMEOUT);
        }
        abandoned.addAll(givenUp);
        givenUp.clear();
        later.clear();
        finalCount = chain.size();

        found(Terms.generation(founded.version()) + 1);
        rewinds.put(
                founded.lineage().getLast().generation(),
                new Rewound(
                        base,
                        LogHash.EMPTY.plus(log),
                        log.size() + served.size(),
                        served.getFirst().hash(),
                        null,
                        null));
        served.forEach(block -> log.add(new Settled(log.size(), block, true)));
    }

    private GenerationStart withRewind(GenerationStart start) {
        return new GenerationStart(
                start.parent(),
                start.generation(),
                start.settledCount(),
                start.restore(),
                start.epoch(),
                rewinds.get(start.generation()));
    }

    /** As a replica does, it starts again on what a rewind leaves of its folder, however often the power fails. */
    private void followRewinds(String id) throws IOException {
        Chain own = followed.getOrDefault(id, Chain.EMPTY);
        RewindPoint rewind = rewinds.isEmpty() ? null : FolderProof.rewindOf(own, own.settledCount(), granted());
        while (rewind != null) {
            stop(id);
            try {
                StoreRewind.following(rewind).apply(data(id), archive);
                start(id);
            } catch (IOException e) {
                if (!isDead(id)) {
                    throw e;
                }
                revive(id);
            }
            rewind = FolderProof.rewindOf(own, stores.get(id).settledCount(), granted());
        }
    }

    private void revive(String id) throws IOException {
        disk(id).crash(random);
        dying.remove(id);
        start(id);
    }

    void restoreAs(int generation) {
        founded = granted().restoredBy(generation).inGeneration(generation);
    }

    /** As much of the coordinator's chain as a store's history depends on. */
    Chain granted() {
        return new Chain(
                        founded.version(),
                        null,
                        List.of(),
                        List.of(),
                        null,
                        0,
                        log.size(),
                        log.subList(Math.max(0, log.size() - remembered), log.size()))
                .draft()
                .lineage(founded.lineage().stream().map(this::withRewind).toList())
                .restores(founded.restores())
                .level(level)
                .logHash(isHashed ? LogHash.EMPTY.plus(log) : null)
                .past(past)
                .oldImports(oldImports)
                .build();
    }

    /** What the archive has sealed. Without a rewind, that is of whatever history. */
    Catalog catalog() throws IOException {
        return new ArchivedCatalogs(bucket, rewinds.isEmpty() ? Chain.EMPTY : granted()).read();
    }

    Ledger ledger() {
        return new Ledger(List.copyOf(chain), List.copyOf(log));
    }

    /** Forgets all that came later, as a restore does. */
    void goBackTo(Ledger earlier) {
        reposted.clear();
        chain.subList(earlier.chain().size(), chain.size()).clear();
        log.subList(earlier.log().size(), log.size()).clear();
        finalCount = chain.size() - FORK_WINDOW;
    }

    /** Goes on to that ledger in one step. */
    void advanceTo(Ledger later) {
        chain.addAll(later.chain().subList(chain.size(), later.chain().size()));
        log.addAll(later.log().subList(log.size(), later.log().size()));
        finalCount = chain.size() - FORK_WINDOW;
    }

    /** The same hash with other content. */
    static Block corrected(Block block) {
        return new Block(
                block.height(),
                block.hash(),
                block.parent(),
                block.time(),
                block.transactions().reversed(),
                block.accounts().stream().skip(1).toList(),
                block.ethereum());
    }

    /** Has {@link #grow} publish that block before it makes up any. */
    void repost(Block block) {
        reposted.add(block);
    }

    /** Publishes blocks, some with a rival that is served and abandoned, with a round of work after each. */
    void grow(int blocks) throws IOException {
        for (int i = 0; i < blocks; i++) {
            int size = random.nextInt(4) == 0 ? 40 + random.nextInt(40) : random.nextInt(12);
            if (reposted.isEmpty()) {
                chain.add(chain.isEmpty() ? names.block(5, Stores.ORIGIN, size) : names.child(chain.getLast(), size));
            } else {
                chain.add(reposted.remove());
            }
            if (chain.size() - finalCount > FORK_WINDOW) {
                Block next = chain.get(finalCount++);
                log.add(new Settled(log.size(), Stores.encoded(next).info(), false));
                if (random.nextInt(6) == 0) {
                    abandoned.add(names.block(next.height(), next.parent(), 3));
                    log.add(new Settled(
                            log.size(), Stores.encoded(abandoned.getLast()).info(), true));
                }
            }
            round();
        }
    }

    /** Lets the fleet work until all turns, graces and polls have passed. */
    void rest() throws IOException {
        for (int i = 0; i < 40; i++) {
            round();
        }
    }

    void sleep(Duration time) {
        nanos.addAndGet(time.toNanos());
    }

    /** Five seconds pass, in which each store imports and takes a few steps of each task. Failed steps are retried later. */
    void round() throws IOException {
        for (int turn = 0; turn < 3; turn++) {
            nanos.addAndGet(Duration.ofSeconds(5).toNanos() / 3);
            for (String id : List.copyOf(stores.keySet())) {
                if (!deaf.contains(id) && midStep.add(id)) {
                    takeTurn(id);
                    midStep.remove(id);
                    invariants.run();
                }
            }
        }
    }

    private void takeTurn(String id) throws IOException {
        int heardOf = rewinds.size();
        if (founded != null) {
            followRewinds(id);
            followed.put(id, granted());
            stores.get(id).upkeep().follow(followed.get(id), () -> leased && rewinds.size() == heardOf, this::testify);
        }
        BlockStore store = stores.get(id);
        try {
            importInto(store);
        } catch (IOException e) {
            if (!isDead(id)) {
                throw e;
            }
        }
        if (!stuck.contains(id)) {
            Stores.work(store, skippedTasks);
        }
        if (level >= FeatureLevel.ONE && store.logHash() != null && rewinds.size() == heardOf) {
            assertThat(store.logHash()).as("the log hash of " + id).isEqualTo(LogHash.EMPTY.plus(log.subList(0, (int)
                    store.settledCount())));
            isHashed |= store.settledCount() == log.size();
        }
        assertThat(store.usage().usedBytes()).isLessThanOrEqualTo(budget(id));
        if (isDead(id)) {
            stop(id);
            revive(id);
        }
    }

    /** What peers that have settled the whole log say. */
    LogWitness.Testimony testify(Settled entry) {
        return LogWitness.Testimony.of(
                log.stream().anyMatch(ours -> !ours.abandoned() && ours.block().equals(entry.block())));
    }

    boolean isDead(String id) {
        return dying.contains(id) || disk(id).hasLostPower();
    }

    /** Asks a store everything. A wrong answer fails the test; a refusal is counted. */
    int refusals(String id) {
        return Stores.count(checks(id, true), HistoryUnavailableException.class);
    }

    /** Counts may be refused until their run has been cut again, but are never wrong. */
    int refusedTotals(String id) {
        try (Snapshot snapshot = stores.get(id).pin(chain.getLast().hash())) {
            return Stores.count(
                    new ListLedger(chain)
                            .checksOfTotals(snapshot, names.addresses, level).stream()
                                    .map(Stores::waiting)
                                    .toList(),
                    HistoryUnavailableException.class,
                    NotIndexedException.class);
        }
    }

    /** How many of all questions the store cannot answer from its own disk. */
    int uncovered(String id) {
        return Stores.count(checks(id, false), NotCoveredException.class);
    }

    boolean holdsTip(String id) {
        return Stores.holds(stores.get(id), chain.getLast().hash());
    }

    @Override
    public void close() {
        stores.values().forEach(BlockStore::close);
    }

    private List<Runnable> checks(String id, boolean mayWait) {
        Snapshot snapshot = stores.get(id).pin(chain.getLast().hash());
        assertThat(snapshot).as(id + " holds the tip").isNotNull();
        List<Block> known = Stream.concat(chain.stream(), abandoned.stream()).toList();
        List<Runnable> checks = new ListLedger(chain).checks(snapshot, names, known, random);
        return Stream.concat(
                        checks.stream().map(check -> mayWait ? Stores.waiting(check) : check),
                        Stream.<Runnable>of(snapshot::close))
                .toList();
    }

    /** What the importer does. A full store takes no more, and one that is far behind waits to skip ahead. */
    private void importInto(BlockStore store) throws IOException {
        long sealed = stores.values().stream()
                .filter(_ -> rewinds.isEmpty())
                .mapToLong(other -> other.inventory().sealedCount())
                .max()
                .orElse(0);
        boolean farBehind = store.settledCount() < Math.max(sealed, sealedInArchive());
        store.upkeep().allowSkip(farBehind ? log.size() : 0);
        try {
            for (BlockInfo damaged : store.inventory().damaged()) {
                Stores.add(store, block(damaged.hash()));
            }
            while (!farBehind && store.settledCount() < log.size()) {
                Settled entry = log.get((int) store.settledCount());
                if (rewinds.isEmpty() || !granted().wasGivenUp(entry.sequence())) {
                    add(store, block(entry.block().hash()));
                }
                store.settle(entry);
            }
            for (Block block : farBehind ? List.<Block>of() : chain.subList(finalCount, chain.size())) {
                add(store, block);
            }
            for (BlockInfo stale : store.inventory().unsettled()) {
                if (stale.height() <= store.usage().sealedHeight()
                        || (!rewinds.isEmpty() && !chain.contains(block(stale.hash())))) {
                    store.discard(stale.hash());
                }
            }
        } catch (DiskFullException | ArchiveAwayException e) {
            // It is tried again in the next round.
        }
    }

    private long sealedInArchive() throws IOException {
        if (!rewinds.isEmpty()) {
            return bucket.isAway() ? 0 : catalog().settledCount();
        }
        return bucket.keys().stream()
                .filter(key -> key.startsWith("catalogs/") && !foreignKeys.contains(key))
                .mapToLong(key -> ~HexFormat.fromHexDigitsToLong(key.replace("/", ""), 9, 25))
                .max()
                .orElse(0);
    }

    private static void add(BlockStore store, Block block) throws IOException {
        if (!store.isUnsettled(block.hash())) {
            Stores.add(store, block);
        }
    }

    private Block block(Hash hash) {
        return Stream.concat(chain.stream(), abandoned.stream())
                .filter(block -> block.hash().equals(hash))
                .findFirst()
                .orElseThrow();
    }

    Owners owners() {
        return Placement.owners(stores.keySet().stream()
                .collect(Collectors.toMap(id -> id, id -> new Site(null, budget(id)))));
    }

    private long budget(String id) {
        return budgets.getOrDefault(id, budgetBytes);
    }

    private void assign() {
        Owners owners = owners();
        stores.forEach((id, store) -> store.assign(new Duties(id, owners, owners.replicas())));
    }

    private CompletableFuture<Findings> ask(List<String> owners, Search search) {
        Findings found = Findings.none(search);
        for (String owner : owners) {
            BlockStore peer = reachable.get(owner);
            if (peer != null && !silent.contains(owner) && !found.complete(search)) {
                peerCalls.incrementAndGet();
                found = found.followedBy(peer.search(found.rest(search)));
            }
        }
        return CompletableFuture.completedFuture(found);
    }
}
