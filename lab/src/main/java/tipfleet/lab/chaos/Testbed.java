package tipfleet.lab.chaos;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.lab.record.FaultKind;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiException;
import tipfleet.runtime.net.Ports;
import tools.jackson.databind.JsonNode;

/** The fleet under test, on the volumes and clocks that the schedule needs, and what an operator can ask of it. */
final class Testbed implements AutoCloseable {
    private static final Duration ASK_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration DRILL_TIMEOUT = Duration.ofSeconds(10);

    private final LocalFleet fleet;
    private final ApiClient api;
    private final Volumes volumes;
    private final HangingDisks hangingDisks;
    private final boolean disksMayHang;
    private final @Nullable WallClocks clocks;
    private final @Nullable ServedBucket bucket;
    private boolean closed;

    Testbed(Sandbox sandbox, FleetSettings settings, FaultSchedule schedule) throws IOException, InterruptedException {
        volumes = new Volumes(sandbox, schedule);
        hangingDisks = new HangingDisks(sandbox);
        disksMayHang = schedule.has(FaultKind.HUNG_DISK);
        clocks = schedule.has(FaultKind.CLOCK_STEP)
                ? new WallClocks(settings.directory().resolve("clocks"))
                : null;
        bucket = schedule.steps().anyMatch(Step::needsBucket) ? new ServedBucket(settings.directory()) : null;
        FleetSettings stored = bucket == null ? settings : settings.withArchive(bucket.location());
        fleet = LocalFleet.open(stored.withOwnAddresses().withGateway().with(Role.REPLICA, "--drills"));
        api = new ApiClient(fleet.credentials());
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    void startAll() throws IOException, InterruptedException {
        Tasks.together(fleet.nodes(), node -> volumes.mount(node.data()));
        if (disksMayHang) {
            Tasks.together(fleet.nodes(Role.REPLICA), node -> hangingDisks.mount(node.data()));
        }
        Tasks.together(fleet.nodes(), this::start);
        fleet.awaitListening();
    }

    synchronized void start(LocalNode node) throws IOException {
        if (closed) {
            throw new IOException("the run was stopped");
        }
        Map<String, String> environment = clocks == null ? Map.of() : clocks.environment(node);
        node.start(process -> {
            process.command().addAll(1, SharedCores.jvmOptions());
            process.environment().putAll(environment);
        });
    }

    synchronized boolean isClosed() {
        return closed;
    }

    LocalFleet fleet() {
        return fleet;
    }

    /** The nodes that clients ask. */
    List<LocalNode> fronts() {
        return Stream.concat(fleet.nodes(Role.REPLICA).stream(), fleet.nodes(Role.GATEWAY).stream())
                .toList();
    }

    ApiClient api() {
        return api;
    }

    Volumes volumes() {
        return volumes;
    }

    HangingDisks hangingDisks() {
        return hangingDisks;
    }

    ServedBucket bucket() {
        return Objects.requireNonNull(bucket, "the archive is a folder");
    }

    void setClock(LocalNode node, Duration offset) throws IOException {
        if (clocks == null) {
            throw new IllegalStateException("the nodes were started with real clocks");
        }
        clocks.set(node, offset);
    }

    void stallImports(LocalNode replica, Duration length) throws IOException, InterruptedException {
        String path = "/v1/drills/stall-imports?for=" + length.toMillis() + "ms";
        api.postBytes(api.uri(Ports.internal(replica.endpoint()), path), new byte[0], DRILL_TIMEOUT);
    }

    boolean isReady(LocalNode node) throws InterruptedException {
        return ask(node, "/health/ready").isPresent();
    }

    /** The one of these nodes that says it leads. */
    Optional<LocalNode> leaderAmong(List<LocalNode> coordinators) throws InterruptedException {
        for (LocalNode node : coordinators) {
            Optional<JsonNode> view = ask(node, "/v1/fleet");
            if (view.isPresent() && view.get().path("leader").asString("").equals(node.id())) {
                return Optional.of(node);
            }
        }
        return Optional.empty();
    }

    private Optional<JsonNode> ask(LocalNode node, String path) throws InterruptedException {
        try {
            return Optional.of(api.get(node.url().resolve(path), JsonNode.class, ASK_TIMEOUT));
        } catch (IOException | ApiException e) {
            return Optional.empty();
        }
    }

    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        api.close();
        hangingDisks.close();
        // A paused node would not act on a request to stop, and nothing of a run's state is worth stopping gently for.
        fleet.nodes().stream().filter(LocalNode::isAlive).forEach(LocalNode::kill);
        fleet.close();
        if (bucket != null) {
            bucket.close();
        }
    }
}
