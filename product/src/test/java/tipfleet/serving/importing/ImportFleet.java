package tipfleet.serving.importing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.GrowingChain;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.chain.Verdict;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.shard.Owners;
import tipfleet.runtime.os.FleetId;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.blockfile.RandomBlocks;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.store.Stores;

/**
 * Replicas with the real plan, fetchers and store, around one ledger and one archive. The test is their threads, clock, network, feed and
 * coordinator. Sizes are counted in <i>units</i>, each a little more than the file of a usual block.
 */
final class ImportFleet implements AutoCloseable {
    static final int SEGMENT_BLOCKS = 8;
    static final long UNIT_BYTES = 64 << 10;
    private static final Duration ROUND = Duration.ofSeconds(1);
    private static final int PATIENT_ROUNDS = 600;

    final FakeObjectStore bucket = new FakeObjectStore();
    final Archive archive;
    final Random random;
    final GrowingChain chain;
    final List<ImportNode> nodes = new ArrayList<>();
    final Map<Hash, Block> blocks = new HashMap<>();
    final List<Settled> log = new ArrayList<>();
    final Set<BlockInfo> served = new LinkedHashSet<>();

    /** The feed has a block until it is served, and sound in the archive. */
    final Set<BlockInfo> atFeed = new LinkedHashSet<>();

    boolean tipMoves = true;
    boolean peersSupply = true;
    boolean feedUploads = true;

    /** Whether the roster shows which replicas lack the tip. Otherwise all count as serving. */
    boolean hasStates;

    private final Path folder;
    private final RandomBlocks names;
    private final Map<Hash, EncodedBlock> files = new HashMap<>();
    private List<List<String>> assigned = List.of();
    private long nanos;
    private long sealedCount;

    ImportFleet(Path folder, long seed, int forkWindow) throws IOException {
        this.folder = Files.createDirectories(folder);
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        names = new RandomBlocks(seed, 10, 100);
        chain = new GrowingChain(forkWindow);
        new Archive(bucket, () -> null).mark(FleetId.parse(HexFormat.of().toHexDigits(seed)), Archives.TIMEOUT);
        archive = Archives.over(bucket);
    }

    /** Starts a replica that has room for so many units beside its small files and the header of a parity object. */
    ImportNode join(int units) throws IOException {
        String id = "replica-" + nodes.size();
        nodes.add(new ImportNode(this, id, folder.resolve(id), units * UNIT_BYTES + 4096));
        nodes.getLast().start();
        return nodes.getLast();
    }

    long nanos() {
        return nanos;
    }

    /** Null before the first block. */
    BlockInfo head() {
        return chain.get().head() == null ? null : chain.get().head().block();
    }

    /** Posts a line of blocks, as far as the coordinator takes them, and returns the last. */
    BlockInfo post(BlockInfo parent, int count, int units, PostTerms terms) {
        if (count == 0) {
            return parent;
        }
        BlockInfo block = make(parent, units);
        if (chain.offer(block, terms) != Verdict.REGISTERED) {
            return parent;
        }
        atFeed.add(block);
        return post(block, count - 1, units, terms);
    }

    /** Posts blocks, each when the last has become the tip. */
    void grow(int count, int units) throws IOException {
        for (int i = 0; i < count; i++) {
            post(head(), 1, units, PostTerms.HEAD);
            until("the tip reaches the head", this::servesHead);
        }
    }

    /** With the archive away, posts usual blocks until the tip stands. Returns how many were served. */
    int fillDisks() throws IOException {
        bucket.setAway(true);
        for (int count = 0; ; count++) {
            post(head(), 1, 1, PostTerms.HEAD);
            if (!within(20, this::servesHead)) {
                return count;
            }
        }
    }

    /** Replaces the head's branch from that many blocks below it. */
    void fork(int depth, int length) {
        List<Registered> branch = chain.get().headBranch();
        post(branch.get(Math.max(0, branch.size() - 1 - depth)).block(), length, 1, PostTerms.HEAD);
    }

    /** Demands that every running replica comes to hold the head, that sealing catches up, and that all answers are right. */
    void assertProgress() throws IOException {
        until(
                "every replica holds the head, and has sealed what it can",
                () -> servesHead() && running().allMatch(ImportNode::isCaughtUp));
        running()
                .forEach(node ->
                        assertThat(refusals(node)).as("refusals of " + node).isZero());
    }

