package tipfleet.lab.fleet;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tipfleet.coordinator.node.CoordinatorNode;
import tipfleet.coordinator.node.FleetFounding;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.control.FleetFile;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.control.Seats;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Ports;
import tipfleet.runtime.os.DataDirectory;
import tipfleet.runtime.os.DurableFiles;
import tipfleet.runtime.os.FleetId;
import tipfleet.runtime.os.Folders;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.archive.Archive;

/** Starts and stops the processes of a fleet in one folder. It never restarts a node by itself. */
public final class LocalFleet implements AutoCloseable {
    private final FleetSettings settings;
    private final Credentials credentials;
    private final DataDirectory lock;
    private final List<LocalNode> nodes = new ArrayList<>();
    private boolean closed;

    private LocalFleet(
            FleetSettings settings,
            Function<Role, List<String>> jvmOptions,
            Credentials credentials,
            DataDirectory lock) {
        this.settings = settings;
        this.credentials = credentials;
        this.lock = lock;
        for (Role role : Role.values()) {
            for (int index = 0; index < settings.count(role); index++) {
                nodes.add(describe(role, index, jvmOptions.apply(role)));
            }
        }
    }

    /** Creates or resumes the fleet, and returns once every node listens. */
    public static LocalFleet start(FleetSettings settings) throws IOException, InterruptedException {
        return start(settings, _ -> true);
    }

    /** The same, but leaves it to the caller to start the nodes that are not chosen. */
    public static LocalFleet start(FleetSettings settings, Predicate<LocalNode> chosen)
            throws IOException, InterruptedException {
        LocalFleet fleet = open(settings);
        boolean started = false;
        try {
            fleet.startAll(chosen);
            started = true;
            return fleet;
        } finally {
            if (!started) {
                fleet.close();
            }
        }
    }

    /** Creates or resumes the fleet, and starts no node: for callers that start them in their own way. */
    public static LocalFleet open(FleetSettings settings) throws IOException {
        return open(settings, _ -> List.of());
    }

    /** The same, with further options for each role's JVMs. */
    public static LocalFleet open(FleetSettings settings, Function<Role, List<String>> jvmOptions) throws IOException {
        Path credentialsFolder = FleetFile.credentials(settings.directory());
        DataDirectory lock = DataDirectory.open(settings.directory().resolve("logs"), "any", "fleet");
        boolean opened = false;
        try {
            boolean isNew = !Credentials.existIn(credentialsFolder);
            LocalFleet fleet = new LocalFleet(
                    settings, jvmOptions, isNew ? Credentials.generate() : Credentials.load(credentialsFolder), lock);
            fleet.requireFreePorts();
            if (isNew) {
                fleet.found(credentialsFolder);
            }
            // A gateway has no state, but fleet.json gives every node a folder.
            for (LocalNode gateway : fleet.nodes(Role.GATEWAY)) {
                Files.createDirectories(gateway.data());
            }
            // Whoever waits for this file must not find the one with the last run's processes.
            Files.deleteIfExists(settings.directory().resolve(FleetFile.NAME));
            opened = true;
            return fleet;
        } finally {
            if (!opened) {
                lock.close();
            }
        }
    }

    /** Starts every node of a fleet that was opened, and returns once they all listen. */
    public void startAll() throws IOException, InterruptedException {
        startAll(_ -> true);
    }

    private void startAll(Predicate<LocalNode> chosen) throws IOException, InterruptedException {
        synchronized (this) {
            if (!closed) {
                nodes.stream().filter(chosen).forEach(LocalNode::start);
            }
        }
        awaitListening();
    }

    /** Waits until every node that has been started listens, and then writes fleet.json. */
    public void awaitListening() throws IOException, InterruptedException {
        for (LocalNode node : startedNodes()) {
            node.awaitListening();
        }
        file().write(settings.directory());
    }

    /** The fleet as fleet.json gives it, with the present process ids. */
    public FleetFile file() {
        return new FleetFile(
                FleetFile.VERSION,
                credentials.secret(),
                startedNodes().stream().map(LocalNode::describe).toList());
    }

    public FleetSettings settings() {
        return settings;
    }

    public Credentials credentials() {
        return credentials;
    }

    public List<LocalNode> nodes() {
        return List.copyOf(nodes);
    }

    /** Those that have ever been started, alive or not. */
    public List<LocalNode> startedNodes() {
        return nodes.stream().filter(LocalNode::wasStarted).toList();
    }

