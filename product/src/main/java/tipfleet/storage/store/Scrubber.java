package tipfleet.storage.store;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;

/**
 * Finds damage that no query has met yet. Each pass goes from the newest block to the oldest. Reading a long history takes
 * days, so after a start a quick pass runs alongside, which finds files that are missing or cut short.
 */
final class Scrubber {
    private static final int SIZES_PER_STEP = 1000;
    private static final long PRELOADED_BYTES = 1_000_000_000;

    private final Shelf shelf;
    private final Settler settler;
    private final BlockFiles files;
    private final Deque<BlockInfo> unsettledLeft = new ArrayDeque<>();
    private long settledLeft;
    private long sizesLeft;
    private boolean started;

    Scrubber(Shelf shelf, Settler settler, BlockFiles files) {
        this.shelf = shelf;
        this.settler = settler;
        this.files = files;
        this.sizesLeft = shelf.holdings().progress().count();
    }

    /** Checks some sizes and then one whole file, and returns that file's size. */
    synchronized long step() throws IOException {
        if (!started) {
            started = true;
            preload();
        }
        for (int i = 0; i < SIZES_PER_STEP && sizesLeft > 0; i++) {
            Settled entry = settler.read(--sizesLeft);
            if (entry != null) {
                files.verifySize(entry.block());
            }
        }
        BlockInfo block = next();
        if (block == null || !block.equals(shelf.info(block.hash()))) {
            return 0;
        }
        files.verify(block);
        return block.sizeBytes();
    }

    /** After a reboot, most queries would wait for the newest blocks a page at a time. Whole files come much faster. */
    private void preload() {
        Holdings holdings = shelf.holdings();
        List<BlockInfo> newestFirst = new ArrayList<>(holdings.unsettledBlocks().reversed());
        holdings.batch().finalBlocks().reversed().forEach(block -> newestFirst.add(block.info()));
        long bytes = 0;
        for (BlockInfo block : newestFirst) {
            bytes += block.sizeBytes();
            if (bytes <= PRELOADED_BYTES) {
                files.readAhead(block, 0, block.sizeBytes());
            }
        }
    }

    private @Nullable BlockInfo next() throws IOException {
        if (unsettledLeft.isEmpty() && settledLeft == 0) {
            Holdings holdings = shelf.holdings();
            unsettledLeft.addAll(holdings.unsettledBlocks());
            settledLeft = holdings.progress().count();
        }
        if (!unsettledLeft.isEmpty() || settledLeft == 0) {
            return unsettledLeft.pollLast();
        }
        Settled entry = settler.read(--settledLeft);
        return entry == null ? null : entry.block();
    }
}
