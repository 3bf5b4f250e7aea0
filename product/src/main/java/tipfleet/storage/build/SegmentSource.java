package tipfleet.storage.build;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.UnreadableObjectException;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.parity.ProtectedBlocks;
import tipfleet.storage.run.CompactionFilter;
import tipfleet.storage.run.DutyCycle;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.run.Segment;
import tipfleet.storage.run.SegmentCutter;

/** Builds a segment's runs from its block files. */
final class SegmentSource implements PartSource {
    private static final int LOOK_UPS_AT_ONCE = 64;

    /** A busy small host reads blocks back and adds them to their parity at about 25 MB/s. */
    private static final long READ_BACK_NANOS_PER_BYTE = 40;

    private final Shards shards;
    private final WindowBlocks blocks;
    private final PartFiles files;
    private final DutyCycle pace;
    private final SegmentCutter cutter;
    private final EarlyScan early;
    private final CompactionFilter compaction;
    private final ProtectedBlocks protection;
    private final Consumer<BlockInfo> onPassedOver;
    private final List<BlockInfo> served;
    private final List<BlockInfo> finalBlocks;
    private boolean archived;

    /** With {@code whole}, runs keep transactions themselves, so that an owner needs no block file to answer. */
    SegmentSource(
            Segment segment,
            Shards shards,
            RunPolicy policy,
            boolean whole,
            WindowBlocks blocks,
            ProtectedBlocks protection,
            Consumer<BlockInfo> onPassedOver,
            PartFiles files,
            EarlyScan early,
            DutyCycle pace) {
        this.early = early;
        this.shards = shards;
        this.blocks = blocks;
        this.files = files;
        this.pace = pace;
        cutter = new SegmentCutter(segment, shards, whole, blocks, pace);
        compaction = new CompactionFilter(policy, whole ? cutter::body : null);
        finalBlocks = segment.finalBlocks();
        this.protection = protection;
        this.onPassedOver = onPassedOver;
        served = segment.entries().stream().map(Settled::block).toList();
    }

    @Override
    public boolean isAtHand(Part part) {
        return true;
    }

    /** A cut would read every borrowed block in the archive. The parts that other owners cut are a sixth of that, or less. */
    @Override
    public boolean takesTurns() {
        return finalBlocks.stream().noneMatch(blocks::isBorrowed);
    }

    /** A stand-in has cut the part already, unless no replica keeps it. One pass over the blocks cuts all such parts. */
    @Override
    public boolean isCheapToStandIn() {
        return true;
    }

    @Override
    public int batchSize() {
        return Integer.MAX_VALUE;
    }

    @Override
    public void build(List<Part> parts, Receiver receiver) throws IOException {
        early.cut(finalBlocks.getFirst(), cutter, parts, (part, entries) -> {
            try (PartFiles.Draft draft = files.write(
                    part, shards, pace, writer -> compaction.write(part.run().kind(), entries, writer))) {
                receiver.accept(draft);
            }
        });
    }

    @Override
    public long archivingNanos() {
        return served.stream().mapToLong(BlockInfo::sizeBytes).sum() * READ_BACK_NANOS_PER_BYTE;
    }

    @Override
    public synchronized void archiveTargets() throws IOException {
        if (!archived) {
            // Those that a rewind has abandoned may be many, and were mostly sealed before.
            List<BlockInfo> bare = new ArrayList<>(served);
            bare.removeAll(protection.withParity(served.stream()
                    .filter(block -> !finalBlocks.contains(block))
                    .toList()));
            try {
                protection.protect(bare, this::upload, files);
            } catch (UnreadableObjectException e) {
                // The rest have their parity, and the scrub goes on checking the abandoned tip that was passed over.
            }
            blocks.archiveMembers(finalBlocks);
            archived = true;
        }
    }

    @Override
    public synchronized void confirmTargets() throws IOException {
        archived &= !Parallel.map(finalBlocks, LOOK_UPS_AT_ONCE, blocks::isInArchive)
                .contains(false);
        archiveTargets();
    }

    /** Sealing waits for a final block, but not for an abandoned tip. A replica that has that one uploads it, with a spare. */
    private boolean upload(BlockInfo block) throws IOException {
        try {
            blocks.replace(block);
            return true;
        } catch (DamagedFileException | NoSuchFileException e) {
            if (finalBlocks.contains(block)) {
                throw e;
            }
            onPassedOver.accept(block);
            return false;
        }
    }
}
