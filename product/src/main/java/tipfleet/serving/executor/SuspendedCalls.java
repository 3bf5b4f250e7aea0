package tipfleet.serving.executor;

import java.net.InetAddress;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.net.FairBudget;

/**
 * Bounds a replica's suspended calls, and shares their places among clients. Half of the places are for rounds that read the archive,
 * and half for the rest. So while the archive hangs, calls for recent keys still find room. Any thread may use it.
 */
final class SuspendedCalls {
    /** A call takes one more place for each such amount that it holds or has asked for. */
    static final int PLACE_BYTES = 64 << 10;

    private final FairBudget forArchive;
    private final FairBudget forOthers;

    /**
     * A quarter of the heap, which makes 4,096 places on a small machine. At 2,000 calls a second, of which a third read the archive, a
     * hung archive fills 830 of them.
     */
    static int usualPlaces() {
        return Math.toIntExact(Runtime.getRuntime().maxMemory() / 4 / PLACE_BYTES);
    }

    SuspendedCalls(int places) {
        forArchive = new FairBudget(places / 2);
        forOthers = new FairBudget(places / 2);
    }

    /** Null if there is no room. Close it when the wait ends. */
    FairBudget.@Nullable Holding tryTake(InetAddress client, boolean readsArchive, long bytes) {
        FairBudget.Holding places = (readsArchive ? forArchive : forOthers).holdingOf(client);
        return places.tryAdd(1 + bytes / PLACE_BYTES) ? places : null;
    }
}
