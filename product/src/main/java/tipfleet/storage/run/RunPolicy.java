package tipfleet.storage.run;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;

/**
 * Decides which runs there should be, with {@link MergePlanner}. It looks only at the settled log and the catalog, so every replica plans the same
 * runs without talking to the others. All replicas of a fleet must therefore have the same policy.
 *
 * @param segmentBlocks the usual length of a segment
 * @param segmentBytes a segment of less than this grows, to at most eight times the usual length
 * @param fanIn how many runs of one level are merged into one of the next
 * @param partBytes about the most that a part should take
 * @param wholePerAccount how many of an account's newest transactions a run may keep whole
 * @param pointersPerBlock beyond those, how many pointers it keeps for one account into one block
 * @param indexes the kinds of run
 */
public record RunPolicy(
        int segmentBlocks,
        long segmentBytes,
        int fanIn,
        long partBytes,
        int wholePerAccount,
        int pointersPerBlock,
        Indexes indexes) {
    /** 51 whole transactions are two pages of 25, and one more to tell whether a third follows. */
    public static final RunPolicy DEFAULT = new RunPolicy(32, 2_000_000, 8, 16 << 20, 51, 16);

    /** Very large blocks make shorter segments, so that the window stays within a small disk. */
    private static final long LARGEST_SEGMENT_BYTES = 1_000_000_000;

    private static final int LONGEST_SEGMENT_MULTIPLE = 8;

    /** Three days of full-size blocks. The busiest account's entries must fit one part, and a merge must end. */
    static final int HIGHEST_LEVEL = 4;

    /** A sharded run is split into a part for each slot, unless the parts would be under this share of the usual. */
    private static final int SMALLEST_PART_SHARE = 16;

    /** The base of all hashes is by far the largest run, and its parts have no directory that would grow with them. */
    private static final int HASH_BASE_PART_MULTIPLE = 8;

    private static final int MOST_PART_BITS = 24;

    /** A policy for this release's indexes. */
    public RunPolicy(
            int segmentBlocks,
            long segmentBytes,
            int fanIn,
            long partBytes,
            int wholePerAccount,
            int pointersPerBlock) {
        this(segmentBlocks, segmentBytes, fanIn, partBytes, wholePerAccount, pointersPerBlock, Indexes.STANDARD);
    }

    public RunPolicy with(Indexes others) {
        return new RunPolicy(segmentBlocks, segmentBytes, fanIn, partBytes, wholePerAccount, pointersPerBlock, others);
    }

    /** The segment that these entries begin with, or null if it is not complete yet. */
    public @Nullable Segment firstSegment(List<Settled> entries) {
        return firstSegment(entries, _ -> false);
    }

    /** The same, if a segment must also end with any final block that passes the test. */
    public @Nullable Segment firstSegment(List<Settled> entries, Predicate<Settled> ends) {
        int blocks = 0;
        long bytes = 0;
        for (int i = 0; i < entries.size(); i++) {
            if (!entries.get(i).abandoned()) {
                blocks++;
                bytes += entries.get(i).block().sizeBytes();
                if ((blocks >= segmentBlocks && bytes >= segmentBytes)
                        || blocks >= LONGEST_SEGMENT_MULTIPLE * segmentBlocks
                        || bytes >= LARGEST_SEGMENT_BYTES
                        || ends.test(entries.get(i))) {
                    return new Segment(entries.subList(0, i + 1));
                }
            }
        }
        return null;
    }

    /**
     * The runs to cut from a segment.
     *
     * @param shared whether the fleet shares out its history, and so keeps transactions whole in its runs
     * @param byContent whether the mark covers all that the runs are cut from, so that two histories never give unequal runs of one name
     */
    public List<SizedRun> cut(Segment segment, Shards shards, boolean shared, boolean byContent) {
        List<BlockInfo> blocks = segment.finalBlocks();
        long first = blocks.getFirst().height();
        long mark = byContent
                ? mark(segment.entries().stream()
                        .mapToLong(entry -> Shards.mix(
                                2 * entry.sequence() + (entry.abandoned() ? 1 : 0),
                                shards.point(entry.block().digest()))))
                : shards.point(blocks.getLast().hash());
        return indexes.all().stream()
                .map(kind -> {
                    long bytes = kind.estimateBytes(segment.totals(), shared);
                    int bits = Math.min(Shards.SLOT_BITS, partBits(kind, bytes, shared));
                    return new SizedRun(
                            new SortedRun(kind, first, blocks.getLast().height(), mark, bits), 0, bytes);
                })
                .toList();
    }

    /** As usual that is 1,024, just more than the deepest fork that needs no operator. */
    long forkHeights() {
        return 4L * fanIn * segmentBlocks;
    }

    /** A cell of a {@link HeightBitmap} is about as long as a run of the highest level. */
    int cellBits() {
        return HashLayout.bitsOf(segmentBlocks * Math.powExact((long) fanIn, HIGHEST_LEVEL)) - 1;
    }

    static long mark(LongStream words) {
        return words.reduce(0, Shards::mix);
    }

    int partBits(Index kind, long bytes, boolean shared) {
        long largest = kind.isBase() && kind.isHashed() ? HASH_BASE_PART_MULTIPLE * partBytes : partBytes;
        int spread = Math.min(Shards.SLOT_BITS, bitsFor(bytes, partBytes / SMALLEST_PART_SHARE));
        return Math.min(MOST_PART_BITS, Math.max(bitsFor(bytes, largest), shared && kind.isSharded() ? spread : 0));
    }

    private static int bitsFor(long bytes, long partBytes) {
        return Long.SIZE - Long.numberOfLeadingZeros(bytes / partBytes);
    }
}
