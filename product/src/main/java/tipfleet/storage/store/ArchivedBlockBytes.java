package tipfleet.storage.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.storage.blockfile.ByteSource;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.search.HistoryUnavailableException;
import tipfleet.storage.search.Need;
import tipfleet.storage.search.NeedSource;
import tipfleet.storage.search.NotCoveredException;
import tipfleet.storage.search.QueryReads;
import tipfleet.storage.search.Supplies.Held;
import tipfleet.storage.search.Supply;

/**
 * Reads the block files that this disk lacks, as needs of the present query. Each round is slow, so it reads ahead: further as a scan
 * goes on. Any thread may use it.
 */
final class ArchivedBlockBytes {
    private static final int CACHED_RANGES = 1024;
    private static final int READ_AHEAD_GROWTH = 4;
    private static final int MOST_DISTRUSTED = 4096;

    /** A host needs a few seconds to fetch a file again, and a scrub may mend the archive's. */
    private static final Duration REMEMBERED_FOR = Duration.ofMinutes(1);

    /** The digest alone will not do, since the blocks of a computed archive share one. */
    private record Start(BlockInfo block, long position) {}

    private final NeedSource own;
    private final AtomicReference<@Nullable BlockInfo> suspect = new AtomicReference<>();

    /** The shortest ranges that were read lately. */
    private final Cache<Start, Held> recent = lately(CACHED_RANGES);

    /** The blocks whose bytes have failed their check. */
    private final Cache<BlockInfo, Boolean> distrusted = lately(MOST_DISTRUSTED);

    /** @param own meets the needs of queries that have no other source */
    ArchivedBlockBytes(NeedSource own) {
        this.own = own;
    }

    /** Each of its reads is a {@link QueryReads#step}. */
    ByteSource of(BlockInfo block) {
        return (position, into) -> {
            if (position < 0 || position + into.length > block.sizeBytes()) {
                throw new DamagedFileException("the file ends before byte " + (position + into.length));
            }
            QueryReads reads = QueryReads.current();
            if (reads == null) {
                fillFromCache(block, position, into);
            } else {
                boolean _ = reads.step(() -> fill(block, position, into, reads));
            }
        };
    }

    /** Some of the block's bytes have failed their check. They must be read again, or a mended file would stay refused. */
    void damaged(BlockInfo block) {
        distrusted.put(block, true);
        suspect.set(block);
        recent.asMap().keySet().removeIf(start -> start.block().equals(block));
        QueryReads reads = QueryReads.current();
        if (reads != null) {
            reads.supplies().forget(block);
        }
    }

    /** A block whose copy in the archive should be checked. */
    @Nullable
    BlockInfo takeSuspect() {
        return suspect.getAndSet(null);
    }

    private void fillFromCache(BlockInfo block, long position, byte[] into) {
        Held span = recent.getIfPresent(new Start(block, position));
        if (span == null || span.bytes().length() < into.length) {
            throw new NotCoveredException();
        }
        copy(span, position, into, position);
    }

    /** Copies what the query has, and notes needs for the rest. */
    private boolean fill(BlockInfo block, long position, byte[] into, QueryReads reads) {
        boolean afterDamage = distrusted.getIfPresent(block) != null;
        long end = position + into.length;
        boolean lacks = false;
        for (long from = position; from < end; ) {
            List<Held> spans = reads.supplies().spansOf(block);
            Held span = null;
            int ahead = 0;
            for (Held each : spans) {
                if (afterDamage && each.need() == null) {
                    // It may come from the same damaged copy.
                    continue;
                }
                if (each.position() <= from && from < each.end() && (span == null || each.end() > span.end())) {
                    span = each;
                } else if (each.end() == from) {
                    ahead = Math.max(ahead, READ_AHEAD_GROWTH * each.bytes().length());
                }
            }
            span = span != null ? span : cached(block, from, reads);
            if (span != null) {
                remember(span);
                from = copy(span, from, into, position);
            } else {
                long wanted = Math.max(end - from, Math.max(Need.SHORTEST_RANGE_BYTES, ahead));
                int length = (int) Math.min(Math.min(wanted, Need.LONGEST_RANGE_BYTES), block.sizeBytes() - from);
                ask(new Need.BlockRange(block, from, length, afterDamage), reads);
                lacks = true;
                from += length;
            }
        }
        if (lacks) {
            throw new NotCoveredException();
        }
        return true;
    }

    /** The query keeps what it finds, since the cache may have dropped it by the next run. */
    private @Nullable Held cached(BlockInfo block, long position, QueryReads reads) {
        Held span = recent.getIfPresent(new Start(block, position));
        if (span != null) {
            reads.supplies().add(span);
        }
        return span;
    }

    /** Only for bytes that a reader is about to check. A read ahead that nobody uses could otherwise leave damage here. */
    private void remember(Held span) {
        if (span.need() != null && span.bytes().length() <= Need.SHORTEST_RANGE_BYTES) {
            recent.asMap().putIfAbsent(new Start(span.block(), span.position()), span);
        }
    }

    /** A supply that has arrived and left no span is a failure. */
    private void ask(Need.BlockRange need, QueryReads reads) {
        Supply supply = reads.ask(need, own, false);
        if (supply == Supply.Failure.MISSING || supply == Supply.Failure.SUSPECT) {
            suspect.set(need.block());
        }
        if (supply != null) {
            String why = supply instanceof Supply.Failure failure ? failure.toString() : "cut short";
            throw new HistoryUnavailableException("block " + need.block() + " in the archive is " + why, null);
        }
    }

    /** Copies from that position on, into an array that begins at another, and returns the position after the last byte. */
    private static long copy(Held span, long from, byte[] into, long start) {
        Bytes bytes = span.bytes();
        int count = (int) (Math.min(span.end(), start + into.length) - from);
        System.arraycopy(bytes.array(), (int) (from - span.position()), into, (int) (from - start), count);
        return from + count;
    }

    private static <K, V> Cache<K, V> lately(int most) {
        return Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumSize(most)
                .expireAfterWrite(REMEMBERED_FOR)
                .build();
    }
}
