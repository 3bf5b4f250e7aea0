package tipfleet.coordinator.node;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** Counts of a node's work since it started, and when it last heard on each replica's link. Safe for any thread. */
final class Traffic {
    final LongAdder received = new LongAdder();
    final LongAdder sent = new LongAdder();
    final LongAdder openLinks = new LongAdder();
    final LongAdder feedLinks = new LongAdder();
    final LongAdder polls = new LongAdder();
    final LongAdder rounds = new LongAdder();
    final LongAdder proposals = new LongAdder();
    final LongAdder elections = new LongAdder();
    final Set<AtomicLong> replicasHeardAt = ConcurrentHashMap.newKeySet();

    int replicasHeardSince(long nanos) {
        return (int) replicasHeardAt.stream()
                .filter(heardAt -> heardAt.get() >= nanos)
                .count();
    }
}
