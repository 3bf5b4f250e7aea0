package tipfleet.storage.search;

import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Meets a query's needs: the link of the gateway that sent the call, or else the replica's own access to owners and the archive. */
@FunctionalInterface
public interface NeedSource {
    /** The most needs in one round. */
    int MOST_NEEDS = 128;

    /**
     * Starts one round, and never blocks. A call has one round under way at most.
     *
     * <p>A link's source is called on the call's event loop, and the replica's own on any thread. The result may be completed on any thread,
     * or at once. It is cheapest on the caller's loop, and the query may then run again inside {@code complete}.
     *
     * @param needs one to {@link #MOST_NEEDS}, whose ranges of blocks have 8 MiB at most
     * @param client whose turn the reads take
     * @param deadlineNanos by {@link System#nanoTime}. The caller then stops waiting, whatever the source does
     * @return a supply for each need, in their order. A result that fails, as when the link closes, counts as {@link
     *     Supply.Failure#UNAVAILABLE} for all. The caller cancels it when the call ends first
     */
    CompletableFuture<List<Supply>> meet(List<Need> needs, InetAddress client, long deadlineNanos);
}
