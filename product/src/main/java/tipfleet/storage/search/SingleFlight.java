package tipfleet.storage.search;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import tipfleet.storage.run.Search;

/**
 * Lets equal searches share one that is under way. A query that has asked an owner, and then starts again on a thread that may wait,
 * would otherwise ask twice. Any thread may use it.
 */
public final class SingleFlight implements PeerSearch {
    private final PeerSearch peers;
    private final Map<Search, CompletableFuture<Findings>> underWay = new ConcurrentHashMap<>();

    public SingleFlight(PeerSearch peers) {
        this.peers = peers;
    }

    @Override
    public CompletableFuture<Findings> ask(List<String> owners, Search search) {
        var start = new CompletableFuture<Search>();
        CompletableFuture<Findings> mine = start.thenCompose(_ -> peers.ask(owners, search))
                .whenComplete((_, _) -> {
                    var _ = underWay.remove(search);
                });
        CompletableFuture<Findings> earlier = underWay.putIfAbsent(search, mine);
        if (earlier != null) {
            return earlier;
        }
        start.complete(search);
        return mine;
    }
}
