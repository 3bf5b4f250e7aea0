package tipfleet.serving.answer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import tipfleet.runtime.os.ColdReadException;
import tipfleet.runtime.os.PageCache;
import tipfleet.serving.admission.Workers;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.needs.SearchFrames;
import tipfleet.storage.run.Search;
import tipfleet.storage.search.Findings;

/**
 * Answers the searches of gateways and other replicas from this disk alone. A search needs no tip and waits for no other machine, so it is
 * answered even while this replica refuses queries. Any event loop may use it.
 */
public final class DiskSearches {
    private static final ThreadLocal<PageCache> PAGE_CACHE = ThreadLocal.withInitial(PageCache::new);

    private final Function<Search, Findings> history;
    private final Workers diskReaders;
    private final Map<EventLoop, DiskWaits> waits = new ConcurrentHashMap<>();

    public DiskSearches(Function<Search, Findings> history, Workers diskReaders) {
        this.history = history;
        this.diskReaders = diskReaders;
    }

    /**
     * Reads a search from all of the buffer, and throws if it is malformed. Call it on that loop, where the result then completes, often at
     * once. If this release lacks the index, or too many searches wait for the disk, the answer is that nothing was searched.
     */
    public CompletableFuture<Findings> answer(ByteBuf encoded, InetAddress client, EventLoop loop) {
        Search search = SearchFrames.readSearch(encoded, Indexes.STANDARD);
        if (!search.kind().isKnown()) {
            return CompletableFuture.completedFuture(Findings.none(search));
        }
        Attempt attempt = new Attempt(search, client, loop);
        attempt.onLoop();
        return attempt.result;
    }

    private final class Attempt {
        private final CompletableFuture<Findings> result = new CompletableFuture<>();
        private final Search search;
        private final InetAddress client;
        private final EventLoop loop;
        private int tries;

        Attempt(Search search, InetAddress client, EventLoop loop) {
            this.search = search;
            this.client = client;
            this.loop = loop;
        }

        void onLoop() {
            try {
                result.complete(PAGE_CACHE.get().only(() -> history.apply(search)));
            } catch (ColdReadException e) {
                if (e.isFetching() && tries < DiskWaits.MOST_TRIES) {
                    waits.computeIfAbsent(loop, DiskWaits::new).retry(tries++, this::onLoop);
                } else if (!diskReaders.offer(client, 0, this::onThread)) {
                    result.complete(Findings.none(search));
                }
            } catch (RuntimeException e) {
                result.completeExceptionally(e);
            }
        }

        private void onThread() {
            try {
                Findings findings = history.apply(search);
                Loops.offer(loop, () -> result.complete(findings));
            } catch (RuntimeException e) {
                Loops.offer(loop, () -> result.completeExceptionally(e));
            }
        }
    }
}
