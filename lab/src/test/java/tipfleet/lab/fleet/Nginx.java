package tipfleet.lab.fleet;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tipfleet.protocol.chain.Endpoint;

/** nginx in front of replicas, with the configuration that is shipped. */
public final class Nginx {
    private Nginx() {}

    public static Child start(List<Endpoint> replicas, int port, Path parent) throws IOException {
        Path folder = Files.createDirectory(parent.resolve("nginx"));
        Files.copy(Installation.etc("nginx.conf"), folder.resolve("nginx.conf"));
        Files.writeString(folder.resolve("listen.conf"), "listen 127.0.0.1:" + port + ";");
        Files.writeString(
                folder.resolve("replicas.conf"),
                replicas.stream()
                        .map(node -> "server " + node + " max_fails=0;\n")
                        .collect(joining()));
        // In one process, or its master would replace the workers as they are killed.
        String options = "daemon off; master_process off;";
        return Child.start(
                folder,
                new ProcessBuilder(
                        "/usr/sbin/nginx", "-p", folder.toString(), "-c", "nginx.conf", "-e", "stderr", "-g", options));
    }
}
