package tipfleet.ingest.feed;

import java.nio.file.Path;
import tipfleet.runtime.control.Seats;
import tipfleet.runtime.os.SetupException;
import tipfleet.runtime.os.Units;

/**
 * How to run a feed.
 *
 * @param port the port of its URL; block bytes leave from two above it
 * @param spreadBytesPerSecond the pace at which new blocks go to the replicas; 0 to choose it by their stalls
 */
public record FeedSettings(
        String id, Path data, int port, Seats coordinators, long maxRequestBytes, long spreadBytesPerSecond) {
    private static final long USUAL_LIMIT = 256_000_000;

    /** Block files are encoded in one array, and can be larger than their requests. */
    private static final long LARGEST_LIMIT = 1_000_000_000;

    /** The body, the parsed block, its sorted indexes and its file are all in memory together. */
    private static final int HEAP_BYTES_PER_REQUEST_BYTE = 10;

    public FeedSettings {
        if (maxRequestBytes < 1000 || maxRequestBytes > LARGEST_LIMIT) {
            throw new SetupException("--max-request must be from 1KB to 1GB");
        }
    }

    public static long defaultMaxRequestBytes(long heapBytes) {
        return Math.min(USUAL_LIMIT, heapBytes / HEAP_BYTES_PER_REQUEST_BYTE);
    }

    /** Refuses to start a feed that one large block could run out of memory. */
    public void requireHeap(long heapBytes) {
        long neededBytes = maxRequestBytes * HEAP_BYTES_PER_REQUEST_BYTE;
        if (heapBytes < neededBytes) {
            throw new SetupException("--max-request %s needs a heap of %s, not %s: lower it, or raise -Xmx in JAVA_OPTS"
                    .formatted(
                            Units.formatBytes(maxRequestBytes),
                            Units.formatBytes(neededBytes),
                            Units.formatBytes(heapBytes)));
        }
    }
}
