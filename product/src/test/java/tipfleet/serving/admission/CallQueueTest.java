package tipfleet.serving.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.serving.query.CostClass;

class CallQueueTest {
    private static final long MILLISECOND = 1_000_000;
    private static final InetAddress WALLET = InetAddress.ofLiteral("192.0.2.1");
    private static final InetAddress CRAWLER = InetAddress.ofLiteral("192.0.2.2");

    private final CallQueue<Asked> queue = new CallQueue<>(200 * MILLISECOND, 3);
    private final List<Long> waitsMillis = new ArrayList<>();
    private final List<Long> refusedAfterMillis = new ArrayList<>();
    private long nowNanos;

    @Test
    void aBurstIsServedInOrderAndNothingIsRefused() {
        add(600, WALLET, CostClass.POINT);

        run(600, 0);

        assertThat(waitsMillis).hasSize(600).isSorted();
        assertThat(refusedAfterMillis).isEmpty();
    }

    @Test
    void inALastingOverloadAnswersAreQuickAndTheRestAreRefusedSoon() {
        run(5000, 3);
        waitsMillis.clear();
        refusedAfterMillis.clear();

        run(5000, 3);

        assertThat(waitsMillis).hasSize(5000).allMatch(wait -> wait <= 1);
        assertThat(refusedAfterMillis).hasSize(10_000).allMatch(wait -> wait <= 210);
    }

    @Test
    void clientsThatComeStraightBackGetOnlySoManyRefusals() {
        for (int millis = 0; millis < 10_000; millis++) {
            add(10_000 - queue.size(), WALLET, CostClass.POINT);
            run(1, 0);
        }

        assertThat(refusedAfterMillis)
                .as("one a second for each, and three for each answer")
                .hasSizeBetween(80_000, 130_000)
                .allMatch(wait -> wait <= 1001);
    }

    @Test
    void afterAnOverloadTheOldestGoFirstAgain() {
        run(3000, 3);
        run(3000, 0);

        add(1, WALLET, CostClass.POINT);
        long firstNanos = nowNanos++;
        add(1, WALLET, CostClass.POINT);

        assertThat(queue.next().arrivedNanos).isEqualTo(firstNanos);
    }

    @Test
    void lookUpsPassAClientsOwnScansWhichStillGetTheirTurns() {
        add(100, WALLET, CostClass.SCAN);
        add(100, WALLET, CostClass.POINT);

        assertThat(Stream.generate(queue::next).limit(34))
                .filteredOn(call -> call.cost == CostClass.SCAN)
                .hasSize(2);
    }

    @Test
    void aClientThatAsksForLittleDoesNotWaitForOneThatAsksForMuch() {
        add(1000, CRAWLER, CostClass.PAGE);
        add(1, WALLET, CostClass.PAGE);

        assertThat(Stream.generate(queue::next).limit(5)).anyMatch(call -> call.client.equals(WALLET));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 64})
    void noAddressIsRefusedBesideGreedyOnes(int greedy) {
        List<Asked> modest = new ArrayList<>();
        for (int millis = 0; millis < 8000; millis++) {
            for (int i = 0; i < 3; i++) {
                if (i == 0 && millis >= 3000 && millis % 20 == 0) {
                    modest.add(new Asked(InetAddress.ofLiteral("198.51.100." + modest.size()), CostClass.SCAN));
                    queue.add(modest.getLast(), nowNanos);
                }
                add(1, InetAddress.ofLiteral("203.0.113." + (3 * millis + i) % greedy), CostClass.SCAN);
            }
            run(1, 0);
        }
        run(100, 0);

        assertThat(modest.stream().filter(call -> !call.started).map(Asked::client))
                .isEmpty();
    }

    @Test
    void aStallInAnOverloadIsPaidForByTheClientThatAsksForMost() {
        run(3000, 10);
        Asked modest = new Asked(CRAWLER, CostClass.POINT);
        queue.add(modest, nowNanos);
        add(1, CRAWLER, CostClass.POINT);
        while (!queue.next().client.equals(CRAWLER)) {
            nowNanos++;
        }

        for (int sweep = 0; sweep < 30; sweep++) {
            nowNanos += 10 * MILLISECOND;
            queue.expire(nowNanos);
        }

        assertThat(queue.next()).isEqualTo(modest);
    }

    @Test
    void aCrowdOfAddressesIsStillServedNewestFirst() {
        for (int call = 0; call < 30_000; call++) {
            add(1, InetAddress.ofLiteral("10.0." + call / 256 + "." + call % 256), CostClass.SCAN);
            run(call % 3 == 0 ? 1 : 0, 0);
        }

        assertThat(waitsMillis.stream()
                        .skip(5000)
                        .mapToLong(wait -> wait)
                        .average()
                        .orElseThrow())
                .isLessThan(50);
    }

    @Test
    void aCallThatHasWaitedElsewhereIsRefusedInTimeBehindYoungerOnes() {
        Asked old = new Asked(WALLET, CostClass.POINT);
        nowNanos += 700 * MILLISECOND;
        add(1000, WALLET, CostClass.POINT);
        queue.add(old, nowNanos);

        run(400, 0);

        assertThat(refusedAfterMillis).hasSize(1).allMatch(wait -> wait <= 1050);
    }

    @Test
    void callsThatAPauseHasMadeLateAreStillAnswered() {
        Asked late = new Asked(WALLET, CostClass.POINT);
        nowNanos += 1200 * MILLISECOND;
        queue.add(late, nowNanos);

        run(1, 0);

        assertThat(waitsMillis).containsExactly(1201L);
    }

    /** Serves one call in each millisecond. */
    private void run(int millis, int arrivalsEach) {
        for (int i = 0; i < millis; i++) {
            add(arrivalsEach, WALLET, CostClass.POINT);
            nowNanos += MILLISECOND;
            queue.expire(nowNanos);
            if (!queue.isEmpty()) {
                Asked next = queue.next();
                next.started = true;
                waitsMillis.add(next.ageMillis());
            }
        }
    }

    private void add(int calls, InetAddress client, CostClass cost) {
        for (int i = 0; i < calls; i++) {
            queue.add(new Asked(client, cost), nowNanos);
        }
    }

    private final class Asked implements CallQueue.Entry {
        final long arrivedNanos = nowNanos;
        final InetAddress client;
        final CostClass cost;
        boolean started;

        Asked(InetAddress client, CostClass cost) {
            this.client = client;
            this.cost = cost;
        }

        long ageMillis() {
            return (nowNanos - arrivedNanos) / MILLISECOND;
        }

        @Override
        public CostClass cost() {
            return cost;
        }

        @Override
        public InetAddress client() {
            return client;
        }

        @Override
        public long latestStartNanos() {
            return arrivedNanos + 1000 * MILLISECOND;
        }

        @Override
        public void expired() {
            refusedAfterMillis.add(ageMillis());
        }
    }
}