    /** The process id of each node that has been started, by the node's name. */
    public Map<String, Long> processes() {
        return startedNodes().stream().collect(Collectors.toMap(LocalNode::id, LocalNode::pid));
    }

    public List<LocalNode> nodes(Role role) {
        return nodes.stream().filter(node -> node.role() == role).toList();
    }

    public List<LocalNode> inZone(@Nullable String zone) {
        return nodes.stream().filter(node -> Objects.equals(node.zone(), zone)).toList();
    }

    public LocalNode feed() {
        return nodes(Role.FEED).getFirst();
    }

    public List<URI> feedUrls() {
        return nodes(Role.FEED).stream().map(LocalNode::url).toList();
    }

    public LocalNode node(String id) {
        return nodes.stream()
                .filter(node -> node.id().equals(id))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("this fleet has no node " + id));
    }

    /** The coordinator nodes, as {@code --coordinators} takes them. */
    public Seats coordinators() {
        Map<String, Endpoint> members = new LinkedHashMap<>();
        for (int index = 0; index < settings.coordinators(); index++) {
            members.put(id(Role.COORDINATOR, index), endpoint(Role.COORDINATOR, index));
        }
        return new Seats(members);
    }

    /** Stops every node that this object started. The coordinators go last, to hear that the replicas are leaving. */
    @Override
    public synchronized void close() {
        closed = true;
        LocalNode.stopAll(
                nodes.stream().filter(node -> node.role() != Role.COORDINATOR).toList());
        LocalNode.stopAll(nodes(Role.COORDINATOR));
        lock.close();
    }

    /**
     * The explicit step that makes a cluster. A node's own command never does, whatever its disk holds.
     *
     * <p>The credentials are a draft until it is complete. A draft is made only while no coordinator has data, and no
     * node starts before it is renamed. So while there is one, the coordinators' folders hold nothing worth keeping.
     */
    private void found(Path credentialsFolder) throws IOException {
        Path draft = credentialsFolder.resolveSibling(credentialsFolder.getFileName() + ".draft");
        for (LocalNode node : nodes(Role.COORDINATOR)) {
            if (Files.exists(draft)) {
                Folders.delete(node.data());
            } else if (Files.exists(node.data())) {
                throw new SetupException("%s exists but %s does not: put the credentials back, or give another --dir"
                        .formatted(node.data(), credentialsFolder));
            }
        }
        FleetId fleet;
        try (Archive archive = new Archive(settings.archive().open(), () -> null)) {
            fleet = FleetFounding.create(archive);
        }
        credentials.save(draft);
        for (LocalNode node : nodes(Role.COORDINATOR)) {
            CoordinatorNode.format(node.data(), credentials.cluster(), fleet, node.id(), coordinators());
        }
        DurableFiles.move(draft, credentialsFolder);
    }

    private void requireFreePorts() {
        for (LocalNode node : nodes) {
            for (int offset = 0; offset < (node.role() == Role.GATEWAY ? 1 : Ports.PER_NODE); offset++) {
                int port = node.endpoint().port() + offset;
                if (!FreePorts.isFree(node.endpoint().host(), port)) {
                    throw new SetupException(
                            "port %d, for %s, is in use: stop what holds it, or give another --base-port"
                                    .formatted(port, node.id()));
                }
            }
        }
    }

    private LocalNode describe(Role role, int index, List<String> jvmOptions) {
        String id = id(role, index);
        Endpoint endpoint = endpoint(role, index);
        String data = settings.directory().resolve(id).toString();
        List<String> command = new ArrayList<>(Installation.command(role.toString(), jvmOptions, role.toString()));
        if (role != Role.GATEWAY) {
            command.addAll(List.of("--id", id, "--data", data));
        }
        command.addAll(settings.archive().options());
        command.addAll(List.of(
                "--credentials", FleetFile.credentials(settings.directory()).toString()));
        command.addAll(List.of("--host", endpoint.host(), "--port", Integer.toString(endpoint.port())));
        command.addAll(List.of("--coordinators", coordinators().toString()));
        String zone = settings.zone(index);
        if (zone != null) {
            command.addAll(List.of("--zone", zone));
        }
        command.addAll(settings.arguments(role));
        return new LocalNode(
                new FleetFile.Node(id, role, zone, 0, URI.create("http://" + endpoint), data, List.copyOf(command)),
                lock.resolve(id + ".log"));
    }

    public static String id(Role role, int index) {
        return role + "-" + index;
    }

    private Endpoint endpoint(Role role, int index) {
        return new Endpoint(settings.host(role, index), settings.port(role, index));
    }
}
