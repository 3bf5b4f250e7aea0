package tipfleet.serving.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.lab.fleet.Child;
import tipfleet.lab.fleet.FreePorts;
import tipfleet.lab.fleet.Haproxy;
import tipfleet.lab.fleet.Nginx;
import tipfleet.protocol.LedgerStatus;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.os.ReadMeter;
import tipfleet.serving.api.Sample;

/** The shipped HAProxy and nginx files, in front of a replica that is slow or broken. */
@Tag("tools")
class BalancerFilesIT {
    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"haproxy", "nginx"})
    void longCallIsAskedOnceAndAnswered(String balancer) throws Exception {
        try (TestServer replica = new TestServer()) {
            AtomicInteger asked = new AtomicInteger();
            replica.snapshot.duringRead = () -> {
                ReadMeter.charge(16 << 20);
                asked.incrementAndGet();
                LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(3));
            };
            int port = FreePorts.findRange(1);
            try (Child _ = start(balancer, replica.server.port(), port)) {
                await().ignoreExceptions().until(() -> send(port, Wire.request("GET", "/v1/tip")) == 200);
                String call =
                        "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"eth_getBalance\",\"params\":[\"%s\",\"latest\"]}"
                                .formatted(Sample.BOB);

                assertThat(send(port, Wire.post("/rpc", call))).isEqualTo(200);
                assertThat(asked).hasValue(1);

                replica.snapshot.duringRead = () -> {
                    ReadMeter.charge(16 << 20);
                    LockSupport.parkNanos(asked.incrementAndGet() == 1 ? TimeUnit.SECONDS.toNanos(3) : 0);
                };
                for (String list : List.of("/v1/accounts/" + Sample.BOB + "/transactions", "/v1/blocks")) {
                    asked.set(0);
                    long beganNanos = System.nanoTime();
                    assertThat(send(port, Wire.request("GET", list + "?limit=1000")))
                            .isEqualTo(200);
                    assertThat(Duration.ofNanos(System.nanoTime() - beganNanos))
                            .as("a page of %s, from its first attempt", list)
                            .isGreaterThan(Duration.ofMillis(2900));
                }
            }
        }
    }

    /** The request that meets silence is too large for HAProxy to retry, which keeps the test short. */
    @ParameterizedTest
    @ValueSource(strings = {"haproxy", "nginx"})
    void aReplicaThatHangsUpOrIsSilentToTheLastBringsARefusal(String balancer) throws Exception {
        HttpServer replica = StubServer.start();
        replica.createContext("/", HttpExchange::close);
        replica.createContext("/silent", _ -> {});
        int port = FreePorts.findRange(1);
        try (Child _ = start(balancer, replica.getAddress().getPort(), port)) {
            await().ignoreExceptions().until(() -> send(port, Wire.request("GET", "/health/ready")) == 200);

            for (String path : List.of("/v1/tip", "/rpc", "/", "/silent")) {
                try (Wire wire = new Wire(port)) {
                    Wire.Response refusal = wire.send(Wire.post(path, " ".repeat(path.equals("/silent") ? 70_000 : 1)))
                            .read();
                    assertThat(refusal.status())
                            .as(path)
                            .isEqualTo(List.of("/rpc", "/").contains(path) ? 429 : 503);
                    assertThat(refusal.at("/error/message")).endsWith("retry");
                }
            }
            try (Wire wire = new Wire(port)) {
                Wire.Response refusal = wire.get("/v2/api?module=account");
                assertThat(refusal.status()).isEqualTo(429);
                assertThat(refusal.at("/message")).isEqualTo("NOTOK");
            }
            try (Wire browser = new Wire(port)) {
                Wire.Response stream = browser.get("/v1/stream", "Accept: text/event-stream");
                assertThat(stream.status()).isEqualTo(200);
                assertThat(stream.body())
                        .contains("event: unavailable\n", "data: {")
                        .endsWith("\n\n");
            }
        } finally {
            replica.stop(0);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"haproxy", "nginx"})
    void clientsGoOnHearingThatTheLedgerIsLost(String balancer) throws Exception {
        try (TestServer replica = new TestServer()) {
            int port = FreePorts.findRange(1);
            try (Child _ = start(balancer, replica.server.port(), port)) {
                await().ignoreExceptions().until(() -> send(port, Wire.request("GET", "/v1/tip")) == 200);

                replica.gate.ledger = LedgerStatus.LOST;

                await().during(Duration.ofSeconds(2)).untilAsserted(() -> {
                    try (Wire wire = new Wire(port)) {
                        Wire.Response refusal = wire.get("/v1/tip");
                        assertThat(refusal.at("/error/code")).isEqualTo("ledger_lost");
                    }
                });
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"haproxy", "nginx"})
    void streamsAndSocketsLeaveRoomForOtherClientsAndForQueries(String balancer) throws Exception {
        List<Wire> open = new ArrayList<>();
        int port = FreePorts.findRange(1);
        try (TestServer replica = new TestServer();
                Child _ = start(balancer, replica.server.port(), port)) {
            await().ignoreExceptions().until(() -> send(port, Wire.request("GET", "/v1/tip")) == 200);

            while (opensSocket(port, "127.0.0.2", open)) {
                assertThat(open.size()).as("one address's sockets").isLessThanOrEqualTo(4000);
            }
            assertThat(open.size()).isGreaterThan(3990);

            while (opensSocket(port, "127.0.1." + (1 + open.size() % 100), open)) {
                assertThat(open.size()).as("all sockets").isLessThanOrEqualTo(5000);
            }
            assertThat(open.size()).isGreaterThan(4990);
            assertThat(send(port, Wire.request("GET", "/v1/tip"))).isEqualTo(200);
            assertThat(send(port, Wire.request("GET", "/v1/tip", "Upgrade: h2c")))
                    .isEqualTo(200);
        } finally {
            for (Wire wire : open) {
                wire.close();
            }
        }
    }

    @Test
    void idleConnectionsDoNotFillHaproxy() throws Exception {
        int port = FreePorts.findRange(1);
        try (TestServer replica = new TestServer();
                Child _ = start("haproxy", replica.server.port(), port);
                IdleConnections idle = new IdleConnections()) {
            await().ignoreExceptions().until(() -> send(port, Wire.request("GET", "/v1/tip")) == 200);

            assertThat(idle.open(6100, port, "127.0.0.2").closedByServer()).isTrue();
            try (Wire other = new Wire(port)) {
                assertThat(other.get("/v1/stream").status()).isEqualTo(200);
            }

            assertThat(idle.open(1600, port, "127.0.0.3").closedByServer()).isTrue();
            try (Wire other = new Wire(port)) {
                other.socket.setSoTimeout(2000);
                assertThat(other.get("/v1/tip").status()).isEqualTo(200);
                assertThat(other.closedByServer()).isTrue();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"haproxy", "nginx"})
    void aCutBodyShowsOverHttp11AndOtherVersionsAreRefused(String balancer) throws Exception {
        HttpServer replica = StubServer.start();
        int port = FreePorts.findRange(1);
        try (Child _ = start(balancer, replica.getAddress().getPort(), port)) {
            // Another balancer's health checks may use HTTP/1.0.
            await().ignoreExceptions().until(() -> send(port, "GET /health/ready HTTP/1.0\r\n\r\n") == 200);

            try (Wire wire = new Wire(port)) {
                assertThat(wire.get("/cut").headers()).containsEntry("Transfer-Encoding", "chunked");
                assertThat(new String(wire.rest(), ISO_8859_1)).isNotEmpty().doesNotEndWith("\r\n0\r\n\r\n");
            }
            try (Wire wire = new Wire(port)) {
                Wire.Response refusal = wire.send("GET /cut HTTP/1.0\r\n\r\n").read();
                assertThat(refusal.status()).isEqualTo(505);
                assertThat(refusal.headers()).containsEntry("Content-Type", "application/json");
                assertThat(refusal.at("/error/code")).isEqualTo("http_version");
            }
        } finally {
            replica.stop(0);
        }
    }

    /** Its streams would share a connection, and so pass every limit on connections. */
    @Test
    void haproxyRefusesAClientThatBeginsWithHttp2() throws Exception {
        int port = FreePorts.findRange(1);
        try (TestServer replica = new TestServer();
                Child _ = start("haproxy", replica.server.port(), port)) {
            await().ignoreExceptions().until(() -> send(port, Wire.request("GET", "/v1/tip")) == 200);

            try (Wire wire = new Wire(port)) {
                wire.send("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0");
                assertThat(new String(wire.bytes(12), ISO_8859_1)).isEqualTo("HTTP/1.1 400");
            }
        }
    }

    /** False if the WebSocket is refused. An event stream must then be refused too. */
    private static boolean opensSocket(int port, String from, List<Wire> open) throws IOException {
        Wire wire = new Wire(port, from);
        Wire.Response head =
                wire.send(Wire.request("GET", "/rpc", Wire.webSocketHeaders())).readHead();
        if (head.status() == 101) {
            return open.add(wire);
        }
        wire.close();
        assertThat(head.status()).isEqualTo(503);
        try (Wire stream = new Wire(port, from)) {
            assertThat(stream.get("/v1/stream").at("/error/message")).endsWith("retry");
        }
        return false;
    }

    private Child start(String balancer, int replicaPort, int port) throws Exception {
        List<Endpoint> behind = List.of(new Endpoint("127.0.0.1", replicaPort));
        return balancer.equals("nginx") ? Nginx.start(behind, port, folder) : Haproxy.start(behind, port, folder);
    }

    private static int send(int port, String request) throws IOException {
        try (Wire wire = new Wire(port)) {
            return wire.send(request).read().status();
        }
    }
}
