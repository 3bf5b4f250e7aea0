package tipfleet.cli;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;
import tipfleet.runtime.control.FleetFile;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.Credentials;
import tipfleet.storage.archive.ArchiveLocation;

/** The folder of a local fleet, and what a command finds there. */
sealed class FleetFolder permits FleetAccess {
    @Option(
            names = "--dir",
            paramLabel = "DIR",
            defaultValue = "fleet",
            description = "The folder of a fleet that `tipfleet up` runs.")
    private Path directory;

    List<URI> localUrls(Role role) {
        return FleetFile.read(directory).nodes(role).stream()
                .map(FleetFile.Node::url)
                .toList();
    }

    Optional<ArchiveLocation> localArchive() {
        return ArchiveOptions.ofFleet(directory);
    }

    Credentials localCredentials() {
        return Credentials.load(FleetFile.credentials(directory));
    }
}
