package tipfleet.serving.peer;

import io.netty.channel.EventLoop;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Stalls;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.hedge.RetryBudget;
import tipfleet.runtime.net.Network;
import tipfleet.serving.answer.Loops;
import tipfleet.storage.run.Search;
import tipfleet.storage.search.Findings;
import tipfleet.storage.search.PeerSearch;

/** A replica's links to other replicas, for the needs that no gateway meets. Any thread may use it. */
public final class SearchLinks implements PeerSearch, AutoCloseable {
    private final Network network;
    private final EventLoop loop;
    private final OwnerSearches searches;

    // The loop owns these.
    private final Map<String, SearchLink> links = new HashMap<>();
    private Map<String, Endpoint> endpoints = Map.of();

    /** A search that begins on that loop needs no other thread, so it should be one that answers queries. */
    public SearchLinks(Network network, EventLoop loop) {
        this.network = network;
        this.loop = loop;
        searches = new OwnerSearches(loop, new OnLoop(), new RetryBudget());
    }

    /** Searches sent, hedges included. */
    public long calls() {
        return searches.sent();
    }

    /** Names the query port of each live replica. */
    public void replicasChanged(Map<String, Endpoint> live) {
        Loops.offer(loop, () -> {
            endpoints = live;
            for (String id : List.copyOf(links.keySet())) {
                SearchLink link = links.get(id);
                if (link != null && !link.endpoint().equals(live.get(id))) {
                    links.remove(id);
                    link.close();
                }
            }
        });
    }

    @Override
    public CompletableFuture<Findings> ask(List<String> owners, Search search) {
        return searches.ask(owners, "", search);
    }

    @Override
    public void close() {
        replicasChanged(Map.of());
    }

    private final class OnLoop implements OwnerLinks {
        /** Asking last those that have stalled costs no extra search. */
        @Override
        public List<String> inOrder(List<String> ids, String askingReplica) {
            long nowNanos = System.nanoTime();
            return ids.stream()
                    .sorted(Comparator.comparing(id -> silenceNanos(id, nowNanos) > Stalls.NANOS))
                    .toList();
        }

        @Override
        public long silenceNanos(String id, long nowNanos) {
            SearchLink link = links.get(id);
            return link == null ? 0 : link.silenceNanos(nowNanos);
        }

        @Override
        public boolean search(String id, Search search, Consumer<@Nullable Findings> answer) {
            Endpoint endpoint = endpoints.get(id);
            return endpoint != null
                    && links.computeIfAbsent(id, _ -> new SearchLink(network, loop, endpoint))
                            .ask(search, answer);
        }
    }
}
