package tipfleet.replica;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.node.DurableFiles;

/**
 * The highest epoch that this replica has seen: a second line of defence, should every coordinator node be restored
 * from a backup. The first line does not need it, so it is written in the background and may lag or be lost.
 */
final class EpochFile {
    private static final Logger LOG = LoggerFactory.getLogger(EpochFile.class);
    private static final String FORMAT = "1 ";

    private final Path file;
    private volatile long reached;
    private long written;

    /** @param forget starts from 0 if the stored epoch is no higher than this */
    EpochFile(Path file, @Nullable Long forget) throws IOException {
        this.file = file;
        String text = Files.exists(file) ? new String(Files.readAllBytes(file), US_ASCII).strip() : "";
        written = text.matches(FORMAT + "[0-9]{1,18}") ? Long.parseLong(text.substring(FORMAT.length())) : 0;
        reached = forget != null && written <= forget ? 0 : written;
    }

    long reached() {
        return reached;
    }

    void reach(long epoch) {
        reached = epoch;
    }

    /** Writes the epoch if it has changed. One thread calls this. */
    void flush() {
        long epoch = reached;
        if (epoch == written) {
            return;
        }
        written = epoch;
        try {
            DurableFiles.write(file, (FORMAT + epoch + "\n").getBytes(US_ASCII));
        } catch (IOException e) {
            LOG.debug("cannot store the epoch", e);
        }
    }
}
