package tipfleet.runtime.os;

import java.io.IOException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows a setting that an operator may change while the node runs. A mistake is logged once, and changes nothing. One thread may use it.
 *
 * @param <T> the setting, whose {@code equals} tells whether it has changed
 */
public final class Reloading<T> {
    private static final Logger LOG = LoggerFactory.getLogger(Reloading.class);

    /**
     * Where the setting is kept. It throws {@link SetupException} for a mistake.
     *
     * @param <T> the setting
     */
    public interface Source<T> {
        T read() throws IOException;
    }

    private final String what;
    private final Source<T> source;
    private T current;
    private String reported = "";

    /** A mistake at the start is thrown. */
    public Reloading(String what, Source<T> source) throws IOException {
        this.what = what;
        this.source = source;
        current = source.read();
    }

    public T current() {
        return current;
    }

    /** Reads the setting again, and returns it if it has changed. It may wait for the disk. */
    public Optional<T> poll() {
        T before = current;
        try {
            current = source.read();
            reported = "";
        } catch (IOException | SetupException e) {
            if (!reported.equals(e.toString())) {
                reported = e.toString();
                LOG.warn("keeping the last {}: {}", what, e.getMessage());
            }
        }
        if (current.equals(before)) {
            return Optional.empty();
        }
        LOG.info("took the new {}", what);
        return Optional.of(current);
    }
}
