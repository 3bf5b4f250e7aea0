package tipfleet.storage.parity;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.Deadline;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.ReadBack;
import tipfleet.storage.archive.UnreadableObjectException;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.ByteSource;
import tipfleet.storage.blockfile.DamagedFileException;

/**
 * Keeps archived blocks safe from the damage or loss of any one object. A sealed block is in a {@link Stripe}, which costs about 3% more
 * room. One that leaves a disk before it is sealed has a spare copy until then. It needs only an object store, so any tool that fills
 * or reads an archive may use it, on any thread.
 */
public final class ProtectedBlocks {
    private static final Logger LOG = LoggerFactory.getLogger(ProtectedBlocks.class);
    private static final Duration TIMEOUT = ArchivedParity.TIMEOUT;

    /** The caller's own files, for blocks that the archive cannot mend by itself. */
    @FunctionalInterface
    public interface Originals {
        Originals NONE = _ -> false;

        /** Uploads the block. It returns false to go on without it. */
        boolean upload(BlockInfo block) throws IOException;
    }

    private final ObjectStore archive;
    private final ArchivedBlocks blocks;
    private final ArchivedBlocks spares;
    private final ArchivedParity parity;

    public ProtectedBlocks(ObjectStore archive) {
        this(archive, Long.MAX_VALUE);
    }

    /** One that reads blocks for their parity no faster than that. */
    public ProtectedBlocks(ObjectStore archive, long bytesPerSecond) {
        this.archive = archive;
        blocks = new ArchivedBlocks(archive);
        spares = blocks.spares();
        parity = new ArchivedParity(archive, bytesPerSecond);
    }

    /**
     * Reads the blocks back from the archive, mends any that is not sound, and writes their parity. It needs one scratch file as large as
     * the largest. Any number of nodes may do so at once.
     *
     * @return false if it went on without some blocks, which are lost
     * @throws UnreadableObjectException if it went on without one that may be whole
     */
    public boolean protect(List<BlockInfo> archived, Originals originals, ScratchFiles scratch) throws IOException {
        List<BlockInfo> leftOut = new ArrayList<>();
        for (Stripe stripe : Stripe.plan(archived)) {
            List<BlockInfo> unsound = write(stripe, scratch);
            for (BlockInfo block : unsound) {
                if (!ReadBack.isKnown(() -> mend(block, scratch)) && !originals.upload(block)) {
                    leftOut.add(block);
                }
            }
            List<BlockInfo> kept = new ArrayList<>(stripe.blocks());
            kept.removeAll(leftOut);
            if (!unsound.isEmpty()
                    && !kept.isEmpty()
                    && !write(new Stripe(kept), scratch).isEmpty()) {
                throw new ArchiveAwayException("the archive keeps losing blocks near " + kept.getFirst());
            }
        }
        for (BlockInfo block : leftOut) {
            if (!blocks.isDamaged(block, TIMEOUT)) {
                throw new UnreadableObjectException("the archive gives block " + block + " only now and then", null);
            }
        }
        return leftOut.isEmpty();
    }

    /** Writes the parity of blocks that the caller has just read back, from its verified copies. */
    public void protectFetched(List<BlockInfo> archived, Function<BlockInfo, ByteSource> copies, ScratchFiles scratch)
            throws IOException {
        for (Stripe stripe : Stripe.plan(archived)) {
            var _ = parity.write(
                    stripe,
                    (block, sink) -> {
                        forEachPiece(copies.apply(block), block.sizeBytes(), sink);
                        return true;
                    },
                    scratch);
        }
    }

    /** Like {@link #protect}, for those that no parity object names. */
    public void complete(List<BlockInfo> sealed, Originals originals, ScratchFiles scratch) throws IOException {
        protect(withoutParity(sealed), originals, scratch);
    }

    public List<BlockInfo> withoutParity(List<BlockInfo> some) throws IOException {
        List<BlockInfo> bare = new ArrayList<>(some);
        bare.removeAll(withParity(some));
        return bare;
    }

    /** Like {@link #withoutParity}, but it gives none, or throws, if a header at their heights cannot be read. */
    public List<BlockInfo> provedWithoutParity(List<BlockInfo> some) throws IOException {
        List<BlockInfo> bare = new ArrayList<>(some);
        for (String key : parity.near(some)) {
            bare.removeAll(parity.stripe(key).map(Stripe::blocks).orElse(some));
        }
        return bare;
    }

    /** Those of the blocks that a parity object names. */
    public List<BlockInfo> withParity(List<BlockInfo> some) throws IOException {
        return parity.covering(some).stream()
                .flatMap(stripe -> stripe.blocks().stream())
                .filter(Set.copyOf(some)::contains)
                .toList();
    }

