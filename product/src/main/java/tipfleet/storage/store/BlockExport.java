package tipfleet.storage.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.LogPage;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.Parallel;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.archive.ArchivedRewinds;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.ByteSource;
import tipfleet.storage.blockfile.ChunkDigests;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.catalog.ArchivedLog;
import tipfleet.storage.catalog.LogGapException;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.HeightRange;

/**
 * Reads published blocks back from replicas' folders and from the archive. It takes no lock and changes nothing, so the
 * fleet may be running or stopped. A hash may have several files, so each block comes from the first place that has the one
 * which the settled log names.
 */
public final class BlockExport {
    private static final Logger LOG = LoggerFactory.getLogger(BlockExport.class);

    /** A block to export. Its registration is null if the fleet does not remember having served it. */
    public record Wanted(Hash hash, @Nullable BlockInfo served) {}

    private final BlockCopies copies;
    private final Chain known;

    /** The blocks that a rewind in progress abandons. From its cut until it has logged them again, only its plan names them. */
    private final Map<Hash, BlockInfo> givenUp = new HashMap<>();

    private @Nullable ArchivedLog log;

    private BlockExport(BlockCopies copies, Chain known) {
        this.copies = copies;
        this.known = known;
        log = copies.archive() == null ? null : new ArchivedLog(copies.archive(), known);
        if (copies.archive() != null && known.rewind() != null) {
            try {
                new ArchivedRewinds(copies.archive())
                        .get(known.rewind().plan())
                        .abandoned()
                        .forEach(block -> givenUp.put(block.hash(), block));
            } catch (IOException e) {
                goOnWithoutLog(e);
            }
        }
    }

    /** For a caller that has no chain. */
    public static BlockExport from(@Nullable Path directory, @Nullable ObjectStore archive) throws IOException {
        return from(directory, archive, Chain.EMPTY);
    }

    /**
     * Opens one replica's data folder or a fleet's folder that holds several, an archive, or both.
     *
     * @param known the fleet's newest chain
     * @throws SetupException if neither has anything to read
     */
    public static BlockExport from(@Nullable Path directory, @Nullable ObjectStore archive, Chain known)
            throws IOException {
        List<StoreFolder> stores =
                replicaFolders(directory).stream().map(StoreFolder::in).toList();
        if (stores.isEmpty() && archive == null) {
            throw new SetupException(directory + " is neither a fleet's folder nor a replica's data folder");
        }
        return new BlockExport(new BlockCopies(stores, archive), known);
    }

    /** That folder if it is a replica's, and those in it that are. */
    public static List<Path> replicaFolders(@Nullable Path directory) throws IOException {
        if (directory == null) {
            return List.of();
        } else if (!Files.isDirectory(directory)) {
            throw new SetupException(directory + " is not a folder");
        }
        return Stream.concat(Stream.of(directory), StoreFolder.list(directory).stream())
                .filter(data -> Files.isDirectory(StoreFolder.in(data).root()))
                .toList();
    }

    public Block block(Hash hash) throws IOException {
        return block(wanted(hash, entry(hash)));
    }

    /** Without a digest, the file's own checksums vouch for it, since they are bound to the block's hash. */
    public Block block(Wanted wanted) throws IOException {
        Hash hash = wanted.hash();
        return copies.read(hash, wanted.served(), hasLog(), (file, size) -> {
            byte[] whole = new byte[Math.toIntExact(size)];
            file.read(0, whole);
            ByteSource copy = (position, into) -> ByteBuffer.wrap(whole).get((int) position, into);
            Block block = new BlockFile(new BlockInfo(BlockFile.header(copy, size, hash), size, hash), copy).decode();
            if (wanted.served() != null
                    && !ChunkDigests.of(ByteBuffer.wrap(whole))
                            .root()
                            .equals(wanted.served().digest())) {
                throw new IOException("it is not the content that was served");
            }
            return block;
        });
    }

    /** Visits the blocks from the ledger's first up to this one. It throws before that, unless each of the fleet's own has a copy. */
    public void chain(Hash last, Parallel.Action<Wanted> visitor) throws IOException {
        chain(last, 0, Long.MAX_VALUE, visitor);
    }

    /** The same for those of the chain's blocks that are from the one height to the other. It reads no others that are settled. */
    public void chain(Hash last, long from, long to, Parallel.Action<Wanted> visitor) throws IOException {
        ArchivedLog whole = log;
        if (whole == null && known.past() != null && from < known.past().ownFirstHeight()) {
            throw new IOException("only the archive has the blocks that were imported");
        }
        Descent descent = descend(last, from, to);
        if (whole != null) {
            long end = descent.endSequence();
            forEachFinal(
                    whole,
                    whole.sequenceAbove(from - 1, firstSequence(), end),
                    whole.sequenceAbove(to, firstSequence(), end),
                    visitor);
        }
        for (Wanted block : descent.above()) {
            visitor.with(block);
        }
    }

