package tipfleet.cli;

import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tipfleet.fleet.Role;
import tipfleet.net.Credentials;
import tipfleet.node.SetupException;

/** How a publisher finds the feed: in a local fleet's folder, or at a URL. */
final class FeedOptions {
    @Mixin
    private FleetAccess access;

    @Option(
            names = "--feed",
            paramLabel = "URL",
            description = "The feed of a fleet on other hosts, in place of --dir.")
    private @Nullable URI feed;

    URI url() {
        if (feed == null) {
            return access.localUrls(Role.FEED).getFirst();
        }
        if (feed.getHost() == null || !List.of("http", "https").contains(String.valueOf(feed.getScheme()))) {
            throw new SetupException("--feed takes a URL such as https://feed.example:7100");
        }
        return feed;
    }

    Credentials credentials() {
        return feed != null || access.hasCredentials() ? access.credentialsFor("--feed") : access.localCredentials();
    }

    /** The replicas' URLs, which are known only for a local fleet. */
    List<URI> localReplicas() {
        return feed != null ? List.of() : access.localUrls(Role.REPLICA);
    }
}
