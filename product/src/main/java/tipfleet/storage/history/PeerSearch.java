package tipfleet.storage.history;

import java.io.IOException;
import java.time.Duration;
import tipfleet.storage.run.Search;

/** Asks another replica to search its own disk. */
@FunctionalInterface
public interface PeerSearch {
    /** For a store that has no peers. */
    PeerSearch NONE = (replica, _, _) -> {
        throw new IOException(replica + " cannot be reached");
    };

    /** Blocks for at most the timeout. */
    Findings ask(String replica, Search search, Duration timeout) throws IOException;
}
