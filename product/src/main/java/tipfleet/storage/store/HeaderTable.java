package tipfleet.storage.store;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.storage.run.SettledRecord;

/**
 * The sealed blocks that queries have looked up, by height. Each item of a page needs its block's header, and a search of the runs for it
 * costs a read of the disk. A rewind restarts the store, so a height never changes its block. Any thread may use it.
 */
final class HeaderTable {
    /** The blocks that were asked for last are kept as objects. A power of two. */
    private static final int DECODED = 4096;

    private static final int PAGE_HEIGHTS = 1024;

    /** A week of blocks that come every 2 s, in 44 MB. */
    private static final int PAGES = 320;

    /** A record is only ever written over zeros or itself, and one that is read half written fails its checksum. */
    @SuppressWarnings("ArrayRecordComponent") // Pages are never compared.
    private record Page(long number, byte[] records) {}

    private final AtomicReferenceArray<@Nullable BlockInfo> decoded = new AtomicReferenceArray<>(DECODED);
    private final AtomicReferenceArray<@Nullable Page> pages = new AtomicReferenceArray<>(PAGES);

    @Nullable
    BlockInfo get(long height) {
        BlockInfo block = decoded.get(slotOf(height));
        if (block != null && block.height() == height) {
            return block;
        }
        Page page = pages.get(pageSlotOf(height));
        if (page == null || page.number() != height / PAGE_HEIGHTS) {
            return null;
        }
        int at = offsetOf(height);
        Settled entry = SettledRecord.decode(Arrays.copyOfRange(page.records(), at, at + SettledRecord.BYTES));
        return entry == null ? null : entry.block();
    }

    /** A block that is more than the table's heights below the sealed top is kept only as an object. */
    void put(BlockInfo block, long sealedTop) {
        long height = block.height();
        decoded.set(slotOf(height), block);
        long number = height / PAGE_HEIGHTS;
        if (sealedTop / PAGE_HEIGHTS - number >= PAGES) {
            return;
        }
        Page page = pages.get(pageSlotOf(height));
        if (page == null || page.number() != number) {
            page = new Page(number, new byte[PAGE_HEIGHTS * SettledRecord.BYTES]);
            pages.set(pageSlotOf(height), page);
        }
        byte[] record = SettledRecord.encode(new Settled(0, block, false));
        System.arraycopy(record, 0, page.records(), offsetOf(height), record.length);
    }

    private static int slotOf(long height) {
        return (int) (height & (DECODED - 1));
    }

    private static int pageSlotOf(long height) {
        return (int) (height / PAGE_HEIGHTS % PAGES);
    }

    private static int offsetOf(long height) {
        return (int) (height % PAGE_HEIGHTS) * SettledRecord.BYTES;
    }
}
