package tipfleet.lab.check;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import tipfleet.lab.check.Summary.Body;
import tipfleet.lab.record.ReportedBlock;

/**
 * Compares every answer with the earlier ones to the same query at the same block, for the blocks named most recently.
 * It also picks a sample to compare between processes. The pick depends only on the query and block, and prefers
 * queries that were repeated, so different processes pick mostly the same ones.
 */
final class BodyComparison {
    private static final int RECENT_BLOCKS = 8;
    private static final int MAX_QUERIES_PER_BLOCK = 1_000_000;
    private static final int SAMPLE_SIZE = 10_000;

    private static final class Seen {
        final Body body;
        boolean repeated;

        Seen(Body body) {
            this.body = body;
        }

        long lot() {
            return (body.query() ^ body.block().hash().w0()) * 0x9E37_79B9_7F4A_7C15L;
        }
    }

    private final LinkedHashMap<ReportedBlock, Map<Long, Seen>> recent = new LinkedHashMap<>(16, 0.75f, true);
    private final TreeSet<Seen> sample = new TreeSet<>(Comparator.<Seen, Boolean>comparing(seen -> !seen.repeated)
            .thenComparingLong(Seen::lot)
            .thenComparingLong(seen -> seen.body.fingerprint()));
    private final Violations violations;
    private long repeats;

    BodyComparison(Violations violations) {
        this.violations = violations;
    }

    static String difference(Body one, Body other) {
        return "%s and %s gave different responses to query %016x at %s"
                .formatted(one.replica(), other.replica(), one.query(), one.block());
    }

    void add(Body body) {
        Map<Long, Seen> queries = recent.computeIfAbsent(body.block(), _ -> new HashMap<>());
        Seen earlier = queries.get(body.query());
        if (earlier != null) {
            repeats++;
            earlier.repeated = true;
            if (earlier.body.fingerprint() != body.fingerprint()) {
                violations.add(() -> difference(earlier.body, body));
            }
        } else if (queries.size() < MAX_QUERIES_PER_BLOCK) {
            queries.put(body.query(), new Seen(body));
        }
        if (recent.size() > RECENT_BLOCKS) {
            retireOldest();
        }
    }

    private void retireOldest() {
        for (Seen seen : recent.pollFirstEntry().getValue().values()) {
            if (sample.add(seen) && sample.size() > SAMPLE_SIZE) {
                sample.pollLast();
            }
        }
    }

    Summary.Bodies finish() {
        while (!recent.isEmpty()) {
            retireOldest();
        }
        List<Body> bodies = sample.stream().map(seen -> seen.body).toList();
        return new Summary.Bodies(repeats, bodies);
    }
}
