package tipfleet.backup;

import static tipfleet.backup.ObjectCopier.TIMEOUT;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.ImportedPast;
import tipfleet.protocol.chain.LogPage;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.Parallel;
import tipfleet.runtime.os.Resources;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.ArchiveRefusedException;
import tipfleet.storage.archive.Heartbeat;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.ReadBack;
import tipfleet.storage.archive.RecoveryKeys;
import tipfleet.storage.blockfile.ChunkDigests;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.catalog.ArchivedLog;
import tipfleet.storage.catalog.LogGapException;
import tipfleet.storage.catalog.LogPages;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parity.ArchivedParity;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.parts.LocalPart;
import tipfleet.storage.repair.MissingReport;
import tipfleet.storage.repair.RunSweep;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.SettledRecord;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/**
 * The part of a backup that copies one chain's history: its blocks and their parity, its settled log, and the runs of one catalog. Nothing that it writes
 * changes what the copy restores to, until {@link #commit}. One thread uses it, once.
 */
public final class HistoryCopy {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryCopy.class);
    private static final Duration LOOK_INTERVAL = Duration.ofMillis(250);
    private static final int PAGES_AT_ONCE = 16;

    /** In a versioned bucket, a listing of all runs passes the delete markers of all that were pruned before. */
    private static final Duration SWEEP_TIMEOUT = Duration.ofHours(1);

    /** More blocks than this are listed a folder at a time, since a listing is held in memory. */
    private static final int BLOCKS_IN_ONE_LISTING = 100_000;

    private final ObjectStore source;
    private final ObjectStore copy;
    private final ObjectCopier copier;
    private final LogPages pages;
    private final Chain chain;
    private final Catalog catalog;

    /** The last entry of each catalog that has added to it. */
    private final Set<Settled> tops = new LinkedHashSet<>();

    private final List<SortedRun> wholeRuns = new ArrayList<>();
    private final List<SortedRun> postponedRuns = new ArrayList<>();
    private final Set<String> sealedSpares = new LinkedHashSet<>();
    private final List<String> outdatedPages = new ArrayList<>();
    private long[] heldBlocks = {};
    private long losses;

    /** The catalogs are the source's and then the copy's, best first. The chain has at least as many entries as each. */
    public HistoryCopy(
            ObjectStore source, ObjectStore copy, Chain chain, List<Catalog> catalogs, Recheck recheck, Path scratch)
            throws IOException {
        this.source = source;
        this.copy = copy;
        this.chain = chain;
        catalog = Catalog.EMPTY.joinEach(catalogs, each -> each, each -> {
            tops.add(Objects.requireNonNull(each.top()));
            return true;
        });
        copier = new ObjectCopier(source, copy, recheck, scratch);
        pages = new LogPages(copy, chain);
    }

    /** Copies objects that are small and need no check, under that prefix. Returns how many cannot be read. Each is logged. */
    public int copyAll(String prefix) throws IOException {
        List<String> unreadable = copier.mirrorUnchecked(prefix);
        for (String key : unreadable) {
            lose(key, key);
        }
        return unreadable.size();
    }

    /**
     * Copies what is new. It throws if the copy would lack something without which a fleet cannot serve the chain's tip.
     *
     * @param pagedCount how many entries of the log an earlier backup has dealt with
     * @param patience how long to wait for the next of the newest blocks, which a feed may still be uploading
     * @return how many other objects both sides lack. Each is logged
     */
    public long copy(long pagedCount, Duration patience) throws IOException {
        ImportedPast past = chain.past();
        if (past != null && (catalog.top() == null || catalog.lowestHeight() > past.firstHeight())) {
            throw new IOException("no readable catalog has the imported past from block " + past.firstHeight()
                    + ", so the copy still restores to what it did before");
        }
        heldBlocks = copyBlocks();
        copier.mirror(ArchiveKeys.PARITY, ArchivedParity::verify);
        copier.mirrorUnchecked(ArchiveKeys.MEMBERS)
                .forEach(
                        key -> LOG.warn("leaving out {}, which cannot be read. Its blocks have all that it held", key));
        List<Catalog> copies = new ArchivedCatalogs(copy).readEachSound(Long.MAX_VALUE);
        for (SizedRun each : catalog.allRuns()) {
            if (each.run().truncation() != null && hasLonger(copies, each.run())) {
                postponedRuns.add(each.run());
            } else if (each.run().kind().isKnown()) {
                copyRun(each.run());
            } else {
                // A later release's index may have files of another format.
                for (String folder : ArchivedRuns.folders(each.run())) {
                    losses += copyAll(folder);
                }
            }
        }
        copyUnsealedBlocks(patience);
        requireOneHistory();
        copyLog(LogPage.start(Math.min(pagedCount, catalog.settledCount())));
        return losses;
    }

    /**
     * Checks and mends the runs that a rewind has truncated since the copy got them. A part that was cut again has the old name and
     * lacks the abandoned heights, so call it only once the copy no longer restores to before that rewind.
     *
     * @return how many of their objects both sides lack
     */
    public long copyTruncatedRuns() throws IOException {
        long before = losses;
        for (SortedRun run : postponedRuns) {
            copyRun(run);
        }
        return losses - before;
    }

    private static boolean hasLonger(List<Catalog> catalogs, SortedRun run) {
        return run.kind().isKnown()
                && catalogs.stream()
                        .flatMap(each -> each.runs(run.kind()).stream())
                        .anyMatch(each -> each.run().last() > run.last()
                                && each.run().name().equals(run.name()));
    }

    /** Whether a run that could not be copied is one that the source's fleet has merged since, and so may have deleted. */
    public boolean lacksReplacedRun() throws IOException {
        List<SizedRun> present = new ArchivedCatalogs(source, chain).read().allRuns();
        Set<SortedRun> whole = Set.copyOf(wholeRuns);
        return catalog.allRuns().stream().anyMatch(each -> !whole.contains(each.run()) && !present.contains(each));
    }

    /** Makes the catalog the copy's. Call it just before the record is written. */
    public void commit() throws IOException {
        if (catalog.top() != null) {
            new ArchivedCatalogs(copy, chain).putTwice(catalog);
        }
    }

    /** Deletes what only an earlier backup needed. Call it after the record is written. */
    public void prune() throws IOException {
        new ArchivedCatalogs(copy, chain).deleteAllBut(catalog);
        for (String page : outdatedPages) {
            copy.delete(page, TIMEOUT);
        }
        for (String spare : sealedSpares) {
            // The source keeps a spare for as long as it has no parity for that block.
            if (source.stat(spare, TIMEOUT).isEmpty()) {
                copy.delete(spare, TIMEOUT);
            }
        }
        for (String mark : copier.onlyInCopy(ArchiveKeys.STAGED)) {
            // An import has published that block since.
            if (source.stat(mark.replace(ArchiveKeys.STAGED, ArchiveKeys.BLOCKS), TIMEOUT)
                    .isPresent()) {
                copy.delete(mark, TIMEOUT);
            }
        }
        if (copy.stat(ArchiveKeys.HOLD, TIMEOUT).isPresent()) {
            LOG.info("the copy keeps its replaced runs for now, since it is being backed up itself");
            return;
        }
        for (RunSweep sweep = new RunSweep(copy, SWEEP_TIMEOUT); !sweep.hasEnded(); ) {
            for (SortedRun run : sweep.next()) {
                if (wholeRuns.stream().anyMatch(whole -> whole.isWiderThan(run))) {
                    ArchivedRuns.delete(copy, run, SWEEP_TIMEOUT);
                }
            }
        }
    }

    /**
     * A restore by release 0.5.0 leaves no stamp to go by, and in the copy the catalog gets the chain's. Each catalog is checked, since
     * a join keeps the runs of a shorter one under the last entry of the longer.
     */
    private void requireOneHistory() throws IOException {
        ArchivedLog log = new ArchivedLog(source, chain);
        for (Settled top : tops) {
            if (!log.goesOnFrom(top)) {
                throw new IOException(
                        "the catalog that ends with block " + top.block()
                                + " may be of another history than the archive's record, so the copy still restores to what it did before."
                                + " Let the replicas mend the archive first, or if that catalog is the copy's, copy to an empty place");
            }
        }
    }

    /** All of them, since the archive also keeps tips that a recovery has taken out of the log. Returns sorted fingerprints. */
    private long[] copyBlocks() throws IOException {
        List<String> folders = chain.settledCount() <= BLOCKS_IN_ONE_LISTING
                ? List.of("")
                : IntStream.range(0, 1 << Byte.SIZE)
                        .mapToObj(last -> HexFormat.of().toHexDigits((byte) last) + "/")
                        .toList();
        LongStream.Builder held = LongStream.builder();
        for (String folder : folders) {
            copier.mirror(ArchiveKeys.BLOCKS + folder, HistoryCopy::requireDigest)
                    .forEach((key, size) -> held.add(fingerprint(key, size)));
        }
        return held.build().sorted().toArray();
    }

    private void copyRun(SortedRun run) throws IOException {
        Map<String, Part> parts = run.parts().collect(Collectors.toMap(ArchivedRuns::key, part -> part));
        ObjectCopier.Check check = (key, file) -> {
            Part part = parts.get(ArchiveKeys.original(key));
            if (part == null) {
                throw new DamagedFileException(key + " is no part of its run");
            }
            new LocalPart(part, file, 0).verify(catalog.shards());
        };
        Set<String> held = new HashSet<>();
        for (String folder : ArchivedRuns.folders(run)) {
            held.addAll(copier.mirror(folder, check).keySet());
        }
        List<Part> lacking = new ArrayList<>();
        for (Part part : run.parts().toList()) {
            String key = ArchivedRuns.key(part);
            if (run.kind().equals(Indexes.BLOCKS) ? !accountForBlocks(part, check) : !held.contains(key)) {
                lacking.add(part);
                lose(key, key);
            } else if (!part.canRebuild() && !held.contains(ArchivedRuns.spareKey(part))) {
                copier.transferAs(ArchivedRuns.spareKey(part), key, check);
            }
        }
        if (lacking.isEmpty()) {
            wholeRuns.add(run);
            return;
        }
        tellTheFleet(lacking);
        if (run.kind().equals(Indexes.BLOCKS) && isNewToARestorableCopy(run)) {
            // The new catalog would hide the sound runs that the copy has of those headers.
            throw new IOException("the archive's " + run
                    + " is damaged, so the copy keeps its runs, and still restores to what it did before");
        }
    }

    /** The scrub may take 30 days to reach those parts, and every backup would fail until then. */
    private void tellTheFleet(List<Part> lacking) {
        try {
            if (chain.level() >= FeatureLevel.TWO) {
                MissingReport.read(source).withDamaged(lacking).write(source);
            }
        } catch (IOException e) {
            LOG.warn("cannot ask the fleet to mend {}: {}", lacking.getFirst(), e.getMessage());
        }
    }

    private boolean isNewToARestorableCopy(SortedRun run) throws IOException {
        List<SizedRun> had = new ArchivedCatalogs(copy, chain).readSound().runs();
        return !RecoveryKeys.RECORDS.newest(copy, 1, TIMEOUT).isEmpty()
                && had.stream().noneMatch(each -> each.run().equals(run));
    }

    /** Looks for each block that the part names. It is read in any case, so it is also mended. Returns false if it cannot be. */
    private boolean accountForBlocks(Part part, ObjectCopier.Check check) throws IOException {
        Set<BlockInfo> absent = new LinkedHashSet<>();
        ObjectCopier.Check reading = (key, file) -> {
            check.require(key, file);
            try (Resources open = new Resources()) {
                Objects.requireNonNull(new LocalPart(part, file, 0).openForScan(catalog.shards(), open))
                        .forEachValue(value -> {
                            Settled entry = SettledRecord.decode(value.array());
                            if (entry != null && !isHeld(entry.block())) {
                                absent.add(entry.block());
                            } else if (entry != null && hasSpare(entry.block())) {
                                sealedSpares.add(spareKey(entry.block()));
                            }
                        });
            }
        };
        String key = ArchivedRuns.key(part);
        boolean sound = copier.inspectCopy(key, reading).isPresent()
                || copier.transfer(key, reading).isPresent()
                || copier.transferAs(key, ArchivedRuns.spareKey(part), reading);
        for (BlockInfo block : absent) {
            if (!copier.rebuild(block)) {
                lose("block " + block, key(block));
            }
        }
        return sound;
    }

    /** A replica must import the final blocks above the catalog, and the tip's branch, before it can serve. They have no parity yet, so each gets a spare. */
    private void copyUnsealedBlocks(Duration patience) throws IOException {
        Set<BlockInfo> needed = new LinkedHashSet<>();
        Set<BlockInfo> served = new LinkedHashSet<>();
        new ArchivedLog(source, chain).forEach(catalog.settledCount(), chain.settledCount(), entry -> {
            served.add(entry.block());
            needed.addAll(entry.abandoned() ? List.of() : List.of(entry.block()));
        });
        chain.blocks().stream().filter(Registered::served).forEach(entry -> served.add(entry.block()));
        Set<BlockInfo> absent = new LinkedHashSet<>(served);
        absent.removeIf(this::isHeld);
        chain.tipBranch().stream().map(Registered::block).forEach(needed::add);

        awaitUploads(absent, patience);
        needed.retainAll(absent);
        if (!needed.isEmpty()) {
            throw new IOException(
                    "the archive has no sound file of %d blocks that its tip needs, such as %s, so the copy still restores to what it did before"
                            .formatted(needed.size(), needed.iterator().next()));
        }
        for (BlockInfo block : absent) {
            lose("block " + block, key(block));
        }
        Parallel.forEach(
                served.stream().filter(block -> !hasSpare(block)).toList(),
                ObjectCopier.TRANSFERS_AT_ONCE,
                block -> copier.transferAs(spareKey(block), key(block), HistoryCopy::requireDigest));
    }

    /** Takes each block out of the set as it is copied. */
    private void awaitUploads(Set<BlockInfo> absent, Duration patience) throws IOException {
        for (long progressNanos = System.nanoTime(); !absent.isEmpty(); ) {
            boolean lastLook = System.nanoTime() - progressNanos > patience.toNanos();
            int before = absent.size();
            for (BlockInfo block : List.copyOf(absent)) {
                if (copier.transfer(key(block), HistoryCopy::requireDigest).isPresent()
                        || ((lastLook || hasSpare(block)) && copier.rebuild(block))) {
                    absent.remove(block);
                }
            }
            if (absent.size() < before) {
                progressNanos = System.nanoTime();
            } else if (lastLook) {
                return;
            } else {
                Heartbeat.rest(LOOK_INTERVAL);
            }
        }
    }

    /** The copy's runs have the sealed entries too, so the source's failure to give those costs only their second copy. */
    private void copyLog(long first) throws IOException {
        ArchivedLog log = new ArchivedLog(source, chain);
        try {
            copyPages(log, first, catalog.settledCount());
            copyPages(log, LogPage.start(catalog.settledCount()), chain.settledCount());
        } catch (LogGapException | ArchivedRuns.MissingPartException | DamagedFileException e) {
            LOG.warn("copying only the newest pages of the settled log: {}", e.getMessage());
            copyPages(log, catalog.settledCount(), chain.settledCount());
        }
        if (catalog.settledCount() < LogPage.firstRemembered(chain)) {
            // No run and no replica could give these again.
            List<Settled> unsealed = new ArrayList<>();
            log.forEach(catalog.settledCount(), chain.settledCount(), unsealed::add);
            outdatedPages.addAll(pages.addToCopy(unsealed, ArchiveKeys.SPARE));
        }
    }

    private void copyPages(ArchivedLog log, long first, long end) throws IOException {
        List<Settled> batch = new ArrayList<>();
        log.forEach(first, end, entry -> {
            batch.add(entry);
            if ((entry.sequence() + 1) % (PAGES_AT_ONCE * LogPage.ENTRIES) == 0) {
                outdatedPages.addAll(pages.addToCopy(batch, ""));
                batch.clear();
            }
        });
        outdatedPages.addAll(pages.addToCopy(batch, ""));
    }

    private void lose(String object, String key) throws IOException {
        try {
            var _ = ReadBack.start(source, key, 1, TIMEOUT);
            LOG.error("neither the archive nor the copy has a sound file of {}", object);
        } catch (ArchiveRefusedException e) {
            LOG.error("the copy lacks {}, which may be whole in the archive: {}", object, e.getMessage());
        }
        losses++;
    }

    private boolean hasSpare(BlockInfo block) {
        return Arrays.binarySearch(heldBlocks, fingerprint(spareKey(block), block.sizeBytes())) >= 0;
    }

    private static String spareKey(BlockInfo block) {
        return key(block) + ArchiveKeys.SPARE;
    }

    private boolean isHeld(BlockInfo block) {
        return Arrays.binarySearch(heldBlocks, fingerprint(key(block), block.sizeBytes())) >= 0;
    }

    /** A key ends with the file's digest. Eight bytes stand for the key and the size, so that years of blocks fit in memory. */
    private static long fingerprint(String key, long sizeBytes) {
        String original = ArchiveKeys.original(key);
        String end = original.substring(Math.max(0, original.length() - 2 * Long.BYTES));
        return end.matches("[0-9a-f]{16}")
                ? Shards.mix(HexFormat.fromHexDigitsToLong(end) + sizeBytes, key.hashCode())
                : 0;
    }

    private static String key(BlockInfo block) {
        return ArchiveKeys.block(block.hash(), block.digest());
    }

    private static void requireDigest(String key, Path file) throws IOException {
        if (!ArchiveKeys.original(key)
                .endsWith("."
                        + HexFormat.of().formatHex(ChunkDigests.of(file).root().toBytes()))) {
            throw new DamagedFileException(key + " does not match its digest");
        }
    }
}
