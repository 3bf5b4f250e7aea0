package tipfleet.storage.repair;

import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.ReadBack;
import tipfleet.storage.archive.UnreadableObjectException;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.build.PartFiles;
import tipfleet.storage.build.PartRebuilder;
import tipfleet.storage.cache.CopyHealth;
import tipfleet.storage.cache.SealedBlocks;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.catalog.LogGapException;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryCounters;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parity.ParityScrub;
import tipfleet.storage.parity.ProtectedBlocks;
import tipfleet.storage.parity.ProtectedParts;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.HeightRange;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/**
 * Checks one sealed object of the archive, and mends it: from this disk, from its spare or parity, or from blocks. It logs and counts what
 * it finds. A check gives about how many bytes it read, and throws only if it cannot tell.
 */
public final class ArchiveMender {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveMender.class);
    private static final int MOST_LISTED = 32;

    private final ObjectStore archive;
    private final ArchivedRuns archived;
    private final ArchivedCatalogs catalogs;
    private final PartFiles files;
    private final SealedBlocks blocks;
    private final PartRebuilder rebuilder;
    private final HistoryCounters counters;
    private final Supplier<Duties> duties;
    private final ProtectedBlocks parity;
    private final ProtectedParts spares;
    private volatile @Nullable Part rebuilding;

    public ArchiveMender(
            ObjectStore archive,
            ArchivedRuns archived,
            ArchivedCatalogs catalogs,
            PartFiles files,
            SealedBlocks blocks,
            PartRebuilder rebuilder,
            HistoryCounters counters,
            Supplier<Duties> duties) {
        this.archive = archive;
        this.archived = archived;
        this.catalogs = catalogs;
        this.files = files;
        this.blocks = blocks;
        this.rebuilder = rebuilder;
        this.counters = counters;
        this.duties = duties;
        parity = new ProtectedBlocks(archive);
        spares = new ProtectedParts(archive, files);
    }

    long check(BlockInfo block) throws IOException {
        boolean lost = !mend(block) && new ArchivedBlocks(archive).isDamaged(block, ArchivedRuns.TIMEOUT);
        if (lost) {
            lost("block " + block);
        }
        counters.lostBlocks.remove(block);
        if (lost && counters.lostBlocks.size() < MOST_LISTED) {
            counters.lostBlocks.add(block);
        }
        return block.sizeBytes();
    }

    /** Looks whether the next of the lost blocks has been posted again. Returns false if there is none. */
    boolean recheckLostBlock() throws IOException {
        BlockInfo block = counters.lostBlocks.peek();
        if (block != null && blocks.checkArchived(block) == CopyHealth.LOST) {
            counters.lostBlocks.add(block);
        }
        return counters.lostBlocks.poll() != null;
    }

    /** Returns whether the archive has a sound copy of the block afterwards. */
    boolean mend(BlockInfo block) throws IOException {
        CopyHealth health = blocks.checkArchived(block);
        if (health == CopyHealth.LOST && !parity.mend(block, files)) {
            return false;
        } else if (health != CopyHealth.SOUND) {
            mended("block " + block);
        }
        return true;
    }

    /** Checks the parity of those blocks, and adds what they lack. */
    long checkParity(List<BlockInfo> sealed) throws IOException {
        ParityScrub.Result result = new ParityScrub(archive, this::entriesWithin, this::mend, files).check(sealed);
        if (result.mended()) {
            mended("the parity near block " + sealed.getFirst());
        }
        return result.bytes();
    }

    private List<Settled> entriesWithin(HeightRange heights) throws IOException {
        return entriesNear(heights, catalogs.newest()).values().stream()
                .filter(entry -> heights.contains(entry.block().height()))
                .toList();
    }

    /** By their sequences, the entries of the final blocks of those heights, and of all abandoned tips in the same runs. It checks those runs first. */
    NavigableMap<Long, Settled> entriesNear(HeightRange heights, Catalog sealed) throws IOException {
        NavigableMap<Long, Settled> entries = new TreeMap<>();
        for (Part part : sealed.runs(Indexes.BLOCKS).stream()
                .map(SizedRun::run)
                .filter(heights::meets)
                .flatMap(SortedRun::parts)
                .toList()) {
            check(part, sealed.shards());
            if (ReadBack.isDamaged(archive, ArchivedRuns.TIMEOUT, () -> {
                archived.readEither(
                        part,
                        sealed.shards(),
                        reader -> reader.settled().stream()
                                .filter(entry -> entry.abandoned()
                                        || heights.contains(entry.block().height()))
                                .forEach(entry -> entries.put(entry.sequence(), entry)));
                return true;
            })) {
                throw new DamagedFileException("the archive has no sound copy of " + part);
            }
        }
        return entries;
    }

    /** It passes over a part that a merge has replaced. */
    long check(Part part, Shards shards) throws IOException {
        SizedRun sealed = catalogs.newest().runs().stream()
                .filter(each -> each.run().equals(part.run()))
                .findFirst()
                .orElse(null);
        if (sealed == null) {
            return 0;
        }
        if (!files.isSoundInArchive(part, shards) && !replace(part, shards) && spares.isDamaged(part, shards)) {
            lost(part.toString());
        } else if (!part.canRebuild() && spares.scrubSpare(part, shards)) {
            mended("the spare of " + part);
        }
        return sealed.partBytes();
    }

    /** Uploads the part, whatever the archive holds. Returns false if there is nothing to make it from. */
    boolean replace(Part part, Shards shards) throws IOException {
        if (!files.uploadCached(part, shards) && (part.canRebuild() || !spares.mend(part, shards))) {
            try {
                rebuild(part);
            } catch (LogGapException e) {
                return false;
            }
        }
        mended(part.toString());
        return true;
    }

    /** The part that it is building again. Any thread may ask. */
    public Optional<Part> rebuilding() {
        return Optional.ofNullable(rebuilding);
    }

    private synchronized void rebuild(Part part) throws IOException {
        LOG.warn(
                part.run().kind().isBase() ? "merging {} again from its runs" : "cutting {} again from its blocks",
                part);
        RebuildClaim claim = new RebuildClaim(archive, part);
        rebuilding = part;
        try {
            rebuilder.rebuild(part, catalogs.newest(), duties.get().isShared(), () -> {
                if (catalogs.level() >= FeatureLevel.TWO) {
                    claim.renew();
                }
            });
        } finally {
            rebuilding = null;
            claim.release();
        }
    }

    private void mended(String object) {
        LOG.warn("the archive's copy of {} was damaged or missing, and has been replaced", object);
        counters.archiveMended.increment();
    }

    private void lost(String object) {
        LOG.error("the archive's copy of {} is damaged or missing, and this replica has none", object);
        counters.archiveLost.increment();
    }

    void noteUnreadable(UnreadableObjectException doubt) {
        LOG.error("{}. The object may be whole; if it is in cold storage, bring it back", doubt.getMessage());
        counters.archiveRefused.increment();
    }
}
