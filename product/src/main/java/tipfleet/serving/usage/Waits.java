package tipfleet.serving.usage;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.answer.RequestTrace.Wait;

/**
 * Times what one request waits for. The threads that have its call write it in turn, and its event loop reads it. It takes no lock, which every
 * request would pay for. So if a client gives up while its call is under way, the figures may miss the last moment.
 */
final class Waits {
    private static final long NOT_WAITING = Long.MIN_VALUE;

    /** One that is off reads no clock, and hears of no wait. */
    private final boolean on;

    private boolean proofWasAwaited;
    private long proofSinceNanos = NOT_WAITING;
    private long proofNanos;
    private Wait current = Wait.NOTHING;
    private long currentSinceNanos;
    private long replicaNanos;
    private long archiveNanos;
    private long upstreamNanos;

    private @Nullable String firstReplica;

    /** It is replaced and never changed, so any thread may read it. */
    private List<String> laterReplicas = List.of();

    Waits(boolean on) {
        this.on = on;
    }

    void awaitsProof() {
        if (on) {
            proofWasAwaited = true;
            proofSinceNanos = System.nanoTime();
        }
    }

    void proved() {
        if (proofSinceNanos != NOT_WAITING) {
            proofNanos += System.nanoTime() - proofSinceNanos;
            proofSinceNanos = NOT_WAITING;
        }
    }

    void waitsFor(Wait next) {
        if (next == current || !on) {
            return;
        }
        // A call goes to its replica as it asks for its proof, and reading the clock is most of what timing costs.
        long nowNanos = current == Wait.NOTHING && proofSinceNanos != NOT_WAITING ? proofSinceNanos : System.nanoTime();
        long nanos = nowNanos - currentSinceNanos;
        switch (current) {
            case REPLICA -> replicaNanos += nanos;
            case ARCHIVE -> archiveNanos += nanos;
            case UPSTREAM -> upstreamNanos += nanos;
            case NOTHING -> {}
        }
        current = next;
        currentSinceNanos = nowNanos;
    }

    void asked(String replicaId) {
        if (firstReplica == null) {
            firstReplica = replicaId;
        } else {
            laterReplicas = Stream.concat(laterReplicas.stream(), Stream.of(replicaId))
                    .distinct()
                    .toList();
        }
    }

    /** Counts the waits that a refusal has cut short. */
    void end() {
        proved();
        waitsFor(Wait.NOTHING);
    }

    boolean proofWasAwaited() {
        return proofWasAwaited;
    }

    long proofNanos() {
        return proofNanos;
    }

    long replicaNanos() {
        return replicaNanos;
    }

    long archiveNanos() {
        return archiveNanos;
    }

    long upstreamNanos() {
        return upstreamNanos;
    }

    List<String> replicas() {
        return Stream.concat(Stream.ofNullable(firstReplica), laterReplicas.stream())
                .distinct()
                .toList();
    }

    /** By the names that users see, to a tenth of a millisecond. A replica tells its trace nothing, so there it gives only the total. */
    Map<String, Double> millis(long totalNanos) {
        Map<String, Double> all = new LinkedHashMap<>();
        if (proofWasAwaited || upstreamNanos > 0) {
            all.put("tip", rounded(proofNanos));
            all.put("replica", rounded(replicaNanos));
            all.put("archive", rounded(archiveNanos));
            all.put("upstream", rounded(upstreamNanos));
        }
        all.put("total", rounded(totalNanos));
        return all;
    }

    private static double rounded(long nanos) {
        return Math.round(nanos / 1e5) / 10.0;
    }
}
