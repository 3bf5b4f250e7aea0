package tipfleet.lab.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.fleet.Child;
import tipfleet.lab.fleet.FreePorts;
import tipfleet.runtime.control.FleetFile;
import tipfleet.runtime.control.Role;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The archive, built from a fresh clone of the last commit and unpacked elsewhere, with the clone gone. */
@Tag("tools")
class ReleaseIT {
    private static final Duration BUILD_PATIENCE = Duration.ofMinutes(20);
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?!https?:)([^)#\\s]+)[^)]*\\)");

    @TempDir
    private static Path installation;

    @TempDir
    private Path folder;

    private final List<Child> children = new ArrayList<>();

    @BeforeAll
    static void buildAndUnpack(@TempDir Path work) throws Exception {
        String script = """
            git clone -q "file://$0" clone
            tar -xf "$(clone/scripts/release.sh)" --strip-components=1 -C "$1"
            rm -rf clone
            """;
        ProcessBuilder builder =
                new ProcessBuilder("sh", "-ec", script, System.getProperty("tipfleet.home"), installation.toString());
        try (Child build = Child.start(work, builder.directory(work.toFile()))) {
            build.process().waitFor(BUILD_PATIENCE);
            build.awaitExit(0);
        }
    }

    @AfterEach
    void stop() {
        children.forEach(Child::close);
    }

    @Test
    void itRunsAFleetOnOneMachineWithTheCachesThatItBrings() throws Exception {
        start("up --replicas 2 --coordinators 1 --block-interval 200ms --base-port " + FreePorts.findRange(13));
        await().atMost(Child.PATIENCE).until(() -> Files.exists(folder.resolve("fleet/fleet.json")));

        for (Role role : List.of(Role.REPLICA, Role.GATEWAY)) {
            for (FleetFile.Node node : FleetFile.read(folder.resolve("fleet")).nodes(role)) {
                assertServesPayments(node.url());
                // A JVM that finds the cache unfit starts without it, so the command line would prove nothing.
                assertThat(Files.readString(Path.of("/proc/" + node.pid() + "/maps")))
                        .contains(
                                installation.toRealPath().resolve(role + ".aot").toString());
            }
        }
    }

    @Test
    void everyLinkInItsDocumentsLeadsToAFileInIt() throws IOException {
        List<Path> targets = new ArrayList<>();
        try (Stream<Path> files = Files.walk(installation)) {
            for (Path page :
                    files.filter(file -> file.toString().endsWith(".md")).toList()) {
                RELATIVE_LINK
                        .matcher(Files.readString(page))
                        .results()
                        .forEach(link -> targets.add(page.resolveSibling(link.group(1))));
            }
        }

        assertThat(targets).isNotEmpty().filteredOn(Files::notExists).isEmpty();
    }

    /** The steps of docs/operations.md, with a loopback address for each host. */
    @Test
    void itRunsOnSeveralHostsWithCertificates() throws Exception {
        int port = FreePorts.findRange(3);
        start("init --dir cluster --hosts 127.0.9.1,127.0.9.2,127.0.9.3,127.0.9.4")
                .awaitExit(0);
        List<String> roles = List.of("coordinator", "feed", "replica", "replica");
        for (int host = 1; host <= roles.size(); host++) {
            String role = roles.get(host - 1);
            Files.writeString(folder.resolve(host + ".conf"), """
                id=node-%1$d
                host=127.0.9.%1$d
                port=%2$d
                data=data-%1$d
                archive=archive
                credentials=cluster/hosts/127.0.9.%1$d
                coordinators=node-1=127.0.9.1:%2$d
                """.formatted(host, port));
            if (role.equals("coordinator")) {
                start("coordinator --config " + host + ".conf --create").awaitExit(0);
            }
            start(role + " --config " + host + ".conf");
        }
        start("synthetic --block-size 20KB --block-interval 200ms --credentials cluster/hosts/127.0.9.2"
                + " --feed https://127.0.9.2:" + port);

        assertServesPayments(URI.create("http://127.0.9.3:" + port));
        assertServesPayments(URI.create("http://127.0.9.4:" + port));
    }

    private static void assertServesPayments(URI replica) {
        await().atMost(Child.PATIENCE)
                .ignoreExceptionsInstanceOf(IOException.class)
                .untilAsserted(() -> {
                    long height = get(replica, "/v1/tip").get("height").longValue();
                    assertThat(height).isGreaterThan(3);
                    JsonNode payment = get(replica, "/v1/blocks/" + height + "/transactions")
                            .at("/items/0");
                    assertThat(get(
                                    replica,
                                    "/v1/transactions/" + payment.path("hash").asString("none")))
                            .isEqualTo(payment);
                });
    }

    private static JsonNode get(URI replica, String path) throws IOException {
        try (InputStream in = replica.resolve(path).toURL().openStream()) {
            return JsonMapper.shared().readTree(in).get("data");
        }
    }

    private Child start(String arguments) throws IOException {
        List<String> command = Stream.concat(
                        Stream.of(installation.resolve("tipfleet").toString()), Stream.of(arguments.split(" ", -1)))
                .toList();
        children.add(Child.start(folder, new ProcessBuilder(command).directory(folder.toFile())));
        return children.getLast();
    }
}
