package tipfleet.lab.bench;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tipfleet.runtime.control.FleetFile;
import tipfleet.runtime.control.Role;

/** A fleet that is known only through {@code up} and fleet.json, so it may be of any release. */
final class OutsideFleet implements AutoCloseable {
    private final Path directory;
    private final Process up;
    private final FleetFile file;
    private final Map<String, ProcessHandle> processes = new ConcurrentHashMap<>();

    OutsideFleet(Path home, Path directory, List<String> options) throws IOException, InterruptedException {
        this.directory = directory;
        var command = new ArrayList<>(List.of(home + "/tipfleet", "up", "--ledger=none", "--dir=" + fleetFolder()));
        command.addAll(options);
        up = start("up", command);
        while (!Files.exists(fleetFolder().resolve(FleetFile.NAME))) {
            if (up.waitFor(Duration.ofMillis(100))) {
                throw new IOException(Files.readString(directory.resolve("up.log")));
            }
        }
        file = FleetFile.read(fleetFolder());
        file.nodes()
                .forEach(node ->
                        processes.put(node.id(), ProcessHandle.of(node.pid()).orElseThrow()));
    }

    Path credentials() {
        return FleetFile.credentials(fleetFolder());
    }

    List<FleetFile.Node> nodes(Role role) {
        return file.nodes(role);
    }

    List<URI> urls(Role role) {
        return nodes(role).stream().map(FleetFile.Node::url).toList();
    }

    long pid(FleetFile.Node node) {
        return processes.get(node.id()).pid();
    }

    void kill(FleetFile.Node node) {
        ProcessHandle process = processes.get(node.id());
        process.destroyForcibly();
        process.onExit().join();
    }

    void restart(FleetFile.Node node, List<String> launcher) throws IOException {
        var command = new ArrayList<>(launcher);
        command.addAll(node.command());
        processes.put(node.id(), start(node.id(), command).toHandle());
    }

    @Override
    public void close() {
        file.nodes().forEach(this::kill);
        up.destroyForcibly().onExit().join();
    }

    private Path fleetFolder() {
        return directory.resolve("fleet");
    }

    private Process start(String name, List<String> command) throws IOException {
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve(name + ".log").toFile())
                .start();
    }
}
