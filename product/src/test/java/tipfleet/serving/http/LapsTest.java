package tipfleet.serving.http;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One loop, which reads all that has arrived in each round. An answer takes it 100 µs, and a refusal 20. */
class LapsTest {
    private static final long ANSWER_NANOS = 100_000;
    private static final long REFUSAL_NANOS = 20_000;
    private static final InetAddress GREEDY = InetAddress.ofLiteral("10.0.0.1");
    private static final InetAddress MODEST = InetAddress.ofLiteral("10.0.0.2");

    private record Request(InetAddress client, long arrivedNanos) {}

    private final Laps laps = new Laps(0);
    private final Queue<Request> unread = new ArrayDeque<>();
    private IntFunction<InetAddress> clients = _ -> GREEDY;
    private long nowNanos;
    private long nextNanos;
    private int sent;
    private int answered;
    private int refused;
    private int modestRefused;
    private long longestNanos;

    @ParameterizedTest
    @CsvSource({"12000,false", "20000,false", "30000,false", "20000,true"})
    void overloadedLoopStaysPromptAndSpendsTheRestOfItsTimeOnAnswers(int rate, boolean manyClients) {
        if (manyClients) {
            clients = number -> InetAddress.ofLiteral("10.1.%d.%d".formatted(number / 256 % 256, number % 256));
        }
        run(rate, 3 * SECOND);

        run(rate, 10 * SECOND);

        long possible = (SECOND - rate * REFUSAL_NANOS) / (ANSWER_NANOS - REFUSAL_NANOS);
        assertThat(answered / 10.0).isGreaterThan(0.9 * possible);
        assertThat(longestNanos).isLessThan(600 * MILLISECOND);
        assertThat(laps.isBehind()).isTrue();
    }

    @Test
    void overloadEndsWithItsSurge() {
        run(30_000, 5 * SECOND);
        run(7_000, 2 * SECOND);

        run(7_000, 5 * SECOND);

        assertThat(refused).isZero();
        assertThat(laps.isBehind()).isFalse();
    }

    @Test
    void clientThatAsksLittleIsAnsweredBesideAFlood() {
        clients = number -> number % 9001 == 0 ? MODEST : GREEDY;

        run(20_000, 10 * SECOND);

        assertThat(refused).isPositive();
        assertThat(modestRefused).isZero();
    }

    @ParameterizedTest
    @CsvSource({"7000,150,1000", "1000,2000,1000", "20,1000,60000"})
    void whatHasPiledUpInEachPauseIsAnswered(int rate, long pauseMillis, long gapMillis) {
        for (int pause = 0; pause < 5; pause++) {
            nowNanos += pauseMillis * MILLISECOND;
            run(rate, gapMillis * MILLISECOND);
            assertThat(refused).isZero();
            assertThat(laps.isBehind()).isFalse();
        }
    }

    @Test
    void twoPausesInTheLapsOfAQuietPortAreNoOverload() {
        assertThat(laps.admit(GREEDY, 0)).isTrue();
        laps.ended(SECOND);
        assertThat(laps.admit(GREEDY, 60 * SECOND)).isTrue();

        for (int request = 0; request < 10 * Laps.LEAST_ADMITTED; request++) {
            assertThat(laps.refuses(GREEDY, 61 * SECOND)).isFalse();
            laps.admit(GREEDY, 61 * SECOND);
        }
        laps.ended(61 * SECOND);
        assertThat(laps.isBehind()).isFalse();
    }

    private void run(int rate, long nanos) {
        answered = 0;
        refused = 0;
        longestNanos = 0;
        for (long endNanos = nowNanos + nanos; nowNanos < endNanos; ) {
            nowNanos = Math.max(nowNanos, nextNanos);
            for (; nextNanos <= nowNanos; nextNanos += SECOND / rate) {
                unread.add(new Request(clients.apply(sent++), nextNanos));
            }
            boolean lapBegan = false;
            for (Request request = unread.poll(); request != null; request = unread.poll()) {
                if (laps.refuses(request.client(), nowNanos)) {
                    nowNanos += REFUSAL_NANOS;
                    refused++;
                    modestRefused += request.client().equals(MODEST) ? 1 : 0;
                } else {
                    lapBegan |= laps.admit(request.client(), nowNanos);
                    nowNanos += ANSWER_NANOS;
                    answered++;
                }
                longestNanos = Math.max(longestNanos, nowNanos - request.arrivedNanos());
            }
            if (lapBegan) {
                laps.ended(nowNanos);
            }
        }
    }
}
