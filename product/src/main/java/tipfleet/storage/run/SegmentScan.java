package tipfleet.storage.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.index.EntrySink;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.IndexPass;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.index.ScannedTransaction;
import tipfleet.storage.index.SlotFilter;

/** Collects the entries of some slots of some indexes from a segment's blocks, one block at a time. One thread owns it. */
public final class SegmentScan implements AutoCloseable {
    private static final int ENTRIES_PER_PAUSE = 1024;

    /** One slot takes whole transactions up to this share of a block. Beyond it they are a busy account's, and mostly not kept. */
    private static final int SLOT_SHARE = 100;

    private final Shards shards;
    private final boolean whole;
    private final SegmentCutter.Blocks blocks;
    private final DutyCycle pace;
    private final Map<Index, SortBuffer> buffers = new HashMap<>();
    private final IndexPass pass = new IndexPass(this::pauseNowAndThen);
    private final List<BlockInfo> scanned = new ArrayList<>();
    private int sincePause;

    /** Whether the buffers have some of the entries of a block that is not among the scanned. */
    private boolean midBlock;

    /** Only the parts' indexes, slots and first height count, so they may be a guess at the segment's. */
    public SegmentScan(List<Part> parts, Shards shards, boolean whole, SegmentCutter.Blocks blocks, DutyCycle pace) {
        this.shards = shards;
        this.whole = whole;
        this.blocks = blocks;
        this.pace = pace;
        parts.stream()
                .collect(Collectors.groupingBy(part -> part.run().kind()))
                .forEach((kind, ofKind) -> buffers.put(kind, new SortBuffer(ofKind, shards)));
    }

    /** Whether {@link #extendTo} would give it exactly the entries of those blocks, for a cut on those terms. False once a read has failed. */
    public boolean leadsTo(List<BlockInfo> finalBlocks, Shards salted, boolean keepsWhole) {
        return !midBlock
                && shards.equals(salted)
                && whole == keepsWhole
                && scanned.size() <= finalBlocks.size()
                && scanned.equals(finalBlocks.subList(0, scanned.size()));
    }

    /** Scans those of the segment's first blocks that it has not scanned yet. */
    public void extendTo(List<BlockInfo> finalBlocks) throws IOException {
        for (BlockInfo block : finalBlocks.subList(scanned.size(), finalBlocks.size())) {
            midBlock = true;
            blocks.read(block, file -> {
                buffers.forEach((kind, buffer) -> kind.extract(pass, new BufferSink(block, buffer)));
                pass.run(file);
                return file;
            });
            scanned.add(block);
            midBlock = false;
        }
    }

    public int blockCount() {
        return scanned.size();
    }

    /** What it holds off the heap. */
    public long nativeBytes() {
        return buffers.values().stream().mapToLong(SortBuffer::nativeBytes).sum();
    }

    @Override
    public void close() {
        buffers.values().forEach(SortBuffer::close);
    }

    boolean covers(Part part) {
        SortBuffer buffer = buffers.get(part.run().kind());
        return buffer != null && buffer.covers(part);
    }

    RunCursor sorted(Part part) {
        return Objects.requireNonNull(buffers.get(part.run().kind())).sorted(part);
    }

    /** An abandoned block's own height may lie outside the run, so its record is filed under the run's first. */
    void addRecords(Segment segment) {
        SortBuffer buffer = Objects.requireNonNull(buffers.get(Indexes.BLOCKS));
        BlockInfo first = segment.finalBlocks().getFirst();
        for (Settled entry : segment.entries()) {
            long height = (entry.abandoned() ? first : entry.block()).height();
            List<Hash> keys = entry.abandoned()
                    ? List.of(entry.block().hash())
                    : List.of(entry.block().hash(), RunKey.asHash(shards, height));
            for (Hash key : keys) {
                SortBuffer.Bucket bucket = buffer.bucket(key.toBytes(), 0);
                if (bucket != null) {
                    buffer.add(bucket, key.toBytes(), 0, height, 0, SettledRecord.BYTES)
                            .put(SettledRecord.encode(entry));
                }
            }
        }
    }

    private void pauseNowAndThen() throws IOException {
        if (++sincePause == ENTRIES_PER_PAUSE) {
            sincePause = 0;
            pace.pause();
        }
    }

    /** Takes those of one block's entries that the buffer wants. */
    private final class BufferSink implements EntrySink {
        private final long height;
        private final long slotBytes;
        private final SortBuffer buffer;

        BufferSink(BlockInfo block, SortBuffer buffer) {
            height = block.height();
            slotBytes = block.sizeBytes() / SLOT_SHARE;
            this.buffer = buffer;
        }

        @Override
        public SlotFilter slots() {
            return buffer.slots();
        }

        @Override
        public boolean wants(byte[] key) {
            return buffer.bucket(key, 0) != null;
        }

        @Override
        public void add(byte[] key, int keyAt, int index, byte[] value, int valueAt, int valueLength) {
            EntrySink.check(index, valueLength);
            SortBuffer.Bucket bucket = buffer.bucket(key, keyAt);
            if (bucket != null) {
                buffer.add(bucket, key, keyAt, height, index, valueLength).put(value, valueAt, valueLength);
            }
        }

        @Override
        public void addTransaction(byte[] key, int keyAt, ScannedTransaction transaction, int copies) {
            SortBuffer.Bucket bucket = buffer.bucket(key, keyAt);
            if (bucket == null) {
                return;
            }
            int length = transaction.length();
            // Decided here, where the parties are counted anyway. Asking for each of them would cost their square.
            boolean mayBeWhole = whole && (long) copies * length <= CompactionFilter.LARGEST_WHOLE_BYTES;
            boolean withBody = mayBeWhole && length < LONGEST_VALUE_BYTES && bucket.bytesAt(height) < slotBytes;
            int valueBytes = TransactionValue.POINTER_BYTES + (withBody ? length : 0);
            ByteBuffer value =
                    buffer.add(bucket, key, keyAt, height, transaction.index(), valueBytes, mayBeWhole && !withBody);
            value.putInt(transaction.position());
            if (withBody) {
                transaction.writeTo(value);
            }
        }
    }
}
