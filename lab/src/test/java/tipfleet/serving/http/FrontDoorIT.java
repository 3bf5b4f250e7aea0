package tipfleet.serving.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.fleet.Child;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.Haproxy;
import tipfleet.lab.fleet.Installation;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.lab.fleet.Nginx;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.ledger.Block;
import tipfleet.runtime.control.FleetFile;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.os.Resources;
import tipfleet.serving.api.OpenApi;
import tipfleet.serving.api.Sample;
import tipfleet.serving.http.Wire.Response;
import tipfleet.storage.blockjson.BlockJson;
import tipfleet.testing.ReservedPort;

/** A real fleet as the outside meets it: through the gateway and the shipped balancer settings, and by the OpenAPI file. */
class FrontDoorIT {
    private static final String TIP = Wire.request("GET", "/v1/tip");
    private static final String CALL =
            Wire.post("/rpc", "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"eth_blockNumber\"}");
    private static final AtomicLong ACCOUNTS_ASKED = new AtomicLong();

    @TempDir
    private Path directory;

    private final OpenApi api = new OpenApi();
    private LocalFleet fleet;
    private List<LocalNode> replicas;

    @BeforeEach
    void startFleetAtATip() throws Exception {
        fleet = LocalFleet.start(FleetSettings.onFreePorts(directory, 3, 1));
        replicas = fleet.nodes(Role.REPLICA);
        soon().until(() -> publish(Sample.block(0, 1, Sample.hash(0), 25, 4000)).status() == 202);
        for (LocalNode replica : replicas) {
            soon().until(() -> send(replica.endpoint().port(), TIP).status() == 200);
        }
    }

    @AfterEach
    void stopFleet() {
        fleet.close();
    }

    @Test
    void gatewayFollowsItsListAndHidesAPausedAKilledAndAStoppedReplica() throws Exception {
        Path list = Files.writeString(
                directory.resolve("replicas"), replicas.getFirst().url() + "\n");
        List<String> command = new ArrayList<>(Installation.command("gateway", "gateway"));
        command.addAll(List.of("--urls-file", list.toString(), "--threads", "2"));
        command.addAll(List.of("--coordinators", fleet.coordinators().toString()));
        command.addAll(List.of("--credentials", FleetFile.credentials(directory).toString()));
        command.addAll(List.of("--port", Integer.toString(fleet.settings().balancerPort())));
        try (Child _ = Child.start(directory, new ProcessBuilder(command))) {
            soon().until(() -> get("/v1/tip").status() == 200);

            Files.write(
                    list, replicas.stream().map(node -> node.url().toString()).toList());
            soon().until(() -> get("/metrics").body().contains("tipfleet_gateway_replicas_ready 3.0"));

            replicas.getFirst().pause();
            for (int i = 0; i < 100; i++) {
                assertThat(get("/v1/tip").status()).isEqualTo(200);
            }
            replicas.getFirst().resume();
            soon().until(() -> get("/metrics").body().contains("tipfleet_gateway_replicas_ready 3.0"));

            long lastDiedNanos = loseReplicasBehindBalancer();
            Thread.sleep(Duration.ofSeconds(2).minusNanos(System.nanoTime() - lastDiedNanos));
            assertThat(get("/health/ready").status()).isEqualTo(503);
        }
    }

    @Test
    @Tag("tools")
    void haproxyHidesAKilledAndAStoppedReplica() throws Exception {
        try (Child _ = Haproxy.start(fleet, directory)) {
            loseReplicasBehindBalancer();
            assertThat(get("/metrics").status()).isEqualTo(404);
        }
    }

    @Test
    @Tag("tools")
    void nginxHidesAKilledAndAStoppedReplica() throws Exception {
        List<Endpoint> behind = replicas.stream().map(LocalNode::endpoint).toList();
        try (Child _ = Nginx.start(behind, fleet.settings().balancerPort(), directory)) {
            loseReplicasBehindBalancer();
            assertThat(get("/metrics").status()).isEqualTo(404);
        }
    }

