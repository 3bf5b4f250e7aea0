package tipfleet.lab.modelcheck;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BiConsumer;

/** Visits every reachable state, breadth first, so a counter-example is a shortest one. */
final class StateExplorer {
    /** A state is never changed once it has been handed to the explorer. */
    interface State<S> {
        /** Gives each possible step, as its description and the state after it. */
        void steps(BiConsumer<String, S> next);

        /** States with one fingerprint count as one. Among 10^8 states, two collide in one run of 3,000. */
        long fingerprint();

        Optional<String> violation();
    }

    /** The counter-example is empty if no state has a violation. Otherwise its last line is the violation. */
    record Result(long states, List<String> counterExample) {}

    private record Trace(Trace before, String step) {}

    private record Visit<S>(S state, Trace trace) {}

    private AtomicLongArray seen = new AtomicLongArray(1 << 16);

    static <S extends State<S>> Result explore(S initial) {
        return new StateExplorer().search(initial);
    }

    static long mix(long... values) {
        long hash = 0;
        for (long value : values) {
            hash = (hash + value + 0x9e3779b97f4a7c15L) * 0xbf58476d1ce4e5b9L;
            hash = (hash ^ hash >>> 29) * 0x94d049bb133111ebL;
            hash ^= hash >>> 32;
        }
        return hash;
    }

    private <S extends State<S>> Result search(S initial) {
        isNew(initial.fingerprint());
        long states = 1;
        List<Visit<S>> level = List.of(new Visit<>(initial, null));
        while (!level.isEmpty()) {
            makeRoom(states + 6L * level.size());
            level = level.parallelStream()
                    .<Visit<S>>mapMulti((visit, found) -> visit.state().steps((step, next) -> {
                        if (isNew(next.fingerprint())) {
                            found.accept(new Visit<>(next, new Trace(visit.trace(), step.intern())));
                        }
                    }))
                    .toList();
            states += level.size();
            Optional<Trace> bad = level.parallelStream()
                    .flatMap(visit -> visit.state().violation().stream()
                            .map(why -> new Trace(visit.trace(), "VIOLATION: " + why)))
                    .findAny();
            if (bad.isPresent()) {
                return new Result(states, lines(bad.get()));
            }
        }
        return new Result(states, List.of());
    }

    private boolean isNew(long fingerprint) {
        long key = fingerprint == 0 ? 1 : fingerprint;
        for (int probe = 0; probe < seen.length(); probe++) {
            int slot = (int) (key + probe) & seen.length() - 1;
            long held = seen.get(slot);
            held = held == 0 ? seen.compareAndExchange(slot, 0, key) : held;
            if (held == 0 || held == key) {
                return held == 0;
            }
        }
        throw new IllegalStateException("the table of fingerprints is full");
    }

    private void makeRoom(long states) {
        while (seen.length() < states * 5 / 4) {
            AtomicLongArray old = seen;
            seen = new AtomicLongArray(2 * old.length());
            for (int slot = 0; slot < old.length(); slot++) {
                if (old.get(slot) != 0) {
                    isNew(old.get(slot));
                }
            }
        }
    }

    private static List<String> lines(Trace last) {
        List<String> lines = new ArrayList<>();
        for (Trace trace = last; trace != null; trace = trace.before()) {
            lines.add(trace.step());
        }
        return lines.reversed();
    }
}
