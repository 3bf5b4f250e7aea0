package tipfleet.lab.bench;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import tipfleet.lab.load.Workload;
import tipfleet.lab.synthetic.LedgerSettings;

/**
 * One run of the benchmark.
 *
 * @param scratch where the fleet's own folder is made, and deleted again
 * @param replicaArguments further options for each replica
 */
public record BenchSettings(
        Path scratch,
        int replicas,
        List<String> replicaArguments,
        LedgerSettings ledger,
        Workload workload,
        Search search) {

    /**
     * The search for the rate that one core can serve.
     *
     * @param steps how many rates to try; 0 leaves the search out
     * @param core the processor to pin the replica to
     * @param waitGoal the p99 wait that a rate must keep
     */
    public record Search(int steps, Duration stepTime, int core, Duration waitGoal) {
        private static final int MAX_STEPS = 30;

        public Search {
            if (steps < 0 || steps > MAX_STEPS) {
                throw new IllegalArgumentException("the search may have from 0 to " + MAX_STEPS + " steps");
            }
            if (stepTime.toSeconds() < 1 || stepTime.toNanosPart() != 0) {
                throw new IllegalArgumentException("a step of the search must last whole seconds");
            }
        }
    }
}
