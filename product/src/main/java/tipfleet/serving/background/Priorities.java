package tipfleet.serving.background;

import java.io.IOException;
import tipfleet.runtime.os.LowPriority;
import tipfleet.storage.store.Upkeep;

/**
 * How a replica's threads share one core. Queries and renewals run at nice 0, whose weight is 1024.
 *
 * <p>Queries of old history and the kernel's work on packets keep several threads runnable. Imports need nearly the weight of
 * one of those, or a full replica falls behind the ledger. Merges can wait for a quiet spell.
 */
public final class Priorities {
    /** Weight 820. */
    public static final int IMPORT_NICE = 1;

    /** Weight 137. */
    public static final int MERGE_NICE = 9;

    /** Weight 110. */
    private static final int COMPILER_NICE = 10;

    private Priorities() {}

    /** A merge's weight is 2% of a full core, and sealing needs more. */
    static int niceOf(Upkeep.Task task) {
        return Upkeep.SEALING.contains(task.name()) ? 0 : MERGE_NICE;
    }

    /**
     * Makes the optimising compiler yield to queries. It needs the core for ten seconds or more, and code runs tolerably
     * without it. The quick compiler keeps its priority, because code that waits for that one is interpreted.
     */
    public static void lowerCompiler() throws IOException {
        LowPriority.lowerJvmThreads("C2 Compiler", COMPILER_NICE);
    }
}
