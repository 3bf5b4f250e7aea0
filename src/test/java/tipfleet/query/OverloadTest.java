package tipfleet.query;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.query.TestServer.eventually;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tipfleet.query.ManualGate.Mode;
import tipfleet.rpc.JsonRpc;

class OverloadTest {
    private static final Duration DELAY = Duration.ofMillis(10);
    private static final Duration LONG = Duration.ofSeconds(60);

    @ParameterizedTest
    @EnumSource(names = {"LEASE", "CONFIRM"})
    void lastingOverloadIsRefusedInPartAndServiceThenReturns(Mode mode) throws IOException {
        try (TestServer replica =
                new TestServer(new QueryLimits(99, 1024, 1 << 20, LONG, LONG, DELAY), new JsonRpc())) {
            replica.gate.mode = mode;
            replica.snapshot.readTime = DELAY.dividedBy(2);
            List<Wire> clients = new ArrayList<>();
            while (clients.size() < 40) {
                clients.add(replica.connect());
            }

            // A client that always has a request waiting, as one that is offered more than it can pass on does.
            String request = Wire.request("GET", "/v1/blocks/8");
            List<Integer> statuses = new ArrayList<>();
            eventually().until(() -> {
                for (Wire client : clients) {
                    client.send(request);
                }
                return replica.metrics().contains("{reason=\"overloaded\"}");
            });
            replica.snapshot.readTime = Duration.ZERO;
            for (Wire client : clients) {
                client.socket.shutdownOutput();
                client.readAll().forEach(response -> statuses.add(response.status()));
            }

            assertThat(statuses).containsOnly(200, 503);
            assertThat(replica.get("/v1/blocks/8").status()).isEqualTo(200);
        }
    }

    @Test
    void aPauseRefusesNobody() {
        Rounds rounds = new Rounds(DELAY);
        List<Integer> refused = new ArrayList<>();

        rounds.run(4, turn -> work(turn == 0 ? DELAY.multipliedBy(20) : Duration.ZERO), refused::add);

        assertThat(refused).isEmpty();
    }

    @Test
    void oneEndlessRoundIsOverloadToo() {
        List<Integer> refused = new ArrayList<>();

        new Rounds(DELAY).run(10, _ -> work(DELAY.multipliedBy(2)), refused::add);

        assertThat(refused).first().isEqualTo(4);
    }

    @Test
    void refusalsNeverCrowdOutAnswers() {
        Rounds rounds = new Rounds(DELAY);
        List<Integer> refused = new ArrayList<>();

        for (int round = 0; round < 3; round++) {
            rounds.run(100, _ -> work(Duration.ofMillis(1)), turn -> {
                refused.add(turn);
                work(Duration.ofMillis(50));
            });
        }

        assertThat(refused).hasSizeBetween(1, 50);
    }

    private static void work(Duration time) {
        for (long end = System.nanoTime() + time.toNanos(); System.nanoTime() - end < 0; ) {
            LockSupport.parkNanos(end - System.nanoTime());
        }
    }
}
