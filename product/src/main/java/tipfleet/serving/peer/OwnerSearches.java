package tipfleet.serving.peer;

import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Stalls;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.FairBudget;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.os.CurrentClient;
import tipfleet.storage.run.Search;
import tipfleet.storage.search.Findings;
import tipfleet.storage.search.HistoryUnavailableException;
import tipfleet.storage.search.PeerSearch;

/**
 * Asks a key's owners in turn. One that is unreachable, or has only the newer runs, hands on to the next at once. One that
 * is slow gets a hedge beside it.
 *
 * <p>When a whole fleet is short of processor time, every owner is slow, and more calls would only make it slower. So
 * hedges are paid for from a budget that ordinary searches fill, and so is turning to the archive because owners are
 * slow. Past the budget, or with too many searches under way, a search is refused. One that some owner has answered promptly needs no
 * budget, since the silent ones are then more likely cut off, as in the second after a zone is lost. Nor does it wait for an
 * owner that has been silent for long already.
 */
public final class OwnerSearches implements PeerSearch, AutoCloseable {
    /** About twice a slow round trip between small machines. */
    private static final long HEDGE_NANOS = 8_000_000;

    /** An owner that is silent for longer is paused or cut off, and the next is asked whatever the budget. */
    private static final long FAIL_OVER_NANOS = 250_000_000;

    private static final int SEARCHES_PER_HEDGE = 20;
    private static final int MOST_SAVED_HEDGES = 50;
    private static final int MOST_UNDER_WAY = 512;
    private static final int MOST_ASKED = 3;

    private final Network network;
    private final EventLoop loop;
    private final LongAdder calls = new LongAdder();
    private final FairBudget underWay = new FairBudget(MOST_UNDER_WAY);
    private final Map<String, SearchLink> links = new HashMap<>();
    private Map<String, Endpoint> endpoints = Map.of();
    private int credit = SEARCHES_PER_HEDGE * MOST_SAVED_HEDGES;

    /** A search that begins on that loop needs no other thread, so it should be one that answers queries. */
    public OwnerSearches(Network network, EventLoop loop) {
        this.network = network;
        this.loop = loop;
    }

    /** Searches sent, hedges included. */
    public long calls() {
        return calls.sum();
    }

    /** Names the query port of each live replica. */
    public void replicasChanged(Map<String, Endpoint> live) {
        onLoop(() -> {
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
        Race race = new Race(owners, search);
        if (!onLoop(race::start)) {
            race.refuse("the replica is stopping");
        }
        return race.result;
    }

    @Override
    public void close() {
        replicasChanged(Map.of());
    }

    private boolean onLoop(Runnable task) {
        try {
            if (loop.inEventLoop()) {
                task.run();
            } else {
                loop.execute(task);
            }
            return true;
        } catch (RejectedExecutionException e) {
            return false;
        }
    }

    private boolean takeHedge() {
        boolean affordable = credit >= SEARCHES_PER_HEDGE;
        credit -= affordable ? SEARCHES_PER_HEDGE : 0;
        return affordable;
    }

    private @Nullable SearchLink link(String id) {
        Endpoint endpoint = endpoints.get(id);
        return endpoint == null ? null : links.computeIfAbsent(id, _ -> new SearchLink(network, loop, endpoint));
    }

    private final class Race {
        private final CompletableFuture<Findings> result = new CompletableFuture<>();
        private final List<String> unasked = new ArrayList<>();
        private final InetAddress client = CurrentClient.get();
        private final List<String> owners;
        private final Search search;
        private Findings best;
        private final long startNanos = System.nanoTime();
        private boolean anyWasPrompt;
        private int pending;
        private @Nullable Future<?> timer;

        Race(List<String> owners, Search search) {
            this.owners = owners;
            this.search = search;
            this.best = Findings.none(search);
        }

        void start() {
            if (!underWay.tryTake(client, 1)) {
                refuse("too many searches are waiting for other replicas");
                return;
            }
            owners.stream().filter(endpoints::containsKey).limit(MOST_ASKED).forEach(unasked::add);
            credit = Math.min(credit + 1, SEARCHES_PER_HEDGE * MOST_SAVED_HEDGES);
            // Asking last those that are known to be slow costs no extra call.
            unasked.sort(Comparator.comparing(id -> backlogNanos(id) > HEDGE_NANOS));
            askNext();
        }

        void refuse(String reason) {
            result.completeExceptionally(new HistoryUnavailableException(reason, null));
        }

        private void askNext() {
            Findings from = best;
            unasked.removeIf(id -> anyWasPrompt && backlogNanos(id) > FAIL_OVER_NANOS);
            while (!unasked.isEmpty()) {
                SearchLink link = link(unasked.removeFirst());
                if (link != null && link.ask(from.rest(search), System.nanoTime(), found -> answered(from, found))) {
                    calls.increment();
                    pending++;
                    // A handshake outlasts the hedge's delay. When many owners die, hedges would triple the new links.
                    after(link.isOpen() ? HEDGE_NANOS : FAIL_OVER_NANOS, link.isOpen() ? this::slow : this::silent);
                    return;
                }
            }
            if (pending == 0) {
                end();
                result.complete(best);
            }
        }

        private void answered(Findings from, @Nullable Findings found) {
            if (result.isDone()) {
                return;
            }
            pending--;
            anyWasPrompt |= found != null && System.nanoTime() - startNanos < Stalls.NANOS;
            best = found != null && found.reachFurther(best, search) ? from.followedBy(found) : best;
            if (best.complete(search)) {
                end();
                result.complete(best);
            } else {
                askNext();
            }
        }

        private long backlogNanos(String id) {
            SearchLink link = links.get(id);
            return link == null ? 0 : link.backlogNanos(startNanos);
        }

        private void slow() {
            after(FAIL_OVER_NANOS, this::silent);
            if (!unasked.isEmpty() && takeHedge()) {
                askNext();
            }
        }

        private void silent() {
            if (!unasked.isEmpty()) {
                after(FAIL_OVER_NANOS, this::silent);
                askNext();
                return;
            }
            end();
            if (anyWasPrompt || takeHedge()) {
                result.complete(best);
            } else {
                refuse("the owners of old history are too slow");
            }
        }

        private void after(long nanos, Runnable task) {
            cancelTimer();
            timer = loop.schedule(task, nanos, TimeUnit.NANOSECONDS);
        }

        private void end() {
            underWay.add(client, -1);
            cancelTimer();
        }

        private void cancelTimer() {
            if (timer != null) {
                timer.cancel(false);
            }
        }
    }
}