    @Test
    @Tag("tools")
    void bothBalancersKeepAQuietWebSocketUntilItsFirstPing() throws Exception {
        List<Endpoint> behind = replicas.stream().map(LocalNode::endpoint).toList();
        try (Resources open = new Resources()) {
            int nginx = open.add(new ReservedPort()).number();
            open.add(Nginx.start(behind, nginx, directory));
            open.add(Haproxy.start(fleet, directory));
            List<Wire> sockets = new ArrayList<>();
            for (int port : List.of(nginx, fleet.settings().balancerPort())) {
                soon().until(() -> send(port, TIP).status() == 200);
                sockets.add(open.add(new Wire(port)));
                assertThat(sockets.getLast()
                                .get("/rpc", Wire.webSocketHeaders())
                                .status())
                        .isEqualTo(101);
            }

            for (Wire socket : sockets) {
                assertThat(socket.bytes(2)).containsExactly(0x89, 0);
            }
        }
    }

    @Test
    void feedAndCoordinatorAnswerAsDocumented() throws Exception {
        LocalNode coordinator = fleet.nodes(Role.COORDINATOR).getFirst();

        assertThat(publish(Sample.A9).status()).isEqualTo(409);
        assertThat(call(fleet.feed(), "POST", "/v1/blocks", "{}").status()).isEqualTo(400);
        assertThat(call(fleet.feed(), "GET", "/v1/ledger", "").at("/tip/height"))
                .isEqualTo("0");
        assertThat(call(coordinator, "GET", "/v1/fleet", "").json().get("replicas"))
                .hasSize(3);
        assertThat(call(coordinator, "POST", "/v1/drain", "{\"replica\":\"replica-0\",\"drained\":true}")
                        .status())
                .isEqualTo(200);
        assertThat(call(coordinator, "POST", "/v1/restore", "{}").status()).isEqualTo(409);
        assertThat(call(coordinator, "POST", "/v1/restore?force=true", "{}").status())
                .isEqualTo(200);
        assertThat(call(coordinator, "POST", "/v1/members/replace", "{}").status())
                .isEqualTo(400);
        api.check("GET", "/v1/fleet", send(coordinator.endpoint().port(), Wire.request("GET", "/v1/fleet")));
    }

    /** Without the limits these clients would make the replica hold over 400 MB, and it stops when memory runs out. */
    @Test
    void replicaWithLittleMemoryOutlastsClientsThatNeverFinishOrRead() throws Exception {
        LocalNode replica = replicas.getFirst();
        int port = replica.endpoint().port();
        replica.stop();
        replica.start(process -> process.command()
                .addAll(
                        process.command().indexOf("-jar"),
                        List.of("-Xms160m", "-Xmx160m", "-Xmn32m", "-XX:MaxDirectMemorySize=160m")));
        soon().until(() -> send(port, TIP).status() == 200);
        List<String> habits = List.of(
                Wire.request("POST", "/rpc", "Content-Length: 260000") + " ".repeat(250_000),
                "GET /v1/tip HTTP/1.1\r\n" + "a:\r\n".repeat(3000),
                "GET /v1/tip HTTP/1.1\r\n" + "a:\r\n".repeat(3000));

        List<Wire> clients = new ArrayList<>();
        try {
            for (int i = 0; i < 3000; i++) {
                clients.add(new Wire(port));
                String pages = Wire.request("GET", "/v1/blocks/0/transactions").repeat(300);
                sendUnlessDropped(clients.getLast(), i % 50 == 0 ? pages : habits.get(i % habits.size()));
            }

            soon().until(() ->
                    send(port, Wire.request("GET", "/metrics")).body().contains("{reason=\"memory\"}"));
            soon().until(() -> send(port, TIP).status() == 200);
            assertThat(Files.readString(replica.log())).doesNotContain("OutOf");
        } finally {
            for (Wire client : clients) {
                client.close();
            }
        }
    }

    @Test
    void replicaWithFewDescriptorsLeavesNoClientInSilenceAndGoesOnImporting() throws Exception {
        LocalNode replica = replicas.getFirst();
        int port = replica.endpoint().port();
        replica.stop();
        replica.start(process -> process.command().addAll(0, List.of("prlimit", "--nofile=1024")));
        soon().until(() -> send(port, TIP).status() == 200);

        try (Resources open = new Resources()) {
            List<Wire> clients = new ArrayList<>();
            for (int i = 0; i < 1200; i++) {
                clients.add(open.add(new Wire(port)));
                sendUnlessDropped(clients.getLast(), TIP);
            }
            for (Wire client : clients) {
                assertThat(client.closedByServer()
                                || Set.of(200, 503).contains(client.read().status()))
                        .isTrue();
            }

            assertThat(publish(Sample.block(1, 2, Sample.hash(1), 25, 4000)).status())
                    .isEqualTo(202);
            // If connecting took seconds, the first clients were idle by its end, and gave their places to later ones.
            soon().until(() -> tipAtFirstThatIsOpen(clients).contains("\"height\":1"));
            assertThat(Files.readString(replica.log())).doesNotContain("Too many open files");
        }
    }

