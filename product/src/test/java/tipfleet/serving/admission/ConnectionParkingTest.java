package tipfleet.serving.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.http.TestServer.eventually;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tipfleet.serving.http.TestServer;
import tipfleet.serving.http.Wire;

class ConnectionParkingTest {
    private static final int MANY = 2000;

    private long nowNanos;
    private final List<Integer> served = new ArrayList<>();
    private final List<Integer> refused = new ArrayList<>();
    private final ConnectionParking<Integer> parking =
            new ConnectionParking<>(() -> nowNanos, served::add, refused::add);

    @Test
    void fewerThanACrowdAreServedInOrderHoweverLongTheyStay() {
        for (int round = 0; round < 100; round++) {
            assertThat(parkedInRound(ConnectionParking.SIZE - 1, 100)).isZero();
        }
    }

    @Test
    void burstsAreServedInOrderHoweverOftenTheyCome() {
        for (int burst = 0; burst < 5; burst++) {
            for (int round = 0; round < 9; round++) {
                assertThat(parkedInRound(MANY, 100)).isZero();
            }
            parkedInRound(1, 600);
        }
    }

    @Test
    void aPauseIsNoLastingCrowd() {
        assertThat(parkedInRound(MANY, 5000)).isZero();
        assertThat(parkedInRound(MANY, 100)).isZero();
        assertThat(parkedInRound(MANY, 100)).isZero();
    }

    @Test
    void slowMachineKnowsACrowdByItsThirdRound() {
        for (int round = 0; round < 3; round++) {
            assertThat(parkedInRound(MANY, 1500)).isZero();
        }
        assertThat(parkedInRound(MANY, 0)).isPositive();
    }

    @Test
    void lastingCrowdIsParkedAndThenRefusedTogetherWhileAFewAreServed() {
        gather();
        assertThat(parkedInRound(MANY, 0)).isEqualTo(MANY - ConnectionParking.TURNS_PER_ROUND);

        for (int millis = 1; millis < 1000; millis++) {
            assertThat(parkedInRound(ConnectionParking.TURNS_PER_ROUND, 1)).isZero();
        }
        assertThat(refused).isEmpty();
        parkedInRound(ConnectionParking.TURNS_PER_ROUND, 1);

        assertThat(refused)
                .isEqualTo(IntStream.range(ConnectionParking.TURNS_PER_ROUND, MANY)
                        .boxed()
                        .toList());
        assertThat(served).isEmpty();
        assertThat(parkedInRound(MANY, 0)).as("those who come back at once").isPositive();
    }

    @Test
    void spareTimeGoesToThoseParkedLastUntilNoneIsLeft() {
        gather();
        int parked = parkedInRound(MANY, 0);

        while (parking.hasParked()) {
            parking.attend();
        }

        assertThat(served).hasSize(parked).startsWith(MANY - 1, MANY - 2).doesNotHaveDuplicates();
        assertThat(refused).isEmpty();
    }

    @Test
    void onceTheCrowdHasGoneThoseStillParkedAreServedInOrder() {
        gather();
        int parked = parkedInRound(200, 0);

        parkedInRound(1, 600);

        assertThat(served).hasSize(parked).isSorted();
        assertThat(parkedInRound(200, 0)).isZero();
        assertThat(refused).isEmpty();
    }

    @Test
    void everyRequestOfARealCrowdGetsOneResponseAndSomeAreRefused() throws IOException {
        // These limits never refuse for the length of a round.
        try (TestServer replica = new TestServer()) {
            replica.snapshot.readTime = Duration.ofMillis(1);
            List<Wire> clients = new ArrayList<>();
            while (clients.size() < MANY) {
                clients.add(replica.connect());
            }

            String request = Wire.request("GET", "/v1/blocks/8");
            int[] sent = new int[MANY];
            int[] read = new int[MANY];
            List<Integer> statuses = new ArrayList<>();
            eventually().atMost(Duration.ofSeconds(90)).until(() -> {
                for (int i = 0; i < MANY; i++) {
                    if (clients.get(i).socket.getInputStream().available() > 0) {
                        statuses.add(clients.get(i).read().status());
                        read[i]++;
                    }
                    if (read[i] == sent[i]) {
                        clients.get(i).send(request);
                        sent[i]++;
                    }
                }
                return statuses.contains(503);
            });
            replica.snapshot.readTime = Duration.ZERO;

            for (int i = 0; i < MANY; i++) {
                clients.get(i).socket.shutdownOutput();
                assertThat(clients.get(i).readAll()).hasSize(sent[i] - read[i]);
            }
            assertThat(statuses).containsOnly(200, 503);
            assertThat(replica.metrics()).contains("{reason=\"overloaded\"}");
            assertThat(replica.get("/v1/blocks/8").status()).isEqualTo(200);
        }
    }

    private void gather() {
        for (int round = 0; round < 11; round++) {
            assertThat(parkedInRound(MANY, 100)).isZero();
        }
    }

    /** One turn for each of that many connections. They share the time. */
    private int parkedInRound(int turns, int millis) {
        int parked = 0;
        for (int turn = 0; turn < turns; turn++) {
            if (parking.parksNext()) {
                parking.park(turn);
                parked++;
            }
            nowNanos += Duration.ofMillis(millis).toNanos() / turns;
        }
        parking.endRound();
        if (parking.hasParked()) {
            parking.attend();
        }
        return parked;
    }
}
