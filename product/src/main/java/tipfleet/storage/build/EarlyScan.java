package tipfleet.storage.build;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.DutyCycle;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.run.Segment;
import tipfleet.storage.run.SegmentCutter;
import tipfleet.storage.run.SegmentScan;

/**
 * Scans each block for this replica's parts as soon as it has settled, while its file is still in memory. That spreads most of a cut evenly
 * over the segment's minute. It is only a head start: whatever it lacks or has guessed wrong is cut from the files. One thread owns it.
 */
final class EarlyScan {
    private static final Logger LOG = LoggerFactory.getLogger(EarlyScan.class);

    /** It holds all indexes at once, which for a fifteenth of a full-size segment is about 235 MiB at the end. Shares are uneven. */
    private static final long MOST_BYTES = 384 << 20;

    private final WindowBlocks blocks;
    private final PartFiles files;
    private final DutyCycle pace;
    private @Nullable SegmentScan scan;

    /** The first block of the last segment whose scan has begun. Each segment gets one try. */
    private @Nullable BlockInfo first;

    EarlyScan(WindowBlocks blocks, PartFiles files, DutyCycle pace) {
        this.blocks = blocks;
        this.files = files;
        this.pace = pace;
    }

    /** Scans the next of a segment's final blocks, of which there must be some. Returns false if there is none, or it has given up. */
    boolean advance(List<BlockInfo> finalBlocks, RunPolicy policy, Shards shards, boolean shared) {
        if (!finalBlocks.getFirst().equals(first)) {
            drop();
            first = finalBlocks.getFirst();
            scan = new SegmentScan(likelyParts(finalBlocks, policy, shards, shared), shards, shared, blocks, pace);
        }
        try {
            if (scan != null && scan.blockCount() != finalBlocks.size()) {
                if (scan.leadsTo(finalBlocks, shards, shared) && willFit(scan, policy)) {
                    scan.extendTo(finalBlocks.subList(0, scan.blockCount() + 1));
                    return true;
                }
                drop();
            }
        } catch (IOException e) {
            LOG.debug("the segment from block {} will be scanned when it is complete: {}", first, e.toString());
            drop();
        }
        return false;
    }

    /** Cuts parts of the segment that begins with that block, in the order given, and then frees the memory. A later segment's scan stays. */
    void cut(BlockInfo from, SegmentCutter cutter, List<Part> parts, SegmentCutter.Sink sink) throws IOException {
        if (first != null && first.height() > from.height()) {
            cutter.cut(parts, sink);
            return;
        }
        try {
            if (scan == null) {
                cutter.cut(parts, sink);
            } else {
                cutter.cut(parts, scan, sink);
            }
        } finally {
            drop();
        }
    }

    private void drop() {
        if (scan != null) {
            scan.close();
            scan = null;
        }
    }

    /** Going by the blocks so far. */
    private static boolean willFit(SegmentScan scan, RunPolicy policy) {
        int count = Math.max(1, scan.blockCount());
        return scan.nativeBytes() / count * Math.max(count, policy.segmentBlocks()) <= MOST_BYTES;
    }

    /** The guess is a segment of three quarters of the usual length. A smaller run has wider parts, so their slots include the true ones. */
    private List<Part> likelyParts(List<BlockInfo> finalBlocks, RunPolicy policy, Shards shards, boolean shared) {
        Segment guess = new Segment(IntStream.range(0, Math.ceilDiv(3 * policy.segmentBlocks(), 4))
                .mapToObj(i -> new Settled(i, finalBlocks.get(i % finalBlocks.size()), false))
                .toList());
        return policy.cut(guess, shards, shared, true).stream()
                .filter(each -> !each.run().kind().equals(Indexes.BLOCKS))
                .flatMap(each -> each.run().parts())
                .filter(files::isWanted)
                .toList();
    }
}
