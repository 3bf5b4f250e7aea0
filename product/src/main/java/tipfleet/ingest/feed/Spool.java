package tipfleet.ingest.feed;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.LogPage;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.DurableFiles;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.blockfile.EncodedBlock;

/**
 * The feed's block files, named {@code HASH-DIGEST.block}. The folder's listing is its only state. Safe for any thread.
 *
 * <p>A file stays while its block is unsettled. After that it goes only when the archive has it, or with proof that it
 * was never served: it was refused, it was seen to leave the chain without settling, or the chain rules it out. So a chain that is old, or a
 * restart, can cost a needless upload but never a block.
 *
 * <p>Heartbeats need this object's lock, so it is never held for the disk, which may hang.
 */
final class Spool {
    /** A registration whose answer was lost, in an election or with the last process, may still commit. */
    static final Duration DOUBT = Duration.ofSeconds(20);

    private static final Logger LOG = LoggerFactory.getLogger(Spool.class);
    private static final Pattern NAME = Pattern.compile("(?:(0x[0-9a-f]{64})-)?(0x[0-9a-f]{64})\\.block");
    private static final long UNSEEN = -1;

    /** One read may fail for want of a file descriptor. A file that fails this often in a row is as good as lost. */
    private static final int MAX_FAILED_CHECKS = 3;

    /** Hears of each file, in order, as soon as it can be read and before it is synced. It is renamed afterwards. */
    interface Written {
        void accept(EncodedBlock block, Path draft) throws IOException;
    }

    /** What is to be done with a file that the archive may lack. */
    enum Duty {
        UPLOAD,
        /** It was posted again after it was served, so the archive's copy may be damaged. */
        MEND,
        /** No chain has named it. Unless the fleet served other content under its hash, it is kept as if it was served. */
        IDENTIFY
    }

    record Due(BlockInfo block, Duty duty) {}

    /** @param unconfirmed the digests of those that no chain has named yet, and that a refusal would delete */
    record Unserved(List<Hash> all, List<Hash> unconfirmed) {}

    private static final class Entry {
        int publishers;
        boolean durable;
        long durableSinceNanos;
        boolean mayBeRegistered;
        boolean confirmed;
        long inDoubtUntilNanos;
        /** The length of the settled log when the block was last seen unsettled. */
        long seenAt = UNSEEN;

        boolean served;
        boolean archived;
        boolean postedAgain;
        int failedChecks;
    }

    private final Path directory;
    private final LongSupplier clock;
    private final DiskCalls disk;
    private final Predicate<Path> deleter;
    private final Map<BlockInfo, Entry> entries = new LinkedHashMap<>();

    /** The blocks whose files are yet to be deleted. A block leaves it before a new file takes that name. */
    private final Set<BlockInfo> doomed = ConcurrentHashMap.newKeySet();

    /** Held while files are deleted or found to be gone, so that none is stored meanwhile. Take it before this object's lock. */
    private final Object names = new Object();

    /** Release 0.4.0 named files by digest alone. They can be read only once a chain gives their blocks' hashes. */
    private final Map<Hash, Path> unnamed = new HashMap<>();

    Spool(Path directory, LongSupplier clock) throws IOException {
        this(directory, clock, Spool::delete);
    }