    private static String tipAtFirstThatIsOpen(List<Wire> clients) {
        for (Wire client : clients) {
            try {
                return client.get("/v1/tip").body();
            } catch (IOException _) {
                // The server has closed it.
            }
        }
        return "";
    }

    /** Returns when the last one died. */
    private long loseReplicasBehindBalancer() throws Exception {
        int port = fleet.settings().balancerPort();
        soon().until(() -> send(port, TIP).status() == 200);
        try (Wire stream = new Wire(port)) {
            stream.send("GET /v1/stream HTTP/1.0\r\n\r\n").readHead();
            assertThat(stream.event()).containsEntry("event", "tip");
        }

        AtomicBoolean done = new AtomicBoolean();
        AtomicLong answered = new AtomicLong();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<Void>> clients = Stream.<Supplier<String>>of(
                            () -> TIP, () -> TIP, () -> CALL, FrontDoorIT::uncachedCall)
                    .map(request -> threads.submit(client(port, request, done, answered)))
                    .toList();
            try {
                for (Runnable step : List.<Runnable>of(replicas.get(0)::kill, replicas.get(1)::stop, () -> {})) {
                    long goal = answered.get() + 500;
                    soon().until(() ->
                            answered.get() >= goal || clients.stream().anyMatch(Future::isDone));
                    step.run();
                }
            } finally {
                done.set(true);
            }
            for (Future<Void> client : clients) {
                client.get();
            }
        }

        replicas.get(2).kill();
        long lastDiedNanos = System.nanoTime();
        // At once, while a balancer may still take that replica for healthy. Until it knows, its cache may answer.
        assertThat(send(port, uncachedCall()).status()).isEqualTo(429);
        api.check("POST", "/rpc", send(port, uncachedCall()));
        soon().until(() -> send(port, CALL).status() == 429);
        api.check("GET", "/v1/tip", send(port, TIP));
        return lastDiedNanos;
    }

    private Response get(String target) throws IOException {
        return send(fleet.settings().balancerPort(), Wire.request("GET", target));
    }

    /** Only a replica can answer it, since nobody has asked about that account. */
    private static String uncachedCall() {
        return Wire.post("/rpc", """
                {"jsonrpc":"2.0","id":1,"method":"eth_getBalance","params":["0x%040x","latest"]}""".formatted(ACCOUNTS_ASKED.incrementAndGet()));
    }

    /** Never retries. */
    private static Callable<Void> client(int port, Supplier<String> request, AtomicBoolean done, AtomicLong answered) {
        return () -> {
            while (!done.get()) {
                Response response = send(port, request.get());
                assertThat(response.status()).as(response.body()).isEqualTo(200);
                answered.incrementAndGet();
            }
            return null;
        };
    }

    private Response publish(Block block) throws IOException {
        ByteArrayOutputStream json = new ByteArrayOutputStream();
        BlockJson.write(block, json);
        api.checkSchema("PublishedBlock", json.toString(UTF_8));
        return call(fleet.feed(), "POST", "/v1/blocks?wait=tip", json.toString(UTF_8));
    }

    private Response call(LocalNode node, String method, String target, String body) throws IOException {
        String head = Wire.request(
                method,
                target,
                "Authorization: Bearer " + fleet.credentials().secret(),
                "Content-Type: application/json",
                "Content-Length: " + body.length());
        Response response = send(node.endpoint().port(), head + body);
        api.check(method, target, response);
        return response;
    }

    private static Response send(int port, String request) throws IOException {
        try (Wire wire = new Wire(port)) {
            return wire.send(request).read();
        }
    }

    private static void sendUnlessDropped(Wire wire, String bytes) throws IOException {
        try {
            wire.send(bytes);
        } catch (IOException dropped) {
            wire.close();
        }
    }

    private static ConditionFactory soon() {
        return await().ignoreExceptionsInstanceOf(IOException.class).atMost(Duration.ofSeconds(90));
    }
}
