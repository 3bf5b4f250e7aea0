package tipfleet.serving.gateway;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.Hosts;
import tipfleet.runtime.os.Reloading;
import tipfleet.runtime.os.SetupException;

/** Follows the operator's list of replicas. A mistake in it never takes replicas away. */
public final class ListWatch {
    private ListWatch() {}

    /** Reads the list, and throws {@link SetupException} if it is malformed or empty. */
    public static Reloading<List<Endpoint>> of(Reloading.Source<List<URI>> source) throws IOException {
        return new Reloading<>("list of replicas", () -> {
            List<Endpoint> listed = source.read().stream().map(Hosts::endpoint).toList();
            if (listed.isEmpty()) {
                throw new SetupException("there is no replica to query");
            }
            return listed;
        });
    }
}
