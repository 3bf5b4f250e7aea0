package tipfleet.storage.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.Resources;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.EncodedTransaction;
import tipfleet.storage.index.EntrySink;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.IndexPass;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.index.MergeRule;
import tipfleet.storage.index.ScannedTransaction;

/** Cuts parts of runs from a segment's block files. It reads the transactions once for many parts. */
public final class SegmentCutter {
    /** About the most native memory that one pass over the blocks takes. It holds a fifteenth of a full-size segment's shards. */
    private static final long PASS_BYTES = 256 << 20;

    /** A run's entries take at most about this share of their blocks' size, while they are pointers. */
    private static final int BLOCK_BYTES_PER_ENTRY_BYTE = 5;

    private static final int ENTRIES_PER_PAUSE = 1024;

    /** One slot takes whole transactions up to this share of a block. Beyond it they are a busy account's, and mostly not kept. */
    private static final int SLOT_SHARE = 100;

    /** Reads block files, and notes any damage. */
    public interface Blocks {
        <T> T read(BlockInfo block, Reading<T> reading) throws IOException;
    }

    /** Something to do with a block's file. */
    @FunctionalInterface
    public interface Reading<T> {
        T from(BlockFile file) throws IOException;
    }

    /** Takes each part's entries, in order. */
    @FunctionalInterface
    public interface Sink {
        void accept(Part part, RunCursor entries) throws IOException;
    }

    private final Segment segment;
    private final List<BlockInfo> finalBlocks;
    private final Shards shards;
    private final Blocks blocks;
    private final boolean whole;
    private final DutyCycle pace;
    private final IndexPass scan = new IndexPass(this::pauseNowAndThen);
    private final Map<Index, Long> sampledBytes = new HashMap<>();
    private int sincePause;

    /** With {@code whole}, most transactions come with their pointers, and {@link #body} reads any other that is needed. */
    public SegmentCutter(Segment segment, Shards shards, boolean whole, Blocks blocks, DutyCycle pace) {
        this.whole = whole;
        this.segment = segment;
        this.finalBlocks = segment.finalBlocks();
        this.shards = shards;
        this.blocks = blocks;
        this.pace = pace;
    }

    /** Cuts parts of the segment's runs, in the order given. */
    public void cut(List<Part> parts, Sink sink) throws IOException {
        for (List<Part> pass : passes(parts, PASS_BYTES)) {
            cutInOnePass(pass, sink);
        }
    }

    /** Divides the parts into groups that each take one scan of the blocks, and about so much memory at most. */
    public List<List<Part>> passes(List<Part> parts, long passBytes) throws IOException {
        List<List<Part>> passes = new ArrayList<>();
        for (int from = 0; from < parts.size(); from += passes.getLast().size()) {
            passes.add(onePass(parts.subList(from, parts.size()), passBytes));
        }
        return passes;
    }

    /** Cuts one of the {@link #passes}. */
    public void cutInOnePass(List<Part> some, Sink sink) throws IOException {
        try (Resources open = new Resources()) {
            Map<Index, SortBuffer> buffers = new HashMap<>();
            some.stream()
                    .collect(Collectors.groupingBy(part -> part.run().kind()))
                    .forEach((kind, ofKind) -> buffers.put(kind, open.add(new SortBuffer(ofKind, shards))));
            fill(buffers);
            for (Part part : some) {
                sink.accept(
                        part,
                        Objects.requireNonNull(buffers.get(part.run().kind())).sorted(part));
            }
        }
    }

    public EncodedTransaction body(long height, int position) throws IOException {
        BlockInfo block = finalBlocks.get((int) (height - finalBlocks.getFirst().height()));
        return blocks.read(block, file -> file.transaction(position));
    }

    /** The first parts, as far as they come from one scan of the blocks and fit in memory together. */
    private List<Part> onePass(List<Part> parts, long passBytes) throws IOException {
        Index first = parts.getFirst().run().kind();

        long bytes = 0;
        int count = 0;
        for (Part part : parts) {
            Index kind = part.run().kind();
            bytes += runBytes(kind) / part.run().partCount();
            if (count > 0 && (bytes > passBytes || !(kind.equals(first) || (kind.isSharded() && first.isSharded())))) {
                break;
            }
            count++;
        }
        return parts.subList(0, count);
    }

    /** Logs and transfers may be none of a block or most of it, so their entries are measured in the largest. */
    private long runBytes(Index kind) throws IOException {
        if (!kind.equals(Indexes.EVENTS) && !kind.equals(Indexes.ASSETS)) {
            boolean keepsWhole = whole && kind.isSharded() && kind.mergeRule() != MergeRule.REDUCED;
            long pointerBytes = segment.bytes() / BLOCK_BYTES_PER_ENTRY_BYTE;
            // A transaction has one hash, and as a rule two parties.
            long wholeBytes = kind.isHashed() ? segment.bytes() + pointerBytes : 2 * segment.bytes();
            return keepsWhole ? wholeBytes : pointerBytes;
        }
        if (segment.bytes() > PASS_BYTES / 4 && !sampledBytes.containsKey(kind)) {
            BlockInfo largest = Collections.max(finalBlocks, Comparator.comparingLong(BlockInfo::sizeBytes));
            int bytes = blocks.read(largest, file -> new BlockEntries(kind, file, this::pauseNowAndThen).sizeBytes());
            sampledBytes.put(kind, bytes * segment.bytes() / largest.sizeBytes());
        }
        return sampledBytes.getOrDefault(kind, segment.bytes());
    }

    private void fill(Map<Index, SortBuffer> buffers) throws IOException {
        SortBuffer records = buffers.get(Indexes.BLOCKS);
        if (records != null) {
            addRecords(records);
            return;
        }
        for (BlockInfo block : finalBlocks) {
            blocks.read(block, file -> {
                buffers.forEach((kind, buffer) -> kind.extract(scan, new BufferSink(block, buffer)));
                scan.run(file);
                return file;
            });
        }
    }

    /** An abandoned block's own height may lie outside the run, so its record is filed under the run's first. */
    private void addRecords(SortBuffer buffer) {
        for (Settled entry : segment.entries()) {
            long height = (entry.abandoned() ? finalBlocks.getFirst() : entry.block()).height();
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
