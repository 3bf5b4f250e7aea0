package tipfleet.serving.gateway;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.Hosts;
import tipfleet.runtime.os.SetupException;

/** Follows the operator's list of replicas. A mistake in it never takes replicas away. */
public final class ListWatch {
    private static final Logger LOG = LoggerFactory.getLogger(ListWatch.class);

    /** Where the list is kept. */
    public interface Source {
        List<URI> read() throws IOException;
    }

    private final Source source;
    private List<Endpoint> current;
    private String reported = "";

    /** @throws SetupException if the list is malformed or empty */
    public ListWatch(Source source) throws IOException {
        this.source = source;
        current = read();
    }

    public List<Endpoint> current() {
        return current;
    }

    /** Reads the list again, and returns it if it has changed. It may wait for the disk. */
    public Optional<List<Endpoint>> poll() {
        List<Endpoint> before = current;
        try {
            current = read();
            reported = "";
        } catch (IOException | SetupException e) {
            if (!reported.equals(e.toString())) {
                reported = e.toString();
                LOG.warn("keeping the last list of replicas: {}", e.getMessage());
            }
        }
        if (current.equals(before)) {
            return Optional.empty();
        }
        LOG.info("the list has {} replicas now", current.size());
        return Optional.of(current);
    }

    private List<Endpoint> read() throws IOException {
        List<Endpoint> listed = source.read().stream().map(Hosts::endpoint).toList();
        if (listed.isEmpty()) {
            throw new SetupException("there is no replica to query");
        }
        return listed;
    }
}
