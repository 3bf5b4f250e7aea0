package tipfleet.serving.http;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.http.TestServer.eventually;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import tipfleet.serving.admission.LoadShedder;
import tipfleet.serving.rpc.JsonRpc;

class OverloadTest {
    private static final Duration DELAY = Duration.ofMillis(10);
    private static final Duration LONG = Duration.ofSeconds(60);

    private long nowNanos;
    private final LoadShedder shedder = new LoadShedder(DELAY, () -> nowNanos);

    @Test
    void lastingOverloadIsRefusedInPartAndServiceThenReturns() throws IOException {
        try (TestServer replica =
                new TestServer(new QueryLimits(99, 1024, 1 << 20, LONG, LONG, DELAY), new JsonRpc())) {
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
        assertThat(refusedInRound(4, turn -> turn == 0 ? DELAY.multipliedBy(20) : Duration.ZERO, Duration.ZERO))
                .isEmpty();
    }

    @Test
    void roundsThatEndInTimeClearTheStrikesSoRepeatedPausesRefuseNobody() {
        for (int pause = 0; pause < 10; pause++) {
            assertThat(refusedInRound(4, turn -> turn == 0 ? DELAY.multipliedBy(2) : Duration.ZERO, Duration.ZERO))
                    .isEmpty();
            refusedInRound(4, _ -> Duration.ZERO, Duration.ZERO);
        }
    }

    @Test
    void slowRoundsInARowAreOverload() {
        for (int round = 0; round < 4; round++) {
            refusedInRound(1, _ -> DELAY.multipliedBy(2), Duration.ZERO);
        }

        assertThat(refusedInRound(2, _ -> DELAY.multipliedBy(2), Duration.ZERO)).containsExactly(1);
    }

    @Test
    void oneEndlessRoundIsOverloadToo() {
        assertThat(refusedInRound(10, _ -> DELAY.multipliedBy(2), Duration.ZERO))
                .first()
                .isEqualTo(4);
    }

    @Test
    void refusalsNeverCrowdOutAnswers() {
        List<Integer> refused = new ArrayList<>();

        for (int round = 0; round < 3; round++) {
            refused.addAll(refusedInRound(100, _ -> Duration.ofMillis(1), Duration.ofMillis(50)));
        }

        assertThat(refused).hasSizeBetween(1, 50);
    }

    @Test
    void turnsThatWouldBeOverASecondLateAreAllRefused() {
        List<Integer> refused = refusedInRound(1000, _ -> Duration.ofMillis(5), Duration.ofMillis(1));

        assertThat(1000 - refused.size()).as("answers, at 5 ms each").isBetween(180, 200);
        assertThat(refused).endsWith(997, 998, 999);
    }

    private List<Integer> refusedInRound(int turns, IntFunction<Duration> answering, Duration refusing) {
        List<Integer> refused = new ArrayList<>();
        for (int turn = 0; turn < turns; turn++) {
            if (shedder.refusesNext()) {
                refused.add(turn);
                nowNanos += refusing.toNanos();
            } else {
                nowNanos += answering.apply(turn).toNanos();
            }
        }
        shedder.end();
        return refused;
    }
}
