package tipfleet.lab.promises;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static tipfleet.lab.promises.UpFleet.eventually;

import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.fleet.Child;
import tipfleet.lab.fleet.FreePorts;
import tipfleet.storage.archive.Minio;

/**
 * A fleet as docs/operations.md deploys it: from the folders that {@code init} makes, with a role for each, an archive on
 * S3, and host names that have underscores. Only the ports and data folders differ, since all share one machine.
 */
@Tag("tools")
class DeploymentIT {
    private static final Duration UNTIL_OLD_LINKS_HAVE_CLOSED = Duration.ofSeconds(25);
    private static final int PORT = FreePorts.findRange(25);
    private static final URI GATEWAY = URI.create("http://127.0.0.1:" + (PORT + 21));
    private static final int FOLLOWER_PORT = PORT + 22;
    private static final List<Child> NODES = new ArrayList<>();

    @TempDir
    private static Path folder;

    private static Minio minio;

    @BeforeAll
    static void deploy() throws Exception {
        minio = new Minio(folder.resolve("s3"));
        Files.writeString(folder.resolve("names"), "127.0.0.1 localhost stack_c0 stack_c1 stack_c2\n");
        List<String> init = new ArrayList<>(List.of("init", "--dir", "cluster", "--feeds", "localhost:" + (PORT + 9)));
        init.add("--coordinators=stack_c0:%d,stack_c1:%d,stack_c2:%d".formatted(PORT, PORT + 3, PORT + 6));
        init.addAll(minio.location("fleet").options());
        init.add("--gateway-archive-credentials=" + minio.readOnlyKeys());
        run(folder, init.toArray()).awaitExit(0);

        List<String> coordinators = List.of("coordinator-0", "coordinator-1", "coordinator-2");
        for (String name : coordinators) {
            as(name, "coordinator", "--data", folder.resolve(name), "--create").awaitExit(0);
        }
        for (String name : coordinators) {
            NODES.add(as(name, "coordinator", "--data", folder.resolve(name)));
        }
        NODES.add(as("feed-0", "feed", "--data", folder.resolve("feed")));
        for (int port : List.of(PORT + 12, PORT + 15)) {
            NODES.add(as("replica", "replica", "--data", folder.resolve("r" + port), "--port", port, "--zone", "a"));
        }
        NODES.add(as("gateway", "gateway", "--port", GATEWAY.getPort(), "--threads", 1));
        NODES.add(as("publisher", "synthetic", "--block-size", "20KB", "--block-interval", "500ms"));
        // Its node never answers, so it publishes nothing, and is here for its metrics.
        NODES.add(as(
                "publisher",
                "follow",
                "--rpc",
                "http://stack_c0:" + (PORT + 23),
                "--replica",
                GATEWAY,
                "--port",
                FOLLOWER_PORT));
        eventually(DeploymentIT::height, height -> height > 1);
    }

    @AfterAll
    static void stop() {
        NODES.forEach(Child::close);
        minio.close();
    }

    @Test
    void replicasShareOneFolderAndNameThemselves() throws Exception {
        eventually(
                () -> curl("monitor", "/v1/fleet", "--resolve", "stack_c0:%d:127.0.0.1".formatted(PORT)),
                view -> view.contains("replica-127.0.0.1-" + (PORT + 12))
                        && view.contains("replica-127.0.0.1-" + (PORT + 15)));
    }

    @Test
    void eachRoleHasOnlyItsOwnPowers() throws Exception {
        String replica = "replica-127.0.0.1-" + (PORT + 12);
        assertThat(as("monitor", "drain", replica, "--force").awaitExit(1)).contains("for the role monitor");
        assertThat(as("operator", "drain", "--undo", replica).awaitExit(0)).contains(replica);
        assertThat(as("publisher", "synthetic", "--credentials", "../replica").awaitExit(2))
                .contains("for the role replica");
        assertThat(as(
                                "replica",
                                "replica",
                                "--credentials",
                                "../gateway",
                                "--data",
                                folder.resolve("x"),
                                "--port",
                                PORT + 18)
                        .awaitExit(2))
                .contains("for the role gateway");
    }

    @Test
    void certificatesPassAStrictVerifier() throws Exception {
        String script = "openssl pkcs12 -in host.p12 -passin pass:tipfleet -nokeys -clcerts"
                + " | openssl verify -x509_strict -purpose sslserver -CAfile ca.pem";
        ProcessBuilder verify =
                new ProcessBuilder("sh", "-c", script).directory(home("feed-0").toFile());

        assertThat(Child.start(folder, verify).awaitExit(0)).contains("OK");
    }

    @Test
    void everyQueryOfTheDashboardFindsSeriesInARealPrometheus() throws Exception {
        Files.writeString(folder.resolve("prometheus.yml"), """
            global: {scrape_interval: 1s}
            scrape_configs:
              - job_name: tipfleet-control
                scheme: https
                tls_config: {insecure_skip_verify: true}
                static_configs: [{targets: ["127.0.0.1:%d", "127.0.0.1:%d", "127.0.0.1:%d", "127.0.0.1:%d"]}]
              - job_name: tipfleet-feeds
                scheme: https
                tls_config: {ca_file: cluster/hosts/monitor/ca.pem}
                static_configs: [{targets: ["localhost:%d"]}]
              - job_name: tipfleet-replicas
                static_configs: [{targets: ["127.0.0.1:%d", "127.0.0.1:%d"]}]
              - job_name: tipfleet-gateways
                static_configs: [{targets: ["%s"]}]
            """.formatted(
                PORT, PORT + 3, PORT + 6, FOLLOWER_PORT, PORT + 9, PORT + 12, PORT + 15, GATEWAY.getAuthority()));
        String address = "127.0.0.1:" + (PORT + 24);
        ProcessBuilder prometheus = new ProcessBuilder(
                "prometheus",
                "--config.file=prometheus.yml",
                "--storage.tsdb.path=metrics",
                "--web.listen-address=" + address);
        Set<String> empty =
                new TreeSet<>(Http.JSON.readTree(Path.of("etc/dashboard.json")).findValuesAsString("expr"));
        assertThat(empty).hasSizeGreaterThan(20);
        provokeARefusal();

        try (Child _ = Child.start(folder, prometheus.directory(folder.toFile()))) {
            await().atMost(Http.PATIENCE).ignoreExceptions().untilAsserted(() -> {
                height();
                for (String query : List.copyOf(empty)) {
                    String encoded = URLEncoder.encode(query.replace("$__rate_interval", "30s"), UTF_8);
                    if (!Http.get(URI.create("http://" + address + "/api/v1/query?query=" + encoded))
                            .json()
                            .at("/data/result")
                            .isEmpty()) {
                        empty.remove(query);
                    }
                }
                assertThat(empty).isEmpty();
            });
        }
    }

