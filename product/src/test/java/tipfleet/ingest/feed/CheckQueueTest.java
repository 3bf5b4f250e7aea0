package tipfleet.ingest.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(20)
class CheckQueueTest {
    @Test
    void aRivalsCheckLetsTheFirstFinishAndARetryGetsItsResult() throws Exception {
        try (CheckQueue<String, String> checks = new CheckQueue<>()) {
            CompletableFuture<String> slowRead = new CompletableFuture<>();
            var _ = checks.join("end", slowRead::get);
            Future<String> rival = checks.join("higher end", () -> "second");

            slowRead.complete("first");

            assertThat(rival.get()).isEqualTo("second");
            assertThat(checks.join("end", () -> "begun again").get()).isEqualTo("first");
        }
    }

    @Test
    void aFailureThatNoPostWaitedForIsCheckedOnceMore() {
        try (CheckQueue<String, String> queue = new CheckQueue<>()) {
            for (String run : List.of("first", "second", "third")) {
                assertThat(queue.join("end", () -> {
                            throw new IOException(run);
                        }))
                        .failsWithin(Duration.ofSeconds(20))
                        .withThrowableThat()
                        .withMessageContaining(run.equals("first") ? "first" : "second");
            }
        }
    }
}
