package tipfleet.lab.fleet;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.control.Role;

/** HAProxy in front of a local fleet's replicas, with the configuration that is shipped. */
public final class Haproxy {
    private Haproxy() {}

    /** It listens on the fleet's balancer port. */
    public static Child start(LocalFleet fleet, Path folder) throws IOException {
        List<Endpoint> replicas =
                fleet.nodes(Role.REPLICA).stream().map(LocalNode::endpoint).toList();
        return start(replicas, fleet.settings().balancerPort(), folder);
    }

    public static Child start(List<Endpoint> replicas, int port, Path folder) throws IOException {
        Path servers = Files.writeString(
                folder.resolve("replicas.cfg"),
                replicas.stream()
                        .map(replica -> "    server replica-" + replica.port() + " " + replica + "\n")
                        .collect(joining("", "backend replicas\n", "")));
        ProcessBuilder builder = new ProcessBuilder(
                "/usr/sbin/haproxy",
                "-db",
                "-f",
                Installation.etc("haproxy.cfg").toString(),
                "-f",
                servers.toString());
        builder.environment().put("TIPFLEET_BIND", "127.0.0.1:" + port);
        return Child.start(folder, builder);
    }
}
