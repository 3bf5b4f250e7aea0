package tipfleet.cli;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tipfleet.fleet.FleetFile;
import tipfleet.fleet.Role;
import tipfleet.net.Credentials;
import tipfleet.node.SetupException;

/** How a publisher finds the feed: in a local fleet's folder, or at a URL. */
final class FeedOptions {
    @Option(
            names = "--dir",
            paramLabel = "DIR",
            defaultValue = "fleet",
            description = "The folder of a fleet that `tipfleet up` runs.")
    private Path directory;

    @Option(
            names = "--feed",
            paramLabel = "URL",
            description = "The feed of a fleet on other hosts, in place of --dir.")
    private @Nullable URI feed;

    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            description = "With --feed: this host's folder from `tipfleet init`.")
    private @Nullable Path credentials;

    URI url() {
        if (feed == null) {
            return FleetFile.read(directory).nodes(Role.FEED).getFirst().url();
        }
        if (feed.getHost() == null || !List.of("http", "https").contains(String.valueOf(feed.getScheme()))) {
            throw new SetupException("--feed takes a URL such as https://feed.example:7100");
        }
        return feed;
    }

    Credentials credentials() {
        if (credentials == null && feed != null) {
            throw new SetupException("--feed needs --credentials");
        }
        return Credentials.load(credentials == null ? FleetFile.credentials(directory) : credentials);
    }

    /** The replicas' URLs, which are known only for a local fleet. */
    List<URI> localReplicas() {
        return feed != null
                ? List.of()
                : FleetFile.read(directory).nodes(Role.REPLICA).stream()
                        .map(FleetFile.Node::url)
                        .toList();
    }
}