    @Test
    void everythingRotatesWithNoFailedRequest() throws Exception {
        String oldToken = Files.readString(home("monitor").resolve("token"));
        String oldSecret = Files.readString(home("replica").resolve("secret"));
        Queue<String> failures = new ConcurrentLinkedQueue<>();
        AtomicLong answers = new AtomicLong();
        AtomicBoolean rotating = new AtomicBoolean(true);
        Thread reader = Thread.ofPlatform().start(() -> {
            while (rotating.get()) {
                try {
                    Http answer = Http.get(GATEWAY.resolve("/v1/tip"));
                    if (answer.status() != 200) {
                        failures.add(answer.text());
                    }
                    answers.incrementAndGet();
                } catch (IOException | InterruptedException e) {
                    failures.add(e.toString());
                }
            }
        });
        try {
            for (int step = 1; step <= 3; step++) {
                List<Integer> before = reloads();
                assertThat(run(folder, "credentials", "rotate", "--dir", "cluster")
                                .awaitExit(0))
                        .contains("Step " + step);
                eventually(DeploymentIT::reloads, now -> everyOneRose(before, now));
                Thread.sleep(Duration.ofSeconds(2));
                String view = curl("monitor", "/v1/fleet", "--resolve", "stack_c0:%d:127.0.0.1".formatted(PORT));
                assertThat(view.contains("rotation_unfinished")).as(view).isEqualTo(step < 3);
            }
            Thread.sleep(UNTIL_OLD_LINKS_HAVE_CLOSED);
            long reached = height();
            eventually(DeploymentIT::height, height -> height > reached + 1);
        } finally {
            rotating.set(false);
            reader.join();
        }

        assertThat(failures).isEmpty();
        assertThat(answers).hasValueGreaterThan(100);
        assertThat(Files.readString(home("monitor").resolve("token"))).isNotEqualTo(oldToken);
        assertThat(Files.readString(home("replica").resolve("secret"))).doesNotContain(oldSecret);
    }

    /** A reason's series exists only once it has been given. */
    private static void provokeARefusal() throws Exception {
        URI replica = URI.create("http://127.0.0.1:" + (PORT + 15) + "/v1/tip");
        String id = "replica-127.0.0.1-" + replica.getPort();
        eventually(
                () -> Http.get(URI.create("http://127.0.0.1:" + (PORT + 12) + "/v1/tip")), tip -> tip.status() == 200);
        as("operator", "drain", id, "--force").awaitExit(0);
        eventually(() -> Http.get(replica), tip -> tip.status() == 503);
        as("operator", "drain", "--undo", id).awaitExit(0);
        eventually(() -> Http.get(replica), tip -> tip.status() == 200);
    }

    private static List<Integer> reloads() throws IOException {
        List<Integer> counts = new ArrayList<>();
        for (Child node : NODES) {
            counts.add(node.output().split("took the new credentials", -1).length);
        }
        return counts;
    }

    private static boolean everyOneRose(List<Integer> before, List<Integer> now) {
        return Stream.iterate(0, node -> node < now.size(), node -> node + 1)
                .allMatch(node -> now.get(node) > before.get(node));
    }

    private static long height() throws IOException, InterruptedException {
        return Http.get(GATEWAY.resolve("/v1/tip")).json().at("/block/height").asLong(-1);
    }

    private static String curl(String holder, String path, String... options) throws Exception {
        String token = Files.readString(home(holder).resolve("token")).strip();
        List<String> command = new ArrayList<>(List.of("curl", "-sS", "--noproxy", "*", "--cacert", "ca.pem"));
        command.addAll(List.of("-H", "Authorization: Bearer " + token, "https://stack_c0:" + PORT + path));
        command.addAll(List.of(options));
        return Child.start(
                        folder,
                        new ProcessBuilder(command).directory(home(holder).toFile()))
                .awaitExit(0);
    }

    /** Runs a command in a holder's folder, with the settings that {@code init} put there. */
    private static Child as(String holder, Object... arguments) throws IOException {
        String settings = holder.replaceFirst("-[0-9]+$", "") + ".conf";
        return run(
                home(holder),
                Stream.concat(Stream.of(arguments), Stream.of("--config", settings))
                        .toArray());
    }

    private static Path home(String holder) {
        return folder.resolve("cluster/hosts").resolve(holder);
    }

    private static Child run(Path directory, Object... arguments) throws IOException {
        ProcessBuilder command = Launcher.command(arguments);
        Launcher.addJvmOptions(command, "-Djdk.net.hosts.file=" + folder.resolve("names"));
        return Child.start(folder, command.directory(directory.toFile()));
    }
}
