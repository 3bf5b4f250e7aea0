package tipfleet.cli;

import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Hosts;
import tipfleet.runtime.os.SetupException;

/** How a publisher finds the feeds: in a local fleet's folder, or at URLs. */
public final class FeedOptions {
    @Mixin
    private FleetAccess access;

    @Option(
            names = "--feed",
            paramLabel = "URL",
            split = ",",
            description = "The feeds of a fleet on other hosts, in place of --dir. Any that works is used.")
    private @Nullable List<URI> feeds;

    public List<URI> urls() {
        if (feeds == null) {
            return access.localUrls(Role.FEED);
        }
        for (URI feed : feeds) {
            try {
                Hosts.endpoint(feed);
            } catch (IllegalArgumentException e) {
                throw new SetupException("--feed takes URLs such as https://feed.example:7100", e);
            }
        }
        return feeds;
    }

    public Credentials credentials() {
        return feeds != null || access.hasCredentials() ? access.credentialsFor("--feed") : access.localCredentials();
    }

    /** The replicas' URLs, which are known only for a local fleet. */
    public List<URI> localReplicas() {
        return feeds != null ? List.of() : access.localUrls(Role.REPLICA);
    }
}