    /** The same, for a chain that fits in memory. */
    public List<Wanted> chain(Hash last) throws IOException {
        List<Wanted> blocks = new ArrayList<>();
        chain(last, blocks::add);
        return blocks;
    }

    /** The heights of the chain that ends at that block. */
    public HeightRange heights(Hash last) throws IOException {
        Origin origin = origin();
        if (known.past() == null && origin == null) {
            throw new IOException("neither a replica's folder nor the archive says where the chain begins");
        }
        return new HeightRange(
                known.past() != null
                        ? known.past().firstHeight()
                        : Objects.requireNonNull(origin).height() + 1,
                header(wanted(last, entry(last))).height());
    }

    /** A chain has the log's final blocks below that entry, and then these. */
    private record Descent(long endSequence, List<Wanted> above) {}

    private Descent descend(Hash last, long from, long to) throws IOException {
        Origin origin = origin();
        List<Wanted> above = new ArrayList<>();
        BlockHeader child = null;
        for (Hash next = last; child == null || origin == null || !next.equals(origin.hash()); next = child.parent()) {
            Settled entry = entry(next);
            if (entry != null && !entry.abandoned() && hasFinalBlocks(from, to, entry.sequence() + 1)) {
                return new Descent(entry.sequence() + 1, above.reversed());
            }
            Wanted block = wanted(next, entry);
            BlockHeader header = header(block);
            if (child != null && header.height() != child.height() - 1) {
                throw new IOException("block " + header + " is not the parent of " + child);
            }
            if (from <= header.height() && header.height() <= to) {
                above.add(block);
            }
            if (header.height() <= from) {
                return new Descent(firstSequence(), above.reversed());
            }
            child = header;
        }
        return new Descent(0, above.reversed());
    }

    /** False if the log has a gap, as that of an earlier release may. The blocks' parents must do then. */
    private boolean hasFinalBlocks(long from, long to, long endSequence) throws IOException {
        ArchivedLog entries = Objects.requireNonNull(log);
        try {
            long first = Math.max(0, entries.sequenceAbove(from - 1, firstSequence(), endSequence));
            forEachFinal(entries, first, entries.sequenceAbove(to, firstSequence(), endSequence), this::header);
            return true;
        } catch (LogGapException e) {
            goOnWithoutLog(e);
            return false;
        }
    }

    private void forEachFinal(ArchivedLog entries, long first, long end, Parallel.Action<Wanted> visitor)
            throws IOException {
        entries.forEach(first, end, entry -> {
            if (!entry.abandoned()) {
                visitor.with(wanted(entry.block().hash(), entry));
            }
        });
    }

    private @Nullable Settled entry(Hash hash) throws IOException {
        try {
            Settled found = log == null || known.find(hash) != null ? null : log.find(hash);
            // The catalog may have the blocks of an import that has not finished.
            return found == null || found.sequence() < firstSequence() ? null : found;
        } catch (IOException e) {
            goOnWithoutLog(e);
            return null;
        }
    }

    private long firstSequence() {
        return known.past() == null ? 0 : known.past().firstSequence();
    }

    private void goOnWithoutLog(IOException reason) {
        LOG.warn("looking for older blocks by their hashes alone: {}", reason.getMessage());
        log = null;
    }

    private Wanted wanted(Hash hash, @Nullable Settled entry) {
        return new Wanted(hash, entry == null ? givenUp.getOrDefault(hash, known.known(hash)) : entry.block());
    }

    private boolean hasLog() {
        return log != null && known.tip() != null;
    }

    private BlockHeader header(Wanted block) throws IOException {
        return copies.read(
                block.hash(), block.served(), hasLog(), (file, size) -> BlockFile.header(file, size, block.hash()));
    }

    /** The parent of the fleet's first block. */
    private record Origin(long height, Hash hash) {
        static Origin of(BlockHeader first) {
            return new Origin(first.height() - 1, first.parent());
        }
    }

    /** While it is unknown, a walk down the parents can end only in the log, or fail. */
    private @Nullable Origin origin() throws IOException {
        if (known.root() != null && LogPage.firstRemembered(known) == 0) {
            return known.settledCount() == 0
                    ? new Origin(known.root().height(), known.root().hash())
                    : Origin.of(known.recentSettled().getFirst().block().header());
        }
        for (StoreFolder store : copies.stores()) {
            List<Settled> entries = SettledLog.read(store.log());
            BlockHeader first = !entries.isEmpty() && entries.getFirst().sequence() == 0
                    ? entries.getFirst().block().header()
                    : new SealedFile(store.sealed(), Indexes.STANDARD)
                            .get()
                            .catalog()
                            .first();
            if (first != null) {
                return Origin.of(first);
            }
        }
        BlockHeader first = copies.archive() == null
                ? null
                : new ArchivedCatalogs(copies.archive(), known).read().first();
        return first == null ? null : Origin.of(first);
    }
}
