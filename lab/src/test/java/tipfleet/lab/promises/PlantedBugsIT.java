package tipfleet.lab.promises;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.lab.check.PromiseResult.Promise.P1;
import static tipfleet.lab.check.PromiseResult.Promise.P2;
import static tipfleet.lab.check.PromiseResult.Promise.SERVICE;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.check.CheckReport;
import tipfleet.lab.check.PromiseResult;
import tipfleet.lab.check.Summaries;
import tipfleet.lab.load.ClientDeadlines;
import tipfleet.lab.load.FollowedLedger;
import tipfleet.lab.load.LoadRun;
import tipfleet.lab.load.LoadSettings;
import tipfleet.lab.load.Workload;
import tipfleet.lab.record.FaultLog;

/** Puts a lying proxy in front of a real replica, to show that the client, its record and the checker notice together. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PlantedBugsIT {
    private static final Duration RUN = Duration.ofSeconds(3);

    /** What the proxy sends for a path, given the real replica's response. */
    private interface Lie {
        void tell(HttpExchange exchange, Http truth) throws IOException;
    }

    private UpFleet fleet;
    private URI replica;
    private Path records;

    @BeforeAll
    void up(@TempDir Path directory) throws IOException {
        fleet = new UpFleet(
                directory.resolve("fleet"), "--replicas", 1, "--coordinators", 1, "--block-interval", "200ms");
        replica = fleet.url("replica-0");
    }

    @AfterAll
    void down() {
        fleet.close();
    }

    @Test
    void anHonestProxyBreaksNothing() throws Exception {
        CheckReport report = runThrough((exchange, truth) -> send(exchange, truth, truth.text()), true);

        assertThat(report.with(PromiseResult.Status.KEPT)).as(report.toString()).containsExactly(P1, P2, SERVICE);
    }

    @Test
    void aCachedTipBreaksP2() throws Exception {
        Http cached = fleet.query("replica-0", "/v1/tip");

        CheckReport report = runThrough(
                (exchange, truth) -> {
                    Http told = exchange.getRequestURI().getPath().equals("/v1/tip") ? cached : truth;
                    send(exchange, told, told.text());
                },
                true);

        assertThat(report.with(PromiseResult.Status.BROKEN))
                .as(report.toString())
                .containsExactly(P2);
        Launcher.Result command = Launcher.run("check", records);
        assertThat(command.status()).isEqualTo(1);
        assertThat(command.out()).contains("Broken: [P2]");
    }

    @Test
    void aWrongBodyBreaksP1EvenWithNoOtherReplicaToDifferFrom() throws Exception {
        CheckReport report = runThrough(
                (exchange, truth) -> send(exchange, truth, truth.text().replace("\"balance\":\"", "\"balance\":\"1")),
                false);

        assertThat(report.with(PromiseResult.Status.BROKEN))
                .as(report.toString())
                .containsExactly(P1);
    }

    @Test
    void refusingEverythingFails() throws Exception {
        CheckReport report = runThrough(
                (exchange, _) -> {
                    exchange.getResponseHeaders().set("Retry-After", "1");
                    send(exchange, 503, "{\"error\":{\"code\":\"no\",\"message\":\"no\",\"retryable\":true}}");
                },
                false);

        assertThat(report.with(PromiseResult.Status.BROKEN))
                .as(report.toString())
                .containsExactly(SERVICE);
    }

    private CheckReport runThrough(Lie lie, boolean besideTheReplica) throws Exception {
        records = Files.createTempDirectory(fleet.directory().getParent(), "record");
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        proxy.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        proxy.createContext("/", exchange -> {
            try (exchange) {
                lie.tell(exchange, Http.get(replica.resolve(exchange.getRequestURI())));
            } catch (InterruptedException e) {
                throw new IOException(e);
            }
        });
        proxy.start();
        URI liar = URI.create("http://127.0.0.1:" + proxy.getAddress().getPort());
        var settings = new LoadSettings(
                besideTheReplica ? List.of(replica, liar) : List.of(liar),
                Workload.standard(100, RUN, Duration.ZERO),
                1,
                1,
                new ClientDeadlines(Duration.ofSeconds(1), RUN, RUN),
                null,
                new LoadSettings.Recording(records, "test", Duration.ZERO, 1));
        try (var ledger = FollowedLedger.of(List.of(replica), RUN);
                var load = LoadRun.start(settings, ledger, _ -> {})) {
            load.await();
        } finally {
            proxy.stop(0);
        }
        return new CheckReport(Summaries.read(List.of(records)), FaultLog.NONE);
    }

    private static void send(HttpExchange exchange, Http like, String body) throws IOException {
        for (String name : List.of("Ledger-Block", "Ledger-Epoch", "Retry-After")) {
            like.response()
                    .headers()
                    .firstValue(name)
                    .ifPresent(value -> exchange.getResponseHeaders().set(name, value));
        }
        send(exchange, like.status(), body);
    }

    private static void send(HttpExchange exchange, int status, String body) throws IOException {
        byte[] bytes = body.getBytes(UTF_8);
        exchange.sendResponseHeaders(status, bytes.length);
        exchange.getResponseBody().write(bytes);
    }
}
