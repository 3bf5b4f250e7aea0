package tipfleet.storage.run;

import java.util.Collection;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import tipfleet.protocol.chain.BlockInfo;

/** Consecutive heights, with both ends included. There are none if the last is below the first. */
public record HeightRange(long first, long last) {
    /** The least that hold all those blocks. */
    public static HeightRange of(Collection<BlockInfo> blocks) {
        LongSummaryStatistics all = blocks.stream().mapToLong(BlockInfo::height).summaryStatistics();
        return new HeightRange(all.getMin(), all.getMax());
    }

    public long count() {
        return last < first ? 0 : last - first + 1;
    }

    public boolean contains(long height) {
        return first <= height && height <= last;
    }

    public boolean meets(SortedRun run) {
        return Math.max(first, run.first()) <= Math.min(last, run.last());
    }

    /** The least that hold both these and the others. */
    public HeightRange span(HeightRange others) {
        return new HeightRange(Math.min(first, others.first), Math.max(last, others.last));
    }

    public LongStream stream() {
        return LongStream.rangeClosed(first, last);
    }
}
