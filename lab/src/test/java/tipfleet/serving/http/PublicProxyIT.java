package tipfleet.serving.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.fleet.Child;
import tipfleet.lab.fleet.FreePorts;
import tipfleet.lab.fleet.Installation;
import tipfleet.serving.admission.ManualGate;
import tipfleet.serving.api.Sample;
import tipfleet.serving.gateway.TestGateway;

/** The shipped HAProxy file for a public API, in front of a gateway. */
@Tag("tools")
class PublicProxyIT {
    private static final int CURL_PARTIAL_FILE = 18;

    @TempDir
    private Path folder;

    private final int port = FreePorts.findRange(1);

    @BeforeEach
    void writeCertificateAndKeys() throws Exception {
        try (Child openssl = start(
                "sh",
                "-c",
                "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1 -keyout key.pem -out ca.pem && cat ca.pem key.pem >site.pem")) {
            openssl.awaitExit(0);
        }
        Files.writeString(folder.resolve("keys.map"), "secret-a alice:100000\nsecret-b bob:1\nsecret-c carol:5\n");
    }

    @Test
    void itServesKnownKeysUpToTheirQuotasAndLogsTheirUsage() throws Exception {
        try (TestServer replica = new TestServer();
                TestGateway gateway = TestGateway.inFrontOf(replica);
                Child proxy = haproxy(gateway.port())) {
            await().atMost(Child.PATIENCE)
                    .untilAsserted(() -> assertThat(curl("/v1/tip", "-HX-Api-Key: secret-a"))
                            .startsWith("HTTP/1.1 200")
                            .contains("ledger-block: 9:"));

            assertThat(curl("/v1/tip")).startsWith("HTTP/1.1 401");
            assertThat(curl("/v1/tip?_apikey=alice")).startsWith("HTTP/1.1 401");
            assertThat(curl("/metrics?_apikey=secret-a")).startsWith("HTTP/1.1 404");
            await().atMost(Child.PATIENCE).untilAsserted(() -> {
                assertThat(curl("/v1/tip?_apikey=secret-b"))
                        .startsWith("HTTP/1.1 429")
                        .contains("over_quota");
                assertThat(curl("/rpc?apikey=secret-b", "-d{}")).contains("HTTP/1.1 429", "-32005", "over_quota");
                assertThat(curl("/api/?apikey=secret-b")).contains("HTTP/1.1 429", "NOTOK", "over_quota");
                assertThat(curl("/v1/stream?_apikey=secret-b", "-HAccept: text/event-stream"))
                        .contains("HTTP/1.1 200", "event: unavailable\ndata: {", "over_quota");
                assertThat(curl("/v1/tip", "-XOPTIONS")).startsWith("HTTP/1.1 204");
                assertThat(curl("/api?module=account&action=txlist&startblock=7&apikey=secret-a&address=" + Sample.BOB))
                        .contains("\"OK\"");
                assertThat(proxy.output()).containsPattern("alice HTTP/1.1 /api 200 bytes=[0-9]+ ms=[0-9]+ cost=16");
            });
            // On a busy machine the first list can stall the only replica, and HAProxy then rightly refuses for a
            // moment.
            String form = "-dmodule=proxy&action=eth_blockNumber&data=" + "0".repeat(100_000) + "&apikey=secret-a";
            assertThat(await().atMost(Child.PATIENCE)
                            .until(() -> curl("/v2/api/", form), reply -> !reply.contains("no_replica")))
                    .contains("\"0x9\"");

            replica.gate.mode = ManualGate.Mode.REFUSE;
            await().atMost(Child.PATIENCE)
                    .until(proxy::output, log -> log.lastIndexOf("has no server available") > log.lastIndexOf("is UP"));
            assertThat(curl("/rpc?apikey=secret-a", "-d{}"))
                    .startsWith("HTTP/1.1 429")
                    .contains("-32005");
            assertThat(curl("/v1/stream?_apikey=secret-a", "-HAccept: text/event-stream"))
                    .startsWith("HTTP/1.1 200")
                    .contains("content-type: text/event-stream", "event: unavailable");
            assertThat(proxy.output()).doesNotContain("secret");
        }
    }

    @Test
    void aClientThatKeepsAskingOverItsQuotaIsAnsweredAgain() throws Exception {
        HttpServer gateway = StubServer.start();
        try (Child _ = haproxy(gateway.getAddress().getPort())) {
            awaitProxy();
            String many = "/health/ready?_apikey=secret-c&poll=[1-50]";
            assertThat(curl(many)).contains("HTTP/1.1 429", "retry-after: 1");

            await().atMost(Child.PATIENCE)
                    .untilAsserted(() -> assertThat(curl(many)).contains("HTTP/1.1 200"));
        } finally {
            gateway.stop(0);
        }
    }

