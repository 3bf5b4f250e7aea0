package tipfleet.storage.search;

import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.RunKey;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.run.Search;

/** A source that holds its rounds until the test releases them, and the reads of a snapshot that make needs of it. */
public final class HeldNeeds implements NeedSource {
    /** One round, with the time that its caller gave it. */
    public record Asked(List<Need> needs, Duration time, CompletableFuture<List<Supply>> result) {}

    public final List<Asked> rounds = new CopyOnWriteArrayList<>();
    public volatile Function<Need, Supply> supply = _ -> new Supply.Content(Bytes.EMPTY);

    private volatile Duration delay;

    /** One that meets each round after that time. */
    public static HeldNeeds after(Duration delay) {
        HeldNeeds source = new HeldNeeds();
        source.delay = delay;
        return source;
    }

    @Override
    public synchronized CompletableFuture<List<Supply>> meet(List<Need> needs, InetAddress client, long deadlineNanos) {
        var result = new CompletableFuture<List<Supply>>();
        rounds.add(new Asked(List.copyOf(needs), Duration.ofNanos(deadlineNanos - System.nanoTime()), result));
        if (delay == null) {
            return result;
        }
        List<Supply> supplies = needs.stream().map(supply).toList();
        return delay.isZero()
                ? CompletableFuture.completedFuture(supplies)
                : result.completeOnTimeout(supplies, delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Meets the rounds that it holds, and from now on every round at once. */
    public void release() {
        synchronized (this) {
            delay = Duration.ZERO;
        }
        rounds.forEach(round ->
                round.result().complete(round.needs().stream().map(supply).toList()));
    }

    /** Reads the archive's object with that number, with this as the replica's own source. */
    public void readArchive(long number) {
        require(new Need.Bundle(number));
    }

    /** The same for a search that only owners are asked. */
    public void askOwners(long number) {
        var key = new RunKey(number, Bytes.EMPTY);
        require(new Need.AtOwners(new Search(Indexes.BALANCES, key, ScanRange.down(0, 0, 1)), false, null, null));
    }

    private void require(Need need) {
        if (QueryReads.required().get(need, this) instanceof Supply.Failure failure) {
            throw new HistoryUnavailableException(need + " is " + failure, null);
        }
    }
}
