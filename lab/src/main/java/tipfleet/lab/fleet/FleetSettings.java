package tipfleet.lab.fleet;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.Ports;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.archive.ArchiveLocation;

/**
 * The shape of a local fleet.
 *
 * @param zones each role's nodes are dealt among them in turn; 0 gives no node a zone
 * @param basePort the first of the ports that the fleet takes in a row
 * @param ownAddresses gives each node a loopback address of its own, so that a firewall can partition them
 * @param arguments further options for each role's command
 */
public record FleetSettings(
        Path directory,
        int replicas,
        int coordinators,
        int feeds,
        int gateways,
        int zones,
        int basePort,
        boolean ownAddresses,
        Map<Role, List<String>> arguments,
        ArchiveLocation archive) {
    private static final int MAX_REPLICAS = 200;
    private static final int MAX_FEEDS = 8;
    private static final int MAX_GATEWAYS = 16;
    private static final int MAX_ZONES = 8;

    public FleetSettings {
        if (replicas < 1 || replicas > MAX_REPLICAS) {
            throw new SetupException("--replicas must be from 1 to " + MAX_REPLICAS + " on one machine");
        }
        if (!Set.of(1, 3, 5).contains(coordinators)) {
            throw new SetupException("--coordinators must be 1, 3 or 5");
        }
        if (feeds < 1 || feeds > MAX_FEEDS) {
            throw new SetupException("--feeds must be from 1 to " + MAX_FEEDS);
        }
        if (gateways < 0 || gateways > MAX_GATEWAYS) {
            throw new SetupException("--gateways must be from 1 to " + MAX_GATEWAYS);
        }
        if (zones < 0 || zones > MAX_ZONES) {
            throw new SetupException("--zones must be from 0 to " + MAX_ZONES);
        }
        int highestBase = 65_536 - portCount(replicas + coordinators + feeds, gateways);
        if (basePort < 1 || basePort > highestBase) {
            throw new SetupException("--base-port must be from 1 to " + highestBase + " for a fleet of this size");
        }
        directory = directory.toAbsolutePath().normalize();
        arguments = Map.copyOf(arguments);
    }

    public FleetSettings(Path directory, int replicas, int coordinators, int basePort) {
        this(
                directory,
                replicas,
                coordinators,
                1,
                0,
                0,
                basePort,
                false,
                Map.of(),
                ArchiveLocation.folder(directory.resolve("archive")));
    }

    /** A fleet on ports that are free now. */
    public static FleetSettings onFreePorts(Path directory, int replicas, int coordinators) {
        return onFreePorts(directory, replicas, coordinators, 1);
    }

    public static FleetSettings onFreePorts(Path directory, int replicas, int coordinators, int feeds) {
        return new FleetSettings(directory, replicas, coordinators, 1)
                .withFeeds(feeds)
                .movedToFreePorts();
    }

    public FleetSettings movedToFreePorts() {
        int free = FreePorts.findRange(portCount(replicas + coordinators + feeds, gateways));
        return new FleetSettings(
                directory, replicas, coordinators, feeds, gateways, zones, free, ownAddresses, arguments, archive);
    }

    public FleetSettings withGateways(int count) {
        return new FleetSettings(
                directory, replicas, coordinators, feeds, count, zones, basePort, ownAddresses, arguments, archive);
    }

    public FleetSettings withZones(int count) {
        return new FleetSettings(
                directory, replicas, coordinators, feeds, gateways, count, basePort, ownAddresses, arguments, archive);
    }

    public FleetSettings withFeeds(int count) {
        return new FleetSettings(
                directory, replicas, coordinators, count, gateways, zones, basePort, ownAddresses, arguments, archive);
    }

    public FleetSettings withOwnAddresses() {
        return new FleetSettings(
                directory, replicas, coordinators, feeds, gateways, zones, basePort, true, arguments, archive);
    }

    public FleetSettings withArchive(ArchiveLocation location) {
        return new FleetSettings(
                directory, replicas, coordinators, feeds, gateways, zones, basePort, ownAddresses, arguments, location);
    }

    /** Adds options to one role's command, such as {@code "--drain-time", "0s"} for replicas. */
    public FleetSettings with(Role role, String... options) {
        List<String> longer = new ArrayList<>(arguments(role));
        longer.addAll(List.of(options));
        Map<Role, List<String>> all = new EnumMap<>(Role.class);
        all.putAll(arguments);
        all.put(role, List.copyOf(longer));
        return new FleetSettings(
                directory, replicas, coordinators, feeds, gateways, zones, basePort, ownAddresses, all, archive);
    }

    /** Gives the gateways these options, and adds one if there is none. The first has the {@link #balancerPort}. */
    public FleetSettings withGateway(String... options) {
        return withGateways(Math.max(1, gateways)).with(Role.GATEWAY, options);
    }

    /** The port that is kept for a load balancer. The nodes' ports follow it, so adding replicas moves none. */
    public int balancerPort() {
        return basePort;
    }

    List<String> arguments(Role role) {
        return arguments.getOrDefault(role, List.of());
    }

    int count(Role role) {
        return switch (role) {
            case COORDINATOR -> coordinators;
            case FEED -> feeds;
            case REPLICA -> replicas;
            case GATEWAY -> gateways;
        };
    }

    int port(Role role, int index) {
        int nodesBefore = switch (role) {
            case COORDINATOR -> 0;
            case FEED -> coordinators;
            case REPLICA -> coordinators + feeds;
            case GATEWAY -> coordinators + feeds + replicas;
        };
        if (role == Role.GATEWAY) {
            return index == 0 ? basePort : basePort + Ports.PER_NODE * nodesBefore + index;
        }
        return basePort + 1 + Ports.PER_NODE * (nodesBefore + index);
    }

    public @Nullable String zone(int index) {
        return zones == 0 ? null : "zone-" + index % zones;
    }

    String host(Role role, int index) {
        int subnet = switch (role) {
            case COORDINATOR -> 1;
            case FEED -> 2;
            case REPLICA -> 3;
            case GATEWAY -> 4;
        };
        return ownAddresses ? "127.0." + subnet + "." + (index + 1) : "127.0.0.1";
    }

    private static int portCount(int nodes, int gateways) {
        return Math.max(1, gateways) + Ports.PER_NODE * nodes;
    }
}
