package tipfleet.storage.parts;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.Parallel;
import tipfleet.runtime.os.ReadMeter;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.PartReader;

/**
 * Searches parts in the archive, with no thread to wait for them. A search stops at the first range that it lacks, and runs again when that
 * has come. Most take one or two reads, and {@link ReadAhead} keeps the longest to a few. Any thread may use it.
 *
 * <p>Headers, filters and directories are cached under their parts' names. They are 1.3% of a part, and with them a search reads the archive
 * only for the runs that have its key.
 */
public final class PartSearches {
    /** The query that waits is charged for what it gets, since that is the same from any source. */
    private static final ReadMeter UNMETERED = new ReadMeter() {
        @Override
        protected void charged(long bytes) {}
    };

    /** Reads one part. It gives fewer bytes than were asked for only at the part's end. */
    @FunctionalInterface
    public interface Source {
        CompletableFuture<byte[]> read(long position, int length);
    }

    private record Range(long position, int length) {}

    /** Ends an attempt. It is an IOException only because those pass through a part's reader. */
    private static final class Lacking extends IOException {
        private static final long serialVersionUID = 1;

        final transient Range range;
        final boolean isChunk;

        Lacking(Range range, boolean isChunk) {
            this.range = range;
            this.isChunk = isChunk;
        }

        @Override
        public synchronized Throwable fillInStackTrace() {
            return this;
        }
    }

    private final ChunkCache chunks;

    /** The cache takes up to that much memory outside the heap. */
    public PartSearches(long cacheBytes) {
        chunks = new ChunkCache(cacheBytes);
    }

    /**
     * Never blocks. The result fails as the source does, or with a {@link DamagedFileException}.
     *
     * @param search may be run several times, so it must have no effects
     */
    public <R> CompletableFuture<R> search(
            Part part, Shards shards, Source source, Parallel.Call<PartReader, R> search) {
        return new Job<>(part, shards, source, search).attempt();
    }

    /** One search. It has one attempt or one read under way, so it needs no lock. */
    private final class Job<R> {
        private final Part part;
        private final Shards shards;
        private final Source source;
        private final Parallel.Call<PartReader, R> search;
        private final Map<Range, byte[]> fetched = new HashMap<>();
        private final List<ChunkCache.Held> retained = new ArrayList<>();
        private boolean usesCache = true;

        Job(Part part, Shards shards, Source source, Parallel.Call<PartReader, R> search) {
            this.part = part;
            this.shards = shards;
            this.source = source;
            this.search = search;
        }

        CompletableFuture<R> attempt() {
            return UNMETERED.measure(this::searchWhatIsHere).get();
        }

        /** Returns the next step, which must run outside the meter, since whatever waits for the result may run within it. */
        private Supplier<CompletableFuture<R>> searchWhatIsHere() {
            try {
                var bytes = new ChunkedBytes(
                        part, this::chunk, new ReadAhead((position, length) -> take(position, length, false)));
                R found = search.with(PartReader.open(part, shards, bytes));
                return () -> CompletableFuture.completedFuture(found);
            } catch (Lacking lacking) {
                return () -> fetch(lacking);
            } catch (DamagedFileException e) {
                return usesCache ? this::startAfresh : () -> CompletableFuture.failedFuture(e);
            } catch (IOException e) {
                return () -> CompletableFuture.failedFuture(e);
            } finally {
                retained.forEach(ChunkCache.Held::release);
                retained.clear();
            }
        }

        private CompletableFuture<R> fetch(Lacking lacking) {
            Range range = lacking.range;
            return source.read(range.position(), range.length()).thenCompose(bytes -> {
                fetched.put(range, bytes);
                if (lacking.isChunk && usesCache) {
                    chunks.put(part, range.position(), bytes);
                }
                return attempt();
            });
        }

        /** A cached chunk may be damaged, or a replica may have replaced the object with its own, so that the chunks no longer fit it. */
        private CompletableFuture<R> startAfresh() {
            usesCache = false;
            chunks.forget(part);
            fetched.clear();
            return attempt();
        }

        private ByteBuffer chunk(long position, int length) throws Lacking {
            ChunkCache.Held held = usesCache ? chunks.retain(part, position) : null;
            if (held == null) {
                return ByteBuffer.wrap(take(position, length, true));
            }
            retained.add(held);
            return held.bytes();
        }

        private byte[] take(long position, int length, boolean isChunk) throws Lacking {
            Range range = new Range(position, length);
            byte[] bytes = fetched.get(range);
            if (bytes == null) {
                throw new Lacking(range, isChunk);
            }
            return bytes;
        }
    }
}
