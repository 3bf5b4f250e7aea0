package tipfleet.cli;

import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.os.SetupException;

/** How a publisher finds the feed: in a local fleet's folder, or at a URL. */
public final class FeedOptions {
    @Mixin
    private FleetAccess access;

    @Option(
            names = "--feed",
            paramLabel = "URL",
            description = "The feed of a fleet on other hosts, in place of --dir.")
    private @Nullable URI feed;

    public URI url() {
        if (feed == null) {
            return access.localUrls(Role.FEED).getFirst();
        }
        if (feed.getHost() == null || !List.of("http", "https").contains(String.valueOf(feed.getScheme()))) {
            throw new SetupException("--feed takes a URL such as https://feed.example:7100");
        }
        return feed;
    }

    public Credentials credentials() {
        return feed != null || access.hasCredentials() ? access.credentialsFor("--feed") : access.localCredentials();
    }

    /** The replicas' URLs, which are known only for a local fleet. */
    public List<URI> localReplicas() {
        return feed != null ? List.of() : access.localUrls(Role.REPLICA);
    }
}
