package tipfleet.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tipfleet.control.AdminClient;
import tipfleet.control.Seats;
import tipfleet.fleet.FleetFile;
import tipfleet.fleet.Role;
import tipfleet.net.ApiClient;
import tipfleet.net.Credentials;
import tipfleet.node.SetupException;

/** Which fleet an operator's command is for: a local one by its folder, or any by its coordinators. */
final class AdminOptions {
    interface Task {
        void run(AdminClient admin) throws IOException, InterruptedException;
    }

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            defaultValue = "fleet",
            description = "The folder of a fleet that `tipfleet up` runs.")
    private Path directory;

    @Option(
            names = "--coordinators",
            paramLabel = "ID=HOST:PORT,...",
            converter = CoordinatorsOption.Converter.class,
            description = "For a fleet on several hosts, in place of --dir. " + CoordinatorsOption.DESCRIPTION)
    private @Nullable Seats seats;

    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            description = "With --coordinators: a folder from `tipfleet init`.")
    private @Nullable Path credentials;

    void run(Task task) throws IOException, InterruptedException {
        if (seats == null) {
            List<URI> nodes = FleetFile.read(directory).nodes(Role.COORDINATOR).stream()
                    .map(FleetFile.Node::url)
                    .toList();
            try (ApiClient api = new ApiClient(Credentials.load(FleetFile.credentials(directory)))) {
                task.run(new AdminClient(api, nodes));
            }
        } else if (credentials == null) {
            throw new SetupException("--coordinators needs --credentials");
        } else {
            try (ApiClient api = new ApiClient(Credentials.load(credentials))) {
                task.run(new AdminClient(
                        api,
                        seats.endpoints().values().stream()
                                .map(node -> api.uri(node, ""))
                                .toList()));
            }
        }
    }
}
