package tipfleet.storage.run;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.EncodedTransaction;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.index.MergeRule;

/** Cuts parts of runs from a segment's block files. It reads the transactions once for many parts. */
public final class SegmentCutter {
    /** About the most native memory that one pass over the blocks takes. It holds a fifteenth of a full-size segment's shards. */
    public static final long PASS_BYTES = 256 << 20;

    /** A run's entries take at most about this share of their blocks' size, while they are pointers. */
    private static final int BLOCK_BYTES_PER_ENTRY_BYTE = 5;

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
    private final Map<Index, Long> sampledBytes = new HashMap<>();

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

    /** The same, with the help of a scan that began before the segment was complete. Any part that it lacks gets a pass as usual. */
    public void cut(List<Part> parts, SegmentScan early, Sink sink) throws IOException {
        boolean fits = early.leadsTo(finalBlocks, shards, whole);
        List<Part> lacking = new ArrayList<>();
        for (Part part : parts) {
            if (fits && early.covers(part)) {
                cut(lacking, sink);
                lacking.clear();
                early.extendTo(finalBlocks);
                sink.accept(part, early.sorted(part));
            } else {
                lacking.add(part);
            }
        }
        cut(lacking, sink);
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
        try (SegmentScan scan = new SegmentScan(some, shards, whole, blocks, pace)) {
            if (some.getFirst().run().kind().equals(Indexes.BLOCKS)) {
                scan.addRecords(segment);
            } else {
                scan.extendTo(finalBlocks);
            }
            for (Part part : some) {
                sink.accept(part, scan.sorted(part));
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
        if (!List.of(Indexes.EVENTS, Indexes.TOPICS, Indexes.ASSETS).contains(kind)) {
            boolean keepsWhole = whole && kind.isSharded() && kind.mergeRule() != MergeRule.REDUCED;
            long pointerBytes = segment.bytes() / BLOCK_BYTES_PER_ENTRY_BYTE;
            // A transaction has one hash, and as a rule two parties.
            long wholeBytes = kind.isHashed() ? segment.bytes() + pointerBytes : 2 * segment.bytes();
            return keepsWhole ? wholeBytes : pointerBytes;
        }
        if (segment.bytes() > PASS_BYTES / 4 && !sampledBytes.containsKey(kind)) {
            BlockInfo largest = Collections.max(finalBlocks, Comparator.comparingLong(BlockInfo::sizeBytes));
            int bytes = blocks.read(largest, file -> new BlockEntries(kind, file, pace::pause).sizeBytes());
            sampledBytes.put(kind, bytes * segment.bytes() / largest.sizeBytes());
        }
        return sampledBytes.getOrDefault(kind, segment.bytes());
    }
}
