package tipfleet.storage.store;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.blockfile.ByteSource;
import tipfleet.storage.history.HistoryUnavailableException;
import tipfleet.storage.history.Parallel;
import tipfleet.storage.history.SlowReads;

/** A block's file in the archive, for one query. Each call there is slow, so it reads ahead: further as a scan goes on. */
final class ArchivedBlockBytes implements ByteSource {
    private static final int LEAST_READ_BYTES = 8 * 1024;
    private static final int MOST_READ_AHEAD_BYTES = 1 << 20;

    private record Span(long position, int length, CompletableFuture<byte[]> bytes) {
        boolean has(long from, int count) {
            return position <= from && from + count <= position + length && !bytes.isCompletedExceptionally();
        }
    }

    private final BlockInfo block;
    private final ArchivedBlocks archive;
    private final LongAdder reads;
    private volatile @Nullable Span last;

    ArchivedBlockBytes(BlockInfo block, ArchivedBlocks archive, LongAdder reads) {
        this.block = block;
        this.archive = archive;
        this.reads = reads;
    }

    /** Starts to fetch the bytes at that position, and does not wait. */
    void prefetch(long position) {
        last = fetch(position, LEAST_READ_BYTES);
    }

    @Override
    public void read(long position, byte[] into) throws IOException {
        Span span = last;
        if (span == null || !span.has(position, into.length)) {
            int ahead = span != null && span.has(position, 0) ? Math.min(MOST_READ_AHEAD_BYTES, 4 * span.length()) : 0;
            span = fetch(position, Math.max(into.length, Math.max(LEAST_READ_BYTES, ahead)));
            last = span;
        }
        try {
            System.arraycopy(Parallel.await(span.bytes()), (int) (position - span.position()), into, 0, into.length);
        } catch (IOException e) {
            throw new HistoryUnavailableException(
                    "cannot read block " + block + " in the archive: " + e.getMessage(), e);
        }
    }

    private Span fetch(long position, int wanted) {
        int length = Math.clamp(block.sizeBytes() - position, 0, wanted);
        ByteSource source = archive.source(block, SlowReads.timeLeft());
        reads.increment();
        return new Span(position, length, Parallel.start(new byte[length], bytes -> {
            source.read(position, bytes);
            return bytes;
        }));
    }
}
