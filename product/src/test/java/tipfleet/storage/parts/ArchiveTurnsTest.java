package tipfleet.storage.parts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.runtime.os.CurrentClient;
import tipfleet.runtime.os.Parallel;

class ArchiveTurnsTest {
    private static final long SECOND = 1_000_000_000;

    private long now;
    private boolean yielding;
    private final ArchiveTurns turns = new ArchiveTurns(() -> yielding, () -> now);

    @ParameterizedTest
    @CsvSource({"50,false,32", "50,true,16", "600,false,240", "600,true,120", "5000,false,256", "5000,true,256"})
    void theTurnsFollowWhatTheArchiveFinishes(int perSecond, boolean yields, int expected) throws IOException {
        yielding = yields;
        finish(10 * perSecond, 10 * SECOND);

        assertThat(takeAll()).isEqualTo(expected);
    }

    @Test
    void aClientWhoseReadsHoldEveryTurnKeepsNoOtherWaiting() throws IOException {
        Semaphore archive = new Semaphore(0);
        for (int read = 0; read < 100; read++) {
            var _ = CurrentClient.callAs(
                    InetAddress.ofLiteral("192.0.2.1"),
                    () -> Parallel.start(
                            archive,
                            _ -> turns.take(60 * SECOND, () -> {
                                archive.acquireUninterruptibly();
                                return "crawled";
                            })));
        }
        try {
            await().until(() -> archive.getQueueLength() == 32);

            assertThat(CurrentClient.callAs(
                            InetAddress.ofLiteral("192.0.2.2"),
                            () -> Parallel.map(
                                    List.of("paid"), 1, item -> turns.take(0, () -> turns.take(0, () -> item)))))
                    .containsExactly("paid");
        } finally {
            archive.release(100);
        }
    }

    @Test
    void aSuddenLoadOnAPromptArchiveHasAllTurnsWithinASecond() throws IOException {
        yielding = true;
        while (now < SECOND) {
            finish(takeAll(), SECOND / 30);
        }

        assertThat(takeAll()).isEqualTo(256);
    }

    @Test
    void anArchiveThatBeginsToFailLosesItsTurns() throws IOException {
        finish(6000, 10 * SECOND);
        for (int i = 0; i < 1800; i++) {
            now += SECOND / 600;
            assertThatThrownBy(() -> turns.take(0, () -> {
                        throw new IOException("slow down");
                    }))
                    .hasMessage("slow down");
        }

        assertThat(takeAll()).isEqualTo(32);
    }

    private void finish(int count, long inNanos) throws IOException {
        for (int i = 0; i < count; i++) {
            turns.take(0, () -> now += inNanos / count);
        }
    }

    /** Takes each turn inside the last, until a refusal fails them all. */
    private int takeAll() {
        int[] held = {0};
        assertThatThrownBy(() -> nest(held)).hasMessageContaining("too many queries");
        return held[0];
    }

    private int nest(int[] held) throws IOException {
        return turns.take(0, () -> {
            held[0]++;
            return nest(held);
        });
    }
}