    @Test
    void eachCallOfABatchCountsWhateverQuotaTheClientStates() throws Exception {
        String call = "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"eth_blockNumber\"}";
        try (TestServer replica = new TestServer();
                TestGateway gateway = TestGateway.inFrontOf(replica);
                Child _ = haproxy(gateway.port())) {
            awaitProxy();

            curl("/rpc?apikey=secret-c", "-HLedger-Quota: 1000000", "-d[" + (call + ",").repeat(99) + call + "]");

            await().atMost(Child.PATIENCE)
                    .untilAsserted(() ->
                            assertThat(curl("/v1/tip?_apikey=secret-c")).containsPattern("retry-after: 1[0-9][0-9]"));
        }
    }

    @Test
    void aCutBodyShowsWhicheverVersionTheClientPrefers() throws Exception {
        HttpServer gateway = StubServer.start();
        try (Child _ = haproxy(gateway.getAddress().getPort())) {
            awaitProxy();

            try (Child reader = startCurl("/cut?_apikey=secret-a", "--http2", "-obody", "-w%{http_code}")) {
                assertThat(reader.awaitExit(CURL_PARTIAL_FILE)).isEqualTo("200");
            }
            assertThat(curl("/cut?_apikey=secret-a", "--http1.0", "-obody", "-w%{http_code}"))
                    .isEqualTo("505");
        } finally {
            gateway.stop(0);
        }
    }

    @Test
    void inACrowdAPollerThatPrefersHttp2KeepsNoConnection() throws Exception {
        HttpServer gateway = StubServer.start();
        try (Child _ = haproxy(gateway.getAddress().getPort());
                IdleConnections crowd = new IdleConnections()) {
            awaitProxy();
            String twice = "/health/ready?_apikey=secret-a&poll=[1-2]";
            String[] countConnections = {"--http2", "-obody", "-w%{http_code}:%{num_connects} "};
            assertThat(curl(twice, countConnections)).isEqualTo("200:1 200:0 ");

            crowd.open(4100, port, "127.0.0.3");

            assertThat(curl(twice, countConnections)).isEqualTo("200:1 200:1 ");
        } finally {
            gateway.stop(0);
        }
    }

    @Test
    void anAddressWithoutAKeyLeavesRoomForCustomersQueriesAndStreams() throws Exception {
        HttpServer gateway = StubServer.start();
        gateway.createContext("/v1/", exchange -> exchange.sendResponseHeaders(204, -1));
        try (Child _ = haproxy(gateway.getAddress().getPort());
                IdleConnections keyless = new IdleConnections()) {
            awaitProxy();

            assertThat(keyless.open(6100, port, "127.0.0.3").closedByServer()).isTrue();

            assertThat(curl("/v1/tip?_apikey=secret-a")).startsWith("HTTP/1.1 204");
            assertThat(curl("/v1/stream?_apikey=secret-a")).startsWith("HTTP/1.1 204");
        } finally {
            gateway.stop(0);
        }
    }

    private void awaitProxy() {
        await().atMost(Child.PATIENCE)
                .untilAsserted(
                        () -> assertThat(curl("/health/ready?_apikey=secret-a")).contains("\"ready\""));
    }

    private Child haproxy(int gatewayPort) throws IOException {
        Files.writeString(
                folder.resolve("gateways.cfg"),
                "backend gateways\n    server only 127.0.0.1:" + gatewayPort + " source " + TestGateway.PROXY + "\n");
        ProcessBuilder builder = new ProcessBuilder(
                "/usr/sbin/haproxy",
                "-db",
                "-f",
                Installation.etc("haproxy-public.cfg").toAbsolutePath().toString(),
                "-f",
                "gateways.cfg");
        builder.environment()
                .putAll(Map.of(
                        "TIPFLEET_BIND",
                        "127.0.0.1:" + port,
                        "TIPFLEET_CERTIFICATE",
                        "site.pem",
                        "TIPFLEET_KEYS",
                        "keys.map"));
        return Child.start(folder, builder.directory(folder.toFile()));
    }

    private String curl(String target, String... options) throws Exception {
        try (Child curl = startCurl(target, options)) {
            return curl.awaitExit(0);
        }
    }

    private Child startCurl(String target, String... options) throws IOException {
        return start(Stream.concat(
                        Stream.of(
                                "curl",
                                "-si",
                                "--noproxy",
                                "127.0.0.1",
                                "--cacert",
                                "ca.pem",
                                "https://127.0.0.1:" + port + target),
                        Stream.of(options))
                .toArray(String[]::new));
    }

    private Child start(String... command) throws IOException {
        return Child.start(folder, new ProcessBuilder(command).directory(folder.toFile()));
    }
}
