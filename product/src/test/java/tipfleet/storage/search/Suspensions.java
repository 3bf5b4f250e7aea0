package tipfleet.storage.search;

import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** A query's result, and the needs of each round that it took when it was run as on an event loop. */
public record Suspensions<T>(T result, List<List<Need>> rounds) {
    /** Runs the query to its end, with the replica's own source if the link is null. */
    public static <T> Suspensions<T> run(NeedSource link, Supplier<T> query) {
        QueryReads reads = new QueryReads();
        List<List<Need>> rounds = new ArrayList<>();
        long deadlineNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
        while (true) {
            try {
                return new Suspensions<>(reads.suspending(query), rounds);
            } catch (NotCoveredException e) {
                Round round = reads.takeRound();
                rounds.add(round.needs());
                reads.learn(round, round.await(link, InetAddress.getLoopbackAddress(), deadlineNanos));
            }
        }
    }
}
