package tipfleet.serving.peer;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.storage.run.Search;
import tipfleet.storage.search.Findings;

/** The links on which a gateway or a replica can have other replicas search their disks. One event loop owns them. */
public interface OwnerLinks {
    /** Those of these replicas that may be asked for that one's need, best first. */
    List<String> inOrder(List<String> ids, String askingReplica);

    /** How long the replica has owed a reply and sent nothing. It is 0 if there is no link. */
    long silenceNanos(String id, long nowNanos);

    /**
     * Sends a search.
     *
     * @param answer hears once and never at once, with null if the link breaks
     * @return false if there is no link to send it on. Then {@code answer} hears nothing
     */
    boolean search(String id, Search search, Consumer<@Nullable Findings> answer);
}
