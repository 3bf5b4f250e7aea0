package tipfleet.storage.search;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import tipfleet.storage.index.Index;

/** All that a query lacked when it stopped: needs, and work of the replica's other threads. It is started once. */
public final class Round {
    private static final int MOST_RANGE_BYTES = 8 * Need.LONGEST_RANGE_BYTES;

    private final List<Need> needs = new ArrayList<>(2);
    private final Set<Need> noted = new HashSet<>();
    private final Set<CompletableFuture<?>> work = Collections.newSetFromMap(new IdentityHashMap<>(0));
    private @Nullable NeedSource own;
    private boolean onlyOwn;
    private long rangeBytes;

    private volatile @Nullable CompletableFuture<List<Supply>> asked;
    private volatile int metHere;
    private volatile boolean owedByLink;

    public List<Need> needs() {
        return needs;
    }

    /** The bytes of blocks that it asks for. */
    public long rangeBytes() {
        return rangeBytes;
    }

    /** Whether it waits for anything but owners and this replica. */
    public boolean readsArchive() {
        for (Need need : needs) {
            if (!(need instanceof Need.AtOwners)) {
                return true;
            }
        }
        return false;
    }

    /** How many of its needs the replica has met by itself although the call had a link. Ask when it has ended. */
    public int keptFromLink() {
        return metHere;
    }

    /** Whether the call's link has failed one of the needs, or has yet to answer. A need that it has declined is not its fault. */
    boolean isOwedByLink() {
        return owedByLink;
    }

    /**
     * Sends the needs to the call's link, and those that it declines to the replica's own source. It never blocks.
     *
     * @param link null if the call has none
     * @return a supply for each need, on any thread. It may fail, and may outlast the deadline
     */
    public CompletableFuture<List<Supply>> start(@Nullable NeedSource link, InetAddress client, long deadlineNanos) {
        CompletableFuture<List<Supply>> met;
        if (needs.isEmpty()) {
            met = CompletableFuture.completedFuture(List.of());
        } else if (link == null || onlyOwn) {
            metHere = link == null ? 0 : needs.size();
            met = ask(Objects.requireNonNull(own), needs, client, deadlineNanos);
        } else {
            owedByLink = true;
            met = ask(link, needs, client, deadlineNanos)
                    .thenCompose(supplies -> meetDeclined(supplies, client, deadlineNanos));
        }
        for (CompletableFuture<?> other : work) {
            // The query itself finds out whether the work failed.
            met = met.thenCombine(other.handle((_, _) -> true), (supplies, _) -> supplies);
        }
        return met;
    }

    /** Like {@link #start}, on a thread that may wait. Throws {@link HistoryUnavailableException} if the round fails or is late. */
    public List<Supply> await(@Nullable NeedSource link, InetAddress client, long deadlineNanos) {
        try {
            if (deadlineNanos - System.nanoTime() <= 0) {
                throw new TimeoutException();
            }
            return start(link, client, deadlineNanos).get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException | TimeoutException | CancellationException e) {
            cancel();
            throw new HistoryUnavailableException("old history was not read in time: " + e, e);
        } catch (InterruptedException e) {
            cancel();
            Thread.currentThread().interrupt();
            throw new HistoryUnavailableException("the replica is stopping", e);
        }
    }

    /** Tells the source that nobody waits any more. */
    public void cancel() {
        CompletableFuture<List<Supply>> underWay = asked;
        if (underWay != null) {
            underWay.cancel(false);
        }
    }

    /** A need that finds no room is left out. The query notes it again in its next run. */
    void add(Need need, NeedSource ownSource, boolean notForLink) {
        int bytes = need instanceof Need.BlockRange range ? range.length() : 0;
        if (needs.size() < NeedSource.MOST_NEEDS && rangeBytes + bytes <= MOST_RANGE_BYTES && noted.add(need)) {
            needs.add(need);
            rangeBytes += bytes;
            own = ownSource;
            onlyOwn |= notForLink;
        }
    }

    void add(CompletableFuture<?> other) {
        work.add(other);
    }

    boolean searches(Index kind) {
        for (Need need : needs) {
            if ((need instanceof Need.AtOwners asked && asked.search().kind().equals(kind))
                    || (need instanceof Need.InRun read && read.search().kind().equals(kind))) {
                return true;
            }
        }
        return false;
    }

    boolean awaitsWork() {
        return !work.isEmpty();
    }

    private CompletableFuture<List<Supply>> ask(
            NeedSource source, List<Need> some, InetAddress client, long deadlineNanos) {
        CompletableFuture<List<Supply>> met = source.meet(Collections.unmodifiableList(some), client, deadlineNanos);
        asked = met;
        return met;
    }

    private CompletableFuture<List<Supply>> meetDeclined(
            List<Supply> supplies, InetAddress client, long deadlineNanos) {
        if (supplies.size() != needs.size()) {
            throw new IllegalStateException(needs.size() + " needs were met with " + supplies.size() + " supplies");
        }
        owedByLink = supplies.contains(Supply.Failure.UNAVAILABLE);
        if (!supplies.contains(Supply.Failure.DECLINED)) {
            return CompletableFuture.completedFuture(supplies);
        }
        List<Need> declined = new ArrayList<>();
        for (int i = 0; i < needs.size(); i++) {
            if (supplies.get(i) == Supply.Failure.DECLINED) {
                declined.add(needs.get(i));
            }
        }
        metHere = declined.size();
        return ask(Objects.requireNonNull(own), declined, client, deadlineNanos).thenApply(here -> {
            var next = here.iterator();
            return supplies.stream()
                    .map(supply -> supply == Supply.Failure.DECLINED ? next.next() : supply)
                    .toList();
        });
    }
}