    /**
     * Uploads a second copy of an archived block, unless it has parity. Call it before deleting the local file of a block that may not be
     * sealed. It needs no room on the disk. A file that is damaged or gone is no copy to lose, so that is not a failure.
     */
    public void addSpare(BlockInfo block, Path file) throws IOException {
        try {
            if (parity.covering(List.of(block)).isEmpty()) {
                spares.upload(block, file, TIMEOUT);
            }
        } catch (DamagedFileException | NoSuchFileException e) {
            LOG.warn("block {} gets no spare copy in the archive from this disk: {}", block, e.toString());
        }
    }

    /** Like {@link ArchivedBlocks#download}, but a block whose object is missing or damaged is rebuilt, and put back. */
    public boolean download(BlockInfo block, Path target, Duration timeout) throws IOException {
        Deadline deadline = Deadline.after(timeout);
        try {
            return blocks.download(block, target, timeout) || rebuildAndPutBack(block, target);
        } catch (ArchiveAwayException e) {
            // A download that only ran out of time says that the archive is slow, and a rebuild would add to that.
            if (deadline.hasPassed() || blocks.isSound(block, timeout) || !rebuildAndPutBack(block, target)) {
                throw e;
            }
            return true;
        }
    }

    /** Replaces the block's object with one that is rebuilt. Returns false if it cannot be. */
    public boolean mend(BlockInfo block, ScratchFiles scratch) throws IOException {
        return scratch.withScratch(block.sizeBytes(), file -> {
            boolean rebuilt = rebuild(block, file);
            if (rebuilt) {
                blocks.replace(block, file, TIMEOUT);
            }
            return rebuilt;
        });
    }

    /**
     * Writes a verified file of the block without reading its own object, or else leaves none. It changes nothing in the archive.
     *
     * @throws UnreadableObjectException if it failed, and a later try may not
     */
    public boolean rebuild(BlockInfo block, Path target) throws IOException {
        UnreadableObjectException doubt = null;
        for (ByteSource source : substitutes(block)) {
            try {
                copy(source, block.sizeBytes(), target);
                BlockFile.verify(target, block);
                return true;
            } catch (DamagedFileException e) {
                LOG.warn("a second object that block {} depends on is damaged: {}", block, e.getMessage());
            } catch (UnreadableObjectException e) {
                doubt = e;
            }
            Files.deleteIfExists(target);
        }
        if (doubt != null) {
            throw doubt;
        }
        return false;
    }

    /** The ways to read the block without its own object, cheapest first. The reader must check the bytes. */
    public List<ByteSource> substitutes(BlockInfo block) throws IOException {
        List<ByteSource> sources = new ArrayList<>();
        if (spares.isSound(block, TIMEOUT)) {
            sources.add(spares.source(block, TIMEOUT));
        }
        sources.addAll(parity.rebuilt(block));
        return sources;
    }

    /** Returns the blocks that kept it from writing the stripe's parity. Once that is written, their spares go. */
    private List<BlockInfo> write(Stripe stripe, ScratchFiles scratch) throws IOException {
        List<BlockInfo> unsound = parity.write(stripe, scratch);
        if (unsound.isEmpty()) {
            Parallel.forEach(stripe.blocks(), Stripe.MOST_BLOCKS, this::deleteSpare);
        }
        return unsound;
    }

    /** It looks first, since a versioned bucket keeps a marker even for the deletion of nothing. */
    private void deleteSpare(BlockInfo block) throws IOException {
        if (ReadBack.isSound(archive, TIMEOUT, () -> spares.has(block, TIMEOUT))) {
            archive.delete(ArchiveKeys.block(block.hash(), block.digest()) + ArchiveKeys.SPARE, TIMEOUT);
        }
    }

    private boolean rebuildAndPutBack(BlockInfo block, Path target) throws IOException {
        if (!rebuild(block, target)) {
            return false;
        }
        try {
            blocks.replace(block, target, TIMEOUT);
            LOG.warn("the archive's copy of block {} was damaged or missing, and has been rebuilt", block);
        } catch (ArchiveAwayException e) {
            LOG.warn("block {} has been rebuilt, but the archive does not take it: {}", block, e.getMessage());
        }
        return true;
    }

    private static void copy(ByteSource source, long bytes, Path target) throws IOException {
        try (OutputStream out = Files.newOutputStream(target)) {
            forEachPiece(source, bytes, (_, piece) -> out.write(piece));
        }
    }

    private static void forEachPiece(ByteSource source, long bytes, ArchivedBlocks.PieceSink sink) throws IOException {
        for (long at = 0; at < bytes; at += ArchivedParity.PIECE_BYTES) {
            byte[] piece = new byte[(int) Math.min(ArchivedParity.PIECE_BYTES, bytes - at)];
            source.read(at, piece);
            sink.accept(at, piece);
        }
    }
}
