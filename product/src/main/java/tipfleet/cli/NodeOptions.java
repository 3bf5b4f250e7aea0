package tipfleet.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.control.Seats;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Hosts;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Ports;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.archive.Archive;

/** The options that every node has. */
public final class NodeOptions {
    private static final int MAX_ID_LENGTH = 63;

    @Option(names = "--id", description = "This node's name in the fleet. Default: its role, address and port.")
    private @Nullable String id;

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "The folder for this node's state.")
    private Path data;

    @Option(
            names = "--credentials",
            required = true,
            paramLabel = "DIR",
            description = "This host's folder from `tipfleet init`.")
    private Path credentials;

    @Option(
            names = "--port",
            required = true,
            showDefaultValue = Visibility.NEVER,
            description = "The port of this node's URL. It takes the next two too.")
    private int port;

    @Option(
            names = "--host",
            defaultValue = "127.0.0.1",
            description = "The address to listen on. Beyond loopback, the credentials must include certificates.")
    private String host;

    @Option(
            names = "--advertise",
            paramLabel = "HOST",
            description = "The name by which other nodes reach this one. Default: --host, or if that is 0.0.0.0, the"
                    + " certificate's host or else the address that reaches the coordinators.")
    private @Nullable String advertise;

    @Mixin
    private ZoneOption zone;

    @Mixin
    private ArchiveOptions archiveOptions;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    private @Nullable Network network;
    private @Nullable Archive archive;

    public String id() {
        if (id == null) {
            Endpoint self = network().advertised(port());
            String name =
                    String.join("-", command.name(), self.host().replace(':', '-'), Integer.toString(self.port()));
            // A long host name gives way to its hash.
            return name.length() <= MAX_ID_LENGTH ? name : "%.54s-%08x".formatted(name, name.hashCode());
        }
        return checkedName("--id", id);
    }

    static String checkedName(String option, String name) {
        if (!name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,62}")) {
            throw new SetupException(option + " takes 1 to 63 letters, digits, dots, hyphens and underscores");
        }
        return name;
    }

    public Path data() {
        return data;
    }

    public int port() {
        if (port < 1 || port > 65_536 - Ports.PER_NODE) {
            throw new SetupException("--port must be from 1 to " + (65_536 - Ports.PER_NODE));
        }
        return port;
    }

    /** The one archive of this process. */
    public Archive archive() {
        if (archive == null) {
            Archive opened =
                    new Archive(archiveOptions.required().open(), network().fleet()::id, network()::fleetsLevel);
            network()
                    .fleet()
                    .secondWith(() -> opened.marker(Duration.ofSeconds(5))
                            .orElseThrow(() -> new IOException(opened + " has no marker")));
            archive = opened;
        }
        return archive;
    }

    /** The one network of this process. */
    public Network network() {
        if (network == null) {
            Credentials loaded = Credentials.load(credentials);
            network = new Network(loaded, host, advertisedHost(loaded), zone.name());
        }
        return network;
    }

    static boolean isWildcard(String host) {
        return Set.of("0.0.0.0", "::", "[::]").contains(host);
    }

    private String advertisedHost(Credentials loaded) {
        if (advertise != null) {
            return advertise;
        }
        if (!isWildcard(host)) {
            return host;
        }
        Seats coordinators = command.findOption("--coordinators").getValue();
        return loaded.certifiedHost()
                .orElseGet(() -> Hosts.ownAddressToward(coordinators.endpoints().values()));
    }
}
