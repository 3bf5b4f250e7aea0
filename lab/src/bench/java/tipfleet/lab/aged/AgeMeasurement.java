package tipfleet.lab.aged;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.search.HistoryUnavailableException;
import tipfleet.storage.search.QueryReads;
import tipfleet.storage.store.Snapshot;

/** Counts what each kind of query costs the archive, and how many requests of the standard mix are refused. A wrong answer throws. */
final class AgeMeasurement {
    private static final int REQUESTS_PER_SECOND = 450;
    /** What a replica gives a query that waits for old history. */
    private static final Duration DEADLINE = Duration.ofMillis(1250);

    private static final Duration NO_DEADLINE = Duration.ofMinutes(5);

    private final SampledFleet fleet;
    private final ComputedHistory history;
    private final RequestCounts requests;
    private final List<OldQueries.Kind> kinds;
    private final SplittableRandom random = new SplittableRandom(1);

    AgeMeasurement(SampledFleet fleet, ComputedHistory history, RequestCounts requests) {
        this.fleet = fleet;
        this.requests = requests;
        this.history = history;
        kinds = new OldQueries(history, slot -> slot == fleet.hashSlot(), slot -> slot == fleet.accountSlot()).kinds();
    }

    /** The mean reads of one query, in all and by what they read. */
    record Cost(String kind, double reads, String details) {}

    /** Asks so many queries of each kind, one at a time. */
    List<Cost> costs(int queries) {
        List<Cost> costs = new ArrayList<>();
        for (OldQueries.Kind kind : kinds) {
            requests.clear();
            for (int i = 0; i < queries; i++) {
                ask(fleet.chooseOwner(random), kind, random, System.nanoTime() + NO_DEADLINE.toNanos());
            }
            Map<String, Long> reads = requests.reads();
            costs.add(new Cost(
                    kind.name(),
                    reads.values().stream().mapToDouble(count -> count).sum() / queries,
                    reads.entrySet().stream()
                            .map(each -> String.format(
                                    Locale.ROOT, "%s %.3f", each.getKey(), (double) each.getValue() / queries))
                            .collect(Collectors.joining(", "))));
        }
        return costs;
    }

    /** For each kind of query, the searches at peers that it adds to 100 requests of the mix. Keys are of all the shards that a replica owns. */
    Map<String, Double> peerSearches(int queries) {
        AgedReplica replica = fleet.firstOwner();
        Map<String, Double> searches = new LinkedHashMap<>();
        for (OldQueries.Kind kind :
                new OldQueries(history, replica.owns(Indexes.TRANSACTIONS), replica.owns(Indexes.HISTORY)).kinds()) {
            long before = fleet.peerSearches();
            for (int i = 0; i < queries && kind.percent() > 0; i++) {
                ask(replica, kind, random, System.nanoTime() + NO_DEADLINE.toNanos());
                searches.put(kind.name(), kind.percent() * (fleet.peerSearches() - before) / queries);
            }
        }
        return searches;
    }

    /** Sends one replica's load, in an open loop. The requests that the window would answer are left out. */
    long refusals(Duration time) throws IOException {
        List<CompletableFuture<Boolean>> refused = new ArrayList<>();
        long startNanos = System.nanoTime();
        for (long at = 0; at < time.toNanos(); at += (long) (random.nextExponential() * 1e9 / REQUESTS_PER_SECOND)) {
            LockSupport.parkNanos(startNanos + at - System.nanoTime());
            long deadlineNanos = startNanos + at + DEADLINE.toNanos();
            for (OldQueries.Kind kind : kinds) {
                if (random.nextDouble(100) < kind.percent()) {
                    refused.add(Parallel.start(random.split(), own -> isRefused(kind, own, deadlineNanos)));
                }
            }
        }
        return Parallel.filter(refused, 1, Parallel::await).size();
    }

    private boolean isRefused(OldQueries.Kind kind, RandomGenerator keys, long deadlineNanos) {
        try {
            ask(fleet.chooseOwner(keys), kind, keys, deadlineNanos);
            return false;
        } catch (HistoryUnavailableException e) {
            return true;
        }
    }

    private static void ask(AgedReplica replica, OldQueries.Kind kind, RandomGenerator keys, long deadlineNanos) {
        try (Snapshot snapshot = replica.pin()) {
            if (!QueryReads.waiting(deadlineNanos, () -> kind.isRight().test(snapshot, keys))) {
                throw new IllegalStateException("a wrong answer: " + kind.name());
            }
        }
    }
}
