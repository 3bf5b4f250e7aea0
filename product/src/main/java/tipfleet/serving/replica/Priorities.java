package tipfleet.serving.replica;

import java.io.IOException;
import tipfleet.runtime.os.LowPriority;
import tipfleet.storage.store.Upkeep;

/**
 * How a replica's threads share one core. Queries and renewals run at nice 0, whose weight is 1024.
 *
 * <p>A block is a burst of work. At equal priority it takes half the core, and queries that need more than the other half
 * queue up for as long as it lasts. At these weights, with a merge running too, queries keep two thirds of the core.
 * When one thread of them saturates it, each kind of background work still gets the tenth or so that full-size blocks need.
 */
public final class Priorities {
    /** Weight 215. */
    static final int IMPORT_NICE = 7;

    /** Weight 137. */
    static final int MERGE_NICE = 9;

    /** Weight 110. */
    private static final int COMPILER_NICE = 10;

    private Priorities() {}

    /** Queries of old history keep several threads runnable. Beside those, a merge's weight is 2% of the core, and sealing needs more. */
    static int niceOf(Upkeep.Task task) {
        return task.name().equals(Upkeep.SEAL) ? 0 : MERGE_NICE;
    }

    /**
     * Makes the optimising compiler yield to queries. It needs the core for ten seconds or more, and code runs tolerably
     * without it. The quick compiler keeps its priority, because code that waits for that one is interpreted.
     */
    public static void lowerCompiler() throws IOException {
        LowPriority.lowerJvmThreads("C2 Compiler", COMPILER_NICE);
    }
}
