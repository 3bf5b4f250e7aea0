package tipfleet.fleet;

import static java.util.stream.Collectors.joining;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import tipfleet.chain.Endpoint;
import tipfleet.node.SetupException;

/** HAProxy in front of a local fleet's replicas, with the configuration that is shipped for production. */
public final class Balancer implements AutoCloseable {
    private final Process process;
    private final Endpoint endpoint;

    private Balancer(Process process, Endpoint endpoint) {
        this.process = process;
        this.endpoint = endpoint;
    }

    /** Empty if HAProxy is not installed. */
    public static Optional<Balancer> start(LocalFleet fleet) throws IOException {
        Optional<Path> program = Stream.of((System.getenv("PATH") + File.pathSeparator + "/usr/sbin").split(":"))
                .map(folder -> Path.of(folder, "haproxy"))
                .filter(Files::isExecutable)
                .findFirst();
        if (program.isEmpty()) {
            return Optional.empty();
        }
        Endpoint endpoint = new Endpoint("127.0.0.1", fleet.settings().balancerPort());
        if (!FreePorts.isFree(endpoint.host(), endpoint.port())) {
            throw new SetupException("port " + endpoint.port() + ", for HAProxy, is in use: give another --base-port");
        }
        Path directory = fleet.settings().directory();
        Path servers = Files.writeString(
                directory.resolve("haproxy-replicas.cfg"),
                fleet.nodes(Role.REPLICA).stream()
                        .map(node -> "    server " + node.id() + " " + node.endpoint() + "\n")
                        .collect(joining("", "backend replicas\n", "")));
        String settings = Installation.etc("haproxy.cfg").toString();
        ProcessBuilder builder = new ProcessBuilder(
                        program.get().toString(), "-db", "-f", settings, "-f", servers.toString())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("logs/haproxy.log").toFile());
        builder.environment().put("TIPFLEET_BIND", endpoint.toString());
        return Optional.of(new Balancer(builder.start(), endpoint));
    }

    public URI url() {
        return URI.create("http://" + endpoint);
    }

    @Override
    public void close() {
        process.destroy();
        process.onExit().join();
    }
}
