package tipfleet.coordinator;

import java.util.concurrent.atomic.LongAdder;

/** Counts of a node's work since it started, for its metrics. */
final class Traffic {
    final LongAdder received = new LongAdder();
    final LongAdder sent = new LongAdder();
    final LongAdder openLinks = new LongAdder();
    final LongAdder rounds = new LongAdder();
    final LongAdder proposals = new LongAdder();
    final LongAdder elections = new LongAdder();
}
