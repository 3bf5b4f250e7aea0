package tipfleet.storage.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.CurrentClient;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.Deadline;
import tipfleet.storage.blockfile.ByteSource;
import tipfleet.storage.parts.ArchiveTurns;
import tipfleet.storage.search.HistoryUnavailableException;
import tipfleet.storage.search.NotCoveredException;
import tipfleet.storage.search.SlowReads;

/** A block's file at a history host or in the archive, for one query or a shared index. Each call there is slow, so it reads ahead: further as a scan goes on. */
final class ArchivedBlockBytes implements ByteSource {
    private static final int LEAST_READ_BYTES = 8 * 1024;
    private static final int MOST_READ_AHEAD_BYTES = 1 << 20;

    /** Bytes that were asked for when damage had been reported so many times. */
    private record Span(long position, int length, CompletableFuture<byte[]> bytes, long damageReports) {
        boolean has(long from, int count) {
            return position <= from && from + count <= position + length && !bytes.isCompletedExceptionally();
        }
    }

    private final BlockInfo block;
    private final Reads reads;
    private volatile @Nullable Span last;

    /** The archive's blocks for all queries, with the short ranges that were read lately. */
    static final class Reads {
        private static final int CACHED_RANGES = 1024;

        private record Range(Hash block, long position, int length) {}

        private final ArchivedBlocks archive;
        private final HostedBlocks hosts;
        private final LongAdder count;
        private final ArchiveTurns turns;
        private final AtomicReference<@Nullable BlockInfo> suspect = new AtomicReference<>();

        private final AtomicLong damageReports = new AtomicLong();

        /** Entries expire, since the archive may have given damaged bytes that a scrub then mends. */
        private final Cache<Range, byte[]> recent = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumSize(CACHED_RANGES)
                .expireAfterWrite(Duration.ofMinutes(1))
                .build();

        Reads(ArchivedBlocks archive, HostedBlocks hosts, LongAdder count, ArchiveTurns turns) {
            this.hosts = hosts;
            this.turns = turns;
            this.archive = archive;
            this.count = count;
        }

        ArchivedBlockBytes of(BlockInfo block) {
            return new ArchivedBlockBytes(block, this);
        }

        void suspect(BlockInfo block) {
            suspect.set(block);
        }

        /** Some of the block's bytes have failed their check. They must be read again, or a mended file would stay refused. */
        void damaged(BlockInfo block) {
            hosts.damaged(block);
            suspect(block);
            recent.asMap().keySet().removeIf(range -> range.block().equals(block.hash()));
            damageReports.incrementAndGet();
        }

        @Nullable
        BlockInfo takeSuspect() {
            return suspect.getAndSet(null);
        }

        private CompletableFuture<byte[]> start(BlockInfo block, long position, int length) {
            Range range = new Range(block.hash(), position, length);
            byte[] cached = recent.getIfPresent(range);
            if (cached != null) {
                return CompletableFuture.completedFuture(cached);
            }
            long deadlineNanos = System.nanoTime() + SlowReads.timeLeft().toNanos();
            InetAddress client = CurrentClient.get();
            return hosts.read(block, position, length)
                    .thenCompose(hosted -> hosted.isPresent()
                            ? CompletableFuture.completedFuture(hosted.get())
                            : Parallel.start(
                                    range,
                                    _ -> CurrentClient.callAs(
                                            client,
                                            () -> turns.read(
                                                    deadlineNanos,
                                                    timeout -> read(block, position, length, timeout)))));
        }

        /** Only for bytes that a reader is about to check. A read ahead that nobody uses could otherwise leave damage here. */
        private void remember(BlockInfo block, long position, byte[] bytes) {
            if (bytes.length <= LEAST_READ_BYTES) {
                recent.asMap().putIfAbsent(new Range(block.hash(), position, bytes.length), bytes);
            }
        }

        private byte[] read(BlockInfo block, long position, int length, Duration timeout) throws IOException {
            count.increment();
            byte[] bytes = new byte[length];
            Deadline deadline = Deadline.after(timeout.dividedBy(2));
            try {
                archive.source(block, timeout).read(position, bytes);
                return bytes;
            } catch (IOException e) {
                // A read that only ran out of time says that the archive is busy, and a check would add to that.
                if (System.nanoTime() - deadline.nanos() < 0) {
                    suspect(block);
                }
                throw e;
            }
        }
    }

    private ArchivedBlockBytes(BlockInfo block, Reads reads) {
        this.block = block;
        this.reads = reads;
    }

    @Override
    public void read(long position, byte[] into) throws IOException {
        Span span = last;
        if (span == null || !span.has(position, into.length) || span.damageReports() != reads.damageReports.get()) {
            int ahead = span != null && span.has(position, 0) ? Math.min(MOST_READ_AHEAD_BYTES, 4 * span.length()) : 0;
            span = fetch(position, Math.max(into.length, Math.max(LEAST_READ_BYTES, ahead)));
            last = span;
        }
        if (!span.bytes().isDone() && !SlowReads.areAllowed()) {
            // Queries share a block's index, so this may be another's read, and the caller an event loop.
            throw new NotCoveredException();
        }
        try {
            byte[] bytes = Parallel.await(span.bytes());
            reads.remember(block, span.position(), bytes);
            System.arraycopy(bytes, (int) (position - span.position()), into, 0, into.length);
        } catch (IOException e) {
            throw new HistoryUnavailableException(
                    "cannot read block " + block + " in the archive: " + e.getMessage(), e);
        }
    }

    private Span fetch(long position, int wanted) {
        int length = Math.clamp(block.sizeBytes() - position, 0, wanted);
        long damageReports = reads.damageReports.get();
        return new Span(position, length, reads.start(block, position, length), damageReports);
    }
}
