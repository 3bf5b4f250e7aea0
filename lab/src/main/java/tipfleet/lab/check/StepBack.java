package tipfleet.lab.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import tipfleet.lab.check.Summary.Named;
import tipfleet.lab.check.Summary.Sighting;
import tipfleet.lab.record.Source;

/** An answer from a newer tip that certainly finished before a request began that got an older one. */
record StepBack(Sighting newer, Sighting older) {
    private record Witness(Source source, Sighting sighting) {
        long finished() {
            return sighting.firstFinished().received();
        }

        long finishedAtLatest() {
            return finished() + source.clockErrorMicros();
        }

        long started() {
            return sighting.lastStarted().sent();
        }
    }

    /** Finds one for each tip and client that has any. Tips of a negative rank are left out. */
    static List<StepBack> find(Run run, ToLongFunction<Named> rank) {
        Map<Long, List<Witness>> newestFirst = new TreeMap<>(Comparator.reverseOrder());
        for (Summary summary : run.summaries()) {
            for (Sighting sighting : summary.sightings()) {
                long place = rank.applyAsLong(sighting.tip());
                if (place >= 0) {
                    newestFirst
                            .computeIfAbsent(place, _ -> new ArrayList<>())
                            .add(new Witness(summary.source(), sighting));
                }
            }
        }
        List<StepBack> found = new ArrayList<>();
        Earliest earliest = new Earliest();
        for (List<Witness> witnesses : newestFirst.values()) {
            for (Witness older : witnesses) {
                Witness newer = earliest.finishedBefore(older);
                if (newer != null) {
                    found.add(new StepBack(newer.sighting(), older.sighting()));
                }
            }
            witnesses.forEach(earliest::add);
        }
        return found.reversed();
    }

    /** From the end of the newer answer to the start of the request that got the older. */
    Period between() {
        return new Period(newer.firstFinished().received(), older.lastStarted().sent());
    }

    @Override
    public String toString() {
        return "%s came from %s; %s later a request got %s from %s"
                .formatted(
                        newer.tip(),
                        newer.firstFinished(),
                        Times.span(between().length()),
                        older.tip(),
                        older.lastStarted());
    }

    /** The first answers to finish among those added: by each clock exactly, and over all clocks for certain. */
    private static final class Earliest {
        private final Map<String, Witness> byClock = new HashMap<>();
        private @Nullable Witness overall;

        void add(Witness witness) {
            byClock.merge(witness.source().clock(), witness, (a, b) -> a.finished() <= b.finished() ? a : b);
            if (overall == null || witness.finishedAtLatest() < overall.finishedAtLatest()) {
                overall = witness;
            }
        }

        @Nullable
        Witness finishedBefore(Witness request) {
            Witness local = byClock.get(request.source().clock());
            if (local != null && local.finished() < request.started()) {
                return local;
            }
            long startedAtEarliest = request.started() - request.source().clockErrorMicros();
            return overall != null && overall.finishedAtLatest() < startedAtEarliest ? overall : null;
        }
    }
}
