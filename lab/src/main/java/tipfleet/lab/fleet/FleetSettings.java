package tipfleet.lab.fleet;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.Ports;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.archive.ArchiveLocation;

/**
 * The shape of a local fleet.
 *
 * @param basePort the first of the ports that the fleet takes in a row
 * @param ownAddresses gives each node a loopback address of its own, so that a firewall can partition them
 * @param arguments further options for each role's command
 */
public record FleetSettings(
        Path directory,
        int replicas,
        int coordinators,
        int feeds,
        int basePort,
        boolean ownAddresses,
        Map<Role, List<String>> arguments,
        ArchiveLocation archive) {
    private static final int MAX_REPLICAS = 200;
    private static final int MAX_FEEDS = 8;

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
        int highestBase = 65_536 - portCount(replicas + coordinators + feeds);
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
        int basePort = FreePorts.findRange(portCount(replicas + coordinators + feeds));
        return new FleetSettings(directory, replicas, coordinators, basePort).withFeeds(feeds);
    }

    public FleetSettings withFeeds(int count) {
        return new FleetSettings(directory, replicas, coordinators, count, basePort, ownAddresses, arguments, archive);
    }

    public FleetSettings withOwnAddresses() {
        return new FleetSettings(directory, replicas, coordinators, feeds, basePort, true, arguments, archive);
    }

    public FleetSettings withArchive(ArchiveLocation location) {
        return new FleetSettings(directory, replicas, coordinators, feeds, basePort, ownAddresses, arguments, location);
    }

    /** Adds options to one role's command, such as {@code "--drain-time", "0s"} for replicas. */
    public FleetSettings with(Role role, String... options) {
        List<String> longer = new ArrayList<>(arguments(role));
        longer.addAll(List.of(options));
        Map<Role, List<String>> all = new EnumMap<>(Role.class);
        all.putAll(arguments);
        all.put(role, List.copyOf(longer));
        return new FleetSettings(directory, replicas, coordinators, feeds, basePort, ownAddresses, all, archive);
    }

    /** Adds a gateway, on the {@link #balancerPort}. */
    public FleetSettings withGateway(String... options) {
        return with(Role.GATEWAY, options);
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
            case GATEWAY -> arguments.containsKey(role) ? 1 : 0;
        };
    }

    int port(Role role, int index) {
        int nodesBefore = switch (role) {
            case COORDINATOR, GATEWAY -> 0;
            case FEED -> coordinators;
            case REPLICA -> coordinators + feeds;
        };
        return role == Role.GATEWAY ? basePort : basePort + 1 + Ports.PER_NODE * (nodesBefore + index);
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

    private static int portCount(int nodes) {
        return 1 + Ports.PER_NODE * nodes;
    }
}
