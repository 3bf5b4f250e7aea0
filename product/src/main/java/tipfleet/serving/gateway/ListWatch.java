package tipfleet.serving.gateway;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.runtime.os.SetupException;
import tipfleet.serving.balance.ReplicaAddress;

/** Follows the operator's list of replicas, and their names' addresses. A mistake in it never takes replicas away. */
public final class ListWatch {
    private static final Logger LOG = LoggerFactory.getLogger(ListWatch.class);

    /** Where the list is kept. */
    public interface Source {
        List<URI> read() throws IOException;
    }

    private final Source source;
    private List<ReplicaAddress> current = List.of();
    private Set<String> reported = Set.of();

    /** @throws SetupException if the list is malformed, or has no replica whose host is known */
    public ListWatch(Source source) throws IOException {
        this.source = source;
        var problems = new ArrayList<String>();
        current = resolve(source.read(), problems);
        report(problems);
    }

    public List<ReplicaAddress> current() {
        return current;
    }

    /** Reads the list again, and returns it if it has changed. It may wait for the disk and the name server. */
    public Optional<List<ReplicaAddress>> poll() {
        List<ReplicaAddress> before = current;
        var problems = new ArrayList<String>();
        try {
            current = resolve(source.read(), problems);
        } catch (IOException | SetupException e) {
            problems.add("keeping the last list of replicas: " + e.getMessage());
        }
        report(problems);
        if (current.equals(before)) {
            return Optional.empty();
        }
        LOG.info("the list has {} replicas now", current.size());
        return Optional.of(current);
    }

    /** A host that cannot be looked up keeps its last address, or else is left out for now. */
    private List<ReplicaAddress> resolve(List<URI> urls, List<String> problems) {
        var resolved = new ArrayList<ReplicaAddress>();
        for (URI url : urls) {
            try {
                resolved.add(ReplicaAddress.resolve(url));
            } catch (SetupException e) {
                problems.add(String.valueOf(e.getMessage()));
                current.stream().filter(known -> known.url().equals(url)).forEach(resolved::add);
            }
        }
        if (resolved.isEmpty()) {
            throw new SetupException(problems.isEmpty() ? "there is no replica to query" : problems.getFirst());
        }
        return List.copyOf(resolved);
    }

    private void report(List<String> problems) {
        problems.stream().filter(problem -> !reported.contains(problem)).forEach(problem -> LOG.warn("{}", problem));
        reported = Set.copyOf(problems);
    }
}