    /** @param deleter returns whether the file is gone */
    Spool(Path directory, LongSupplier clock, Predicate<Path> deleter) throws IOException {
        this.deleter = deleter;
        this.directory = DurableFiles.createDirectories(directory);
        this.clock = clock;
        disk = new DiskCalls(clock);
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                Matcher name = NAME.matcher(file.getFileName().toString());
                if (name.matches() && name.group(1) == null) {
                    unnamed.put(Hash.parse(name.group(2)), file);
                } else if (name.matches()) {
                    adopt(file, Hash.parse(name.group(1)), Hash.parse(name.group(2)));
                } else if (file.toString().endsWith(".tmp")) {
                    Files.delete(file);
                }
            }
        }
    }

    Path path(BlockInfo block) {
        return directory.resolve(block.hash() + "-" + block.digest() + ".block");
    }

    synchronized boolean has(BlockInfo block) {
        Entry entry = entries.get(block);
        return entry != null && entry.durable;
    }

    /** Null if it lacks the block's file. */
    synchronized @Nullable Long storedForMicros(BlockInfo block) {
        Entry entry = entries.get(block);
        return entry == null || !entry.durable ? null : (clock.getAsLong() - entry.durableSinceNanos) / 1000;
    }

    /** The stored block with that hash. Of two, at most one has been registered: the other was refused, or got a 503. */
    synchronized Optional<BlockInfo> find(Hash hash) {
        return entries.entrySet().stream()
                .filter(named -> named.getKey().hash().equals(hash) && named.getValue().durable)
                .max(Comparator.comparing(named -> named.getValue().served || named.getValue().seenAt != UNSEEN))
                .map(Map.Entry::getKey);
    }

    /** The digests of the files that the tip may still be waiting for. */
    synchronized List<Hash> unserved() {
        return entries.entrySet().stream()
                .filter(named -> named.getValue().durable && !named.getValue().served)
                .map(named -> named.getKey().digest())
                .toList();
    }

    synchronized Unserved unservedFiles() {
        return new Unserved(
                unserved(),
                entries.entrySet().stream()
                        .filter(named -> !named.getValue().confirmed && !named.getValue().served)
                        .map(named -> named.getKey().digest())
                        .toList());
    }

    synchronized List<BlockInfo> blocks() {
        return List.copyOf(entries.keySet());
    }

    /** For a spool that is never {@linkplain #sweep swept}. A block that is being posted stays. */
    void remove(BlockInfo block) {
        synchronized (this) {
            Entry entry = entries.get(block);
            if (entry != null && entry.publishers == 0) {
                entries.remove(block);
                doomed.add(block);
            }
        }
        deleteDoomed();
    }

    /**
     * Keeps the block's file, if there is or comes to be one, at least until {@link #release}.
     *
     * @param served whether the block is known to have been served
     */
    synchronized void retain(BlockInfo block, boolean served) {
        Entry entry = entry(block);
        entry.publishers++;
        entry.seenAt = UNSEEN;
        entry.served |= served;
        entry.postedAgain |= served;
        entry.archived = false;
    }

    /** Stores the files of retained blocks durably, over any earlier copies. One sync of the folder covers them all. */
    void put(List<EncodedBlock> blocks, Written written) throws IOException, InterruptedException {
        Map<EncodedBlock, Path> drafts = new HashMap<>();
        try {
            for (EncodedBlock block : blocks) {
                Path draft = draft();
                drafts.put(block, draft);
                disk.run(() -> block.writeTo(draft));
                written.accept(block, draft);
            }
            Parallel.mapAll(
                    List.copyOf(drafts.entrySet()),
                    draft -> disk.call(() -> {
                        DurableFiles.sync(draft.getValue());
                        spare(draft.getKey().info());
                        return Files.move(
                                draft.getValue(), path(draft.getKey().info()), StandardCopyOption.ATOMIC_MOVE);
                    }));
        } catch (IOException | InterruptedException e) {
            disk.cleanUp(() -> drafts.values().forEach(Spool::delete));
            throw e;
        }
        disk.run(() -> DurableFiles.sync(directory));
        synchronized (this) {
            blocks.forEach(block -> stored(block.info()));
        }
    }

    /** A new empty file, which the next start deletes. */
    Path draft() throws IOException {
        return disk.call(() -> Files.createTempFile(directory, "draft", ".tmp"));
    }

    /** Durably takes a verified draft as the file of a registered block. */
    void restore(BlockInfo block, Path draft) throws IOException {
        retain(block, false);
        try {
            DurableFiles.sync(draft);
            spare(block);
            DurableFiles.move(draft, path(block));
            synchronized (this) {
                stored(block);
            }
        } finally {
            release(block, true);
        }
    }

    /** Whether it has the block's file, and has not handed it to the archive as a served block. */
    synchronized boolean owesArchive(BlockInfo block) {
        Entry entry = entries.get(block);
        return entry != null && entry.durable && !entry.archived;
    }

    /** @param mayBeRegistered false only if the coordinator has refused the block, or never heard of it */
    void release(BlockInfo block, boolean mayBeRegistered) {
        synchronized (this) {
            Entry entry = entry(block);
            entry.publishers--;
            if (mayBeRegistered) {
                doubt(entry);
            }
            if (entry.publishers > 0 || entry.mayBeRegistered || entry.served) {
                return;
            }
            entries.remove(block);
            doomed.add(block);
        }
        disk.cleanUp(this::deleteDoomed);
    }

    /**
     * Deletes the files that nobody needs, and returns the blocks that the archive should have and may lack. One thread
     * calls it, with chains in their order: to an older chain, a new block would seem to have left unserved.
     */
    List<Due> sweep(Chain chain) {
        Set<BlockInfo> unsettled = Set.copyOf(chain.unsettled());
        Set<BlockInfo> served = chain.served();
        synchronized (names) {
            nameOldFiles(Stream.concat(unsettled.stream(), served.stream()));
            unsettled.stream()
                    .filter(block ->
                            !served.contains(block) && isIdleAndUnserved(block) && Files.notExists(path(block)))
                    .forEach(this::lost);
        }
        List<Due> due = sortOut(chain, unsettled, served);
        deleteDoomed();
        return due;
    }

    private synchronized List<Due> sortOut(Chain chain, Set<BlockInfo> unsettled, Set<BlockInfo> served) {
        long rememberedFrom = LogPage.firstRemembered(chain);
        List<Due> due = new ArrayList<>();
        entries.entrySet().removeIf(named -> {
            BlockInfo block = named.getKey();
            Entry entry = named.getValue();
            entry.served |= served.contains(block);
            if (unsettled.contains(block)) {
                entry.seenAt = chain.settledCount();
                entry.confirmed = true;
                entry.mayBeRegistered = true;
            }
            boolean inDoubt =
                    entry.mayBeRegistered && entry.seenAt == UNSEEN && clock.getAsLong() - entry.inDoubtUntilNanos < 0;
            boolean needed = unsettled.contains(block) || entry.publishers > 0 || inDoubt;
            boolean neverServed = !entry.served
                    && !needed
                    && (!entry.mayBeRegistered || entry.seenAt >= rememberedFrom || isRuledOut(block, chain));
            if (!needed && (neverServed || entry.archived || !entry.durable)) {
                doomed.add(block);
                return true;
            } else if (entry.durable && !entry.archived && (entry.served || !needed)) {
                due.add(new Due(block, !entry.served ? Duty.IDENTIFY : entry.postedAgain ? Duty.MEND : Duty.UPLOAD));
            }
            return false;
        });
        return due;
    }

    /** An upload that began before the block was posted again has not looked at the archive's copy. */
    synchronized void done(Due due) {
        Entry entry = entries.get(due.block());
        if (entry != null && (due.duty() != Duty.UPLOAD || !entry.postedAgain)) {
            entry.archived = true;
            entry.postedAgain = false;
        }
    }

    /** Drops a file that is gone, unreadable or no longer matches its name, so that publishers learn that it is missing. */
    void check(BlockInfo block) {
        try {
            BlockFile.verify(path(block), block);
            countFailures(block, false);
        } catch (IOException e) {
            if (e instanceof DamagedFileException
                    || Files.notExists(path(block))
                    || countFailures(block, true) >= MAX_FAILED_CHECKS) {
                LOG.warn("{} is damaged; publishing its block again restores it", path(block));
                drop(block);
                deleteDoomed();
            } else {
                LOG.warn("cannot check {}: {}", path(block), e.toString());
            }
        }
    }

    synchronized int size() {
        return entries.size();
    }

    /** Whether the chain has dropped a block that it does not hold, or gives its hash to other content. */
    private static boolean isRuledOut(BlockInfo block, Chain chain) {
        return chain.known(block.hash()) != null || chain.findDropped(block.hash()) != null;
    }

    /** Only an unserved block's count, since its publisher still has it. */
    private synchronized int countFailures(BlockInfo block, boolean failed) {
        Entry entry = entries.get(block);
        if (entry == null) {
            return 0;
        }
        entry.failedChecks = failed && !entry.served ? entry.failedChecks + 1 : 0;
        return entry.failedChecks;
    }

    private synchronized void drop(BlockInfo block) {
        Entry entry = entries.get(block);
        if (entry != null && entry.publishers == 0) {
            entry.durable = false;
            entry.failedChecks = 0;
            doomed.add(block);
        }
    }

    private synchronized boolean isIdleAndUnserved(BlockInfo block) {
        Entry entry = entries.get(block);
        return entry != null && entry.durable && !entry.served && entry.publishers == 0;
    }

    private synchronized void lost(BlockInfo block) {
        Entry entry = entries.get(block);
        if (entry != null) {
            entry.durable = false;
        }
    }

    private void deleteDoomed() {
        synchronized (names) {
            doomed.removeIf(block -> deleter.test(path(block)));
        }
    }

    /** For a retained block, which nothing can doom again. It waits for a deletion that is under way. */
    private void spare(BlockInfo block) {
        synchronized (names) {
            doomed.remove(block);
        }
    }

    private void adopt(Path file, Hash hash, Hash digest) throws IOException {
        try {
            found(BlockFile.describe(file, hash, digest));
        } catch (DamagedFileException e) {
            LOG.warn("{} is damaged; publishing its block again restores it", file);
            Files.delete(file);
        }
    }

    /** Those that the first chain does not know had settled, and 0.4.0 left settled blocks to the replicas. */
    private void nameOldFiles(Stream<BlockInfo> known) {
        known.filter(block -> unnamed.containsKey(block.digest())).forEach(block -> {
            try {
                DurableFiles.move(Objects.requireNonNull(unnamed.remove(block.digest())), path(block));
                doomed.remove(block);
                found(block);
            } catch (IOException e) {
                LOG.warn("cannot rename the file of block {}: {}", block, e.toString());
            }
        });
        unnamed.values().removeIf(Spool::delete);
    }

    private synchronized void found(BlockInfo block) {
        Entry entry = stored(block);
        // The last process may have taken it to mend the archive.
        entry.postedAgain = true;
        doubt(entry);
    }

    private Entry stored(BlockInfo block) {
        Entry entry = entry(block);
        entry.durableSinceNanos = entry.durable ? entry.durableSinceNanos : clock.getAsLong();
        entry.durable = true;
        return entry;
    }

    private Entry entry(BlockInfo block) {
        return entries.computeIfAbsent(block, _ -> new Entry());
    }

    private void doubt(Entry entry) {
        entry.mayBeRegistered = true;
        entry.inDoubtUntilNanos = clock.getAsLong() + DOUBT.toNanos();
    }

    private static boolean delete(Path file) {
        try {
            Files.deleteIfExists(file);
            return true;
        } catch (IOException e) {
            LOG.warn("cannot delete {}: {}", file, e.toString());
            return false;
        }
    }
}
