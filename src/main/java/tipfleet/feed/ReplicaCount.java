package tipfleet.feed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.node.DurableFiles;

/**
 * How many replicas the coordinator knew when it last registered a block. One that is restored from a backup learns
 * from this that others have joined since, even if none of its own replicas heard of them. Safe for any thread.
 */
final class ReplicaCount {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaCount.class);

    private final Path file;
    private volatile int count;
    private int stored;

    /** A missing or damaged file counts none. */
    ReplicaCount(Path file) throws IOException {
        this.file = file;
        String text = Files.exists(file) ? Files.readString(file, ISO_8859_1) : "";
        stored = text.matches("\\d{1,9}\n") ? Integer.parseInt(text.strip()) : 0;
        count = stored;
    }

    /** Never blocks. */
    int get() {
        return count;
    }

    /** Waits for the disk only if the count has changed. A write that fails is tried again by the next call. */
    synchronized void set(int replicas) {
        count = replicas;
        if (replicas != stored) {
            try {
                DurableFiles.write(file, (replicas + "\n").getBytes(ISO_8859_1));
                stored = replicas;
            } catch (IOException e) {
                LOG.warn("cannot write {}: {}", file, e.toString());
            }
        }
    }
}
