package tipfleet.storage.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.BlockIndex;
import tipfleet.storage.blockfile.EncodedTransaction;

/** Cuts parts of runs from a segment's block files. It reads the blocks once for many parts of one run. */
public final class SegmentCutter {
    /** About the most native memory that one pass over the blocks takes. */
    private static final long PASS_BYTES = 160 << 20;

    /** A run's entries take at most about this share of their blocks' size, while they are pointers. */
    private static final int BLOCK_BYTES_PER_ENTRY_BYTE = 5;

    private static final int ENTRIES_PER_PAUSE = 1024;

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
    private final DutyCycle pace;

    public SegmentCutter(Segment segment, Shards shards, Blocks blocks, DutyCycle pace) {
        this.segment = segment;
        this.finalBlocks = segment.finalBlocks();
        this.shards = shards;
        this.blocks = blocks;
        this.pace = pace;
    }

    /** Cuts parts of one run. Transactions come as pointers, which {@link #body} follows. */
    public void cut(List<Part> parts, Sink sink) throws IOException {
        SortedRun run = parts.getFirst().run();
        long partBytes = segment.bytes() / BLOCK_BYTES_PER_ENTRY_BYTE / run.partCount() + 1;
        int perPass = Math.clamp(PASS_BYTES / partBytes, 1, parts.size());
        for (int from = 0; from < parts.size(); from += perPass) {
            List<Part> some = parts.subList(from, Math.min(parts.size(), from + perPass));
            try (SortBuffer buffer = new SortBuffer(some, shards)) {
                fill(buffer, run);
                for (Part part : some) {
                    sink.accept(part, buffer.sorted(part));
                }
            }
        }
    }

    public EncodedTransaction body(long height, int position) throws IOException {
        BlockInfo block = finalBlocks.get((int) (height - finalBlocks.getFirst().height()));
        return blocks.read(block, file -> file.transaction(position));
    }

    private void fill(SortBuffer buffer, SortedRun run) throws IOException {
        if (run.kind() == RunKind.BLOCKS) {
            addRecords(buffer, run);
            return;
        }
        for (BlockInfo block : finalBlocks) {
            blocks.read(block, file -> {
                if (run.kind().isSharded()) {
                    addPointers(buffer, file, run.kind());
                } else {
                    addStates(buffer, file);
                }
                return file;
            });
        }
    }

    /** An abandoned block's own height may lie outside the run, so its record is filed under the run's first. */
    private void addRecords(SortBuffer buffer, SortedRun run) {
        for (Settled entry : segment.entries()) {
            List<RunKey> keys =
                    new ArrayList<>(List.of(RunKey.of(shards, entry.block().hash())));
            if (!entry.abandoned()) {
                keys.add(RunKey.ofHeight(shards, entry.block().height()));
            }
            for (RunKey key : keys) {
                if (buffer.wants(key.point())) {
                    long height =
                            entry.abandoned() ? run.first() : entry.block().height();
                    buffer.add(key, height, 0, SettledRecord.BYTES).put(SettledRecord.encode(entry));
                }
            }
        }
    }

    private void addPointers(SortBuffer buffer, BlockFile file, RunKind kind) throws IOException {
        long height = file.info().height();
        file.scan(transaction -> {
            if (kind == RunKind.TRANSACTIONS) {
                addPointer(buffer, RunKey.of(shards, transaction.hash()), height, transaction);
            } else {
                for (Address party : transaction.parties()) {
                    addPointer(buffer, RunKey.of(shards, party), height, transaction);
                }
            }
            if (transaction.index() % ENTRIES_PER_PAUSE == 0) {
                pace.pause();
            }
            return true;
        });
    }

    private static void addPointer(SortBuffer buffer, RunKey key, long height, EncodedTransaction transaction) {
        if (buffer.wants(key.point())) {
            buffer.add(key, height, transaction.index(), TransactionValue.POINTER_BYTES)
                    .putInt(transaction.position());
        }
    }

    private void addStates(SortBuffer buffer, BlockFile file) throws IOException {
        BlockIndex.AccountCursor account = file.loadIndex().accounts();
        for (int count = 0; account.next(); count++) {
            RunKey key = RunKey.of(shards, account.address());
            if (buffer.wants(key.point())) {
                ByteBuffer state = account.state();
                buffer.add(key, file.info().height(), 0, state.remaining()).put(state);
            }
            if (count % ENTRIES_PER_PAUSE == 0) {
                pace.pause();
            }
        }
    }
}
