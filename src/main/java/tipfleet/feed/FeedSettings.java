package tipfleet.feed;

import java.nio.file.Path;
import tipfleet.node.SetupException;

/**
 * How to run a feed.
 *
 * @param port the port of its URL; block bytes leave from two above it
 */
public record FeedSettings(String id, Path data, int port, long maxRequestBytes) {
    /** Block files are encoded in one array, and can be larger than their requests. */
    private static final long LARGEST_LIMIT = 1_000_000_000;

    public FeedSettings {
        if (maxRequestBytes < 1000 || maxRequestBytes > LARGEST_LIMIT) {
            throw new SetupException("--max-request must be from 1KB to 1GB");
        }
    }
}
