package tipfleet.storage.store;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;

/**
 * Finds damage in block files that no query has met yet. Each pass goes from the newest block to the oldest. That takes
 * long on a large disk, so after a start a quick pass runs alongside, which finds files that are missing or cut short.
 * One thread owns it.
 */
final class Scrubber {
    private static final int SIZES_PER_STEP = 1000;
    private static final int MOST_SUSPECTS = 16;
    private static final long PRELOADED_BYTES = 1_000_000_000;

    private final WindowKeeper keeper;
    private final BlockCache cache;
    private final BlockFiles files;
    private final Pass sizes = new Pass();
    private final Pass contents = new Pass();
    private final Queue<BlockInfo> suspects = new ArrayBlockingQueue<>(MOST_SUSPECTS);
    private boolean started;

    /** The blocks that were stored when it began. */
    private final class Pass {
        private final Deque<BlockInfo> windowLeft = new ArrayDeque<>();
        private long cachedLeft = -1;

        void begin() {
            Window window = keeper.window();
            windowLeft.addAll(window.blocks());
            cachedLeft = window.catalog().topHeight();
        }

        @Nullable
        BlockInfo next() throws IOException {
            if (!windowLeft.isEmpty()) {
                return windowLeft.removeLast();
            }
            BlockInfo block = cache.atOrBelow(cachedLeft);
            cachedLeft = block == null ? -1 : block.height() - 1;
            return block;
        }
    }

    Scrubber(WindowKeeper keeper, BlockCache cache, BlockFiles files) {
        this.keeper = keeper;
        this.cache = cache;
        this.files = files;
    }

    /** Has that file checked out of turn. Any thread may call it. */
    void suspect(BlockInfo block) {
        boolean _ = suspects.contains(block) || suspects.offer(block);
    }

    /** Checks some sizes and then one whole file, and returns that file's size. */
    long step(Predicate<BlockInfo> isStored) throws IOException {
        if (!started) {
            started = true;
            preload();
            sizes.begin();
        }
        for (int i = 0; i < SIZES_PER_STEP; i++) {
            BlockInfo sized = sizes.next();
            if (sized != null && isStored.test(sized)) {
                files.verifySize(sized);
            }
        }
        BlockInfo block = suspects.isEmpty() ? contents.next() : suspects.poll();
        if (block == null) {
            contents.begin();
            block = contents.next();
        }
        if (block == null || !isStored.test(block)) {
            return 0;
        }
        files.verify(block);
        return block.sizeBytes();
    }

    /** After a reboot, most queries would wait for the newest blocks a page at a time. Whole files come much faster. */
    private void preload() {
        long bytes = 0;
        for (BlockInfo block : keeper.window().blocks().reversed()) {
            bytes += block.sizeBytes();
            if (bytes <= PRELOADED_BYTES) {
                files.readAhead(block, 0, block.sizeBytes());
            }
        }
    }
}
