package tipfleet.cli;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.os.SetupException;

/** How a command gets into a fleet: through a local fleet's folder, or with credentials for one on other hosts. */
final class FleetAccess extends FleetFolder {
    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            description = "For a fleet on other hosts: this host's folder from `tipfleet init`.")
    private @Nullable Path credentials;

    boolean hasCredentials() {
        return credentials != null;
    }

    /** The credentials that were given; the error names the option that needs them. */
    Credentials credentialsFor(String option) {
        if (credentials == null) {
            throw new SetupException(option + " needs --credentials");
        }
        return Credentials.load(credentials);
    }
}
