package tipfleet.ingest.feed;

import static org.assertj.core.api.Assertions.assertThat;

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
}
