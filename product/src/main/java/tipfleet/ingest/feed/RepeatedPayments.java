package tipfleet.ingest.feed;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.chain.Staged;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.BlockIndex;
import tipfleet.storage.blockfile.EncodedTransaction;
import tipfleet.storage.blockfile.Key;
import tipfleet.storage.relay.RepeatedRange;

/**
 * Finds the transactions of a new block that were served on another branch, and so are on every replica's disk. Belongs to
 * one thread.
 */
final class RepeatedPayments implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RepeatedPayments.class);

    private static final int MAX_BASES = 12;

    private record Base(Hash block, BlockIndex index) {}

    private final Arena arena = Arena.ofConfined();

    /** The one that had the last repeat is first, since a fork keeps most payments in their order. */
    private final List<Base> bases = new ArrayList<>();

    /** Searches those of the block's rivals that this feed has. */
    void openRivals(BlockHeader block, Chain chain, Spool spool) {
        try {
            for (BlockInfo rival : servedRivals(block, chain)) {
                if (spool.has(rival)) {
                    bases.add(new Base(
                            rival.hash(),
                            reader(rival, map(spool.path(rival), arena)).loadIndex()));
                }
            }
        } catch (IOException | IndexOutOfBoundsException e) {
            giveUp(e);
        }
    }

    /** A payment may have another outcome on another branch, so its bytes are compared. */
    @Nullable
    RepeatedRange find(Hash hash, int position, ByteBuffer fields) {
        if (bases.isEmpty()) {
            return null;
        }
        Key key = Key.of(hash);
        try {
            for (int i = 0; i < bases.size(); i++) {
                Base base = bases.get(i);
                EncodedTransaction earlier = base.index().transaction(key);
                if (earlier != null && earlier.bytes().equals(fields)) {
                    Collections.swap(bases, 0, i);
                    return new RepeatedRange(position, fields.remaining(), base.block(), earlier.bytesPosition());
                }
            }
        } catch (IOException | IndexOutOfBoundsException e) {
            giveUp(e);
        }
        return null;
    }

    @Override
    public void close() {
        arena.close();
    }

    private void giveUp(Exception cause) {
        LOG.warn("cannot compare a block with its rivals, so it is sent whole: {}", cause.toString());
        bases.clear();
    }

    private static List<BlockInfo> servedRivals(BlockHeader block, Chain chain) {
        List<Staged> run = chain.stagedRun(block.parent());
        List<Registered> ancestors = chain.branch(
                run.isEmpty() ? block.parent() : run.getFirst().block().parent());
        return chain.blocks().reversed().stream()
                .filter(entry -> entry.served() && !ancestors.contains(entry))
                .limit(MAX_BASES)
                .map(Registered::block)
                .toList();
    }

    private static BlockFile reader(BlockInfo block, ByteBuffer file) {
        return new BlockFile(block, (position, into) -> file.get((int) position, into));
    }

    private static ByteBuffer map(Path path, Arena arena) throws IOException {
        try (FileChannel file = FileChannel.open(path)) {
            return file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena)
                    .asByteBuffer();
        }
    }
}