    /** Asks a replica everything at the tip, which it must hold. */
    int refusals(ImportNode node) {
        List<Block> branch = Stream.iterate(
                        blocks.get(chain.get().tip().block().hash()),
                        Objects::nonNull,
                        block -> blocks.get(block.parent()))
                .toList();
        return Stores.refusals(node.store, List.copyOf(branch.reversed()), names, new Random(nanos));
    }

    void until(String goal, BooleanSupplier reached) throws IOException {
        if (!within(PATIENT_ROUNDS, reached)) {
            throw new AssertionError(
                    "stalled before " + goal + ": " + chain.get().tip() + ", head " + head() + ", " + nodes);
        }
    }

    void run(int rounds) throws IOException {
        within(rounds, () -> false);
    }

    /** Writes the block's file, if the feed or a peer has it. */
    boolean supply(BlockInfo block, Path target) throws IOException {
        if (!atFeed.contains(block) && !(peersSupply && running().anyMatch(peer -> peer.offers(block)))) {
            return false;
        }
        files.get(block.hash()).writeTo(target);
        return true;
    }

    /** Peers and the archive's pages give only the entries that are not sealed. */
    List<Settled> unsealedFrom(long sequence) {
        return sequence < sealedCount ? List.of() : List.copyOf(log.subList((int) sequence, log.size()));
    }

    /** Looks behind an outage. */
    boolean isSoundInArchive(BlockInfo block) throws IOException {
        boolean away = bucket.isAway();
        bucket.setAway(false);
        boolean sound = new ArchivedBlocks(archive).isSound(block, Archives.TIMEOUT);
        bucket.setAway(away);
        return sound;
    }

    void assignDuties() {
        Owners owners = Owners.of(running().map(node -> node.id).toList());
        List<String> serving = running()
                .filter(ImportNode::serves)
                .map(node -> node.id)
                .sorted()
                .toList();
        List<String> active = hasStates && !serving.isEmpty() ? serving : owners.replicas();
        if (!hasStates || !assigned.equals(List.of(owners.replicas(), active))) {
            assigned = List.of(owners.replicas(), active);
            running().forEach(node -> node.store.assign(new Duties(node.id, owners, active)));
        }
    }

    boolean mostHaveFiles() {
        long complete = running()
                .map(node -> node.progress.holdings())
                .filter(held -> held != null && held.complete() && !held.released())
                .count();
        return 2 * complete > running().count();
    }

    Stream<ImportNode> running() {
        return nodes.stream().filter(ImportNode::isRunning);
    }

    @Override
    public void close() {
        running().forEach(node -> node.store.close());
    }

    boolean servesHead() {
        return chain.get().tipOrder() == chain.get().headOrder();
    }

    private boolean within(int rounds, BooleanSupplier reached) throws IOException {
        for (int round = 0; round < rounds && !reached.getAsBoolean(); round++) {
            nanos += ROUND.toNanos();
            for (ImportNode node : running().toList()) {
                node.takeTurn();
                sealedCount = Math.max(sealedCount, node.store.inventory().sealedCount());
            }
            if (hasStates) {
                assignDuties();
            }
            moveTip();
            uploadServed();
        }
        return reached.getAsBoolean();
    }

    /** One holder is enough, as when all the others are benched. */
    private void moveTip() {
        for (Registered next : chain.get().successors().reversed()) {
            if (tipMoves && running().anyMatch(node -> node.holds(next))) {
                chain.serve(next.block());
                served.addAll(chain.get().served());
                chain.get().recentSettled().stream()
                        .filter(entry -> entry.sequence() == log.size())
                        .forEachOrdered(log::add);
                return;
            }
        }
    }

    private void uploadServed() throws IOException {
        for (BlockInfo block : List.copyOf(atFeed)) {
            if (feedUploads && !bucket.isAway() && served.contains(block)) {
                Path file = folder.resolve("upload");
                files.get(block.hash()).writeTo(file);
                new ArchivedBlocks(archive).replace(block, file, Archives.TIMEOUT);
                Files.delete(file);
                atFeed.remove(block);
            }
        }
    }

    private BlockInfo make(BlockInfo parent, int units) {
        Block small =
                parent == null ? names.block(0, Stores.ORIGIN, 3) : names.block(parent.height() + 1, parent.hash(), 3);
        Block block = names.padded(small, (int)
                (units * UNIT_BYTES - EncodedBlock.of(small).info().sizeBytes() - 1024 - random.nextInt(2048)));
        blocks.put(block.hash(), block);
        files.put(block.hash(), EncodedBlock.of(block));
        return files.get(block.hash()).info();
    }
}
