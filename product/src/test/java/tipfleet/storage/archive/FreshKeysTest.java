package tipfleet.storage.archive;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import tipfleet.runtime.os.Parallel;

class FreshKeysTest {
    private static final AwsCredentials OLD = keys("old", Instant.MAX);
    private static final AwsCredentials NEW = keys("new", Instant.MAX);

    private volatile CompletableFuture<AwsCredentials> provided = CompletableFuture.completedFuture(OLD);
    private long nanos;
    private final FreshKeys fresh = new FreshKeys(() -> provided.join(), () -> nanos);

    @Test
    void theLastKeysServeWhileTheProviderIsSlow() throws IOException {
        assertThat(Parallel.await(fresh.get())).isEqualTo(OLD);
        provided = new CompletableFuture<>();

        for (int second = 0; second < 60; second++) {
            nanos += SECONDS.toNanos(1);
            assertThat(fresh.get()).isCompletedWithValue(OLD);
        }

        provided.complete(NEW);
        await().until(() -> NEW.equals(fresh.get().getNow(OLD)));
    }

    @Test
    void afterALongRestTheFirstRequestHasTheNewKeys() throws IOException {
        Parallel.await(fresh.get());
        provided = CompletableFuture.completedFuture(NEW);

        nanos += SECONDS.toNanos(3600);

        assertThat(Parallel.await(fresh.get())).isEqualTo(NEW);
    }

    @Test
    void theLastKeysServeWhileTheProviderFailsUnlessTheyHaveExpired() throws IOException {
        Parallel.await(fresh.get());
        assertThat(afterARest(CompletableFuture.failedFuture(new IOException("no token"))))
                .isEqualTo(OLD);

        afterARest(CompletableFuture.completedFuture(keys("expired", Instant.EPOCH)));
        assertThatThrownBy(() -> afterARest(CompletableFuture.failedFuture(new IOException("no token"))))
                .hasMessageContaining("no token");
    }

    private AwsCredentials afterARest(CompletableFuture<AwsCredentials> next) throws IOException {
        provided = next;
        nanos += SECONDS.toNanos(3600);
        return Parallel.await(fresh.get());
    }

    private static AwsCredentials keys(String id, Instant end) {
        return AwsSessionCredentials.builder()
                .accessKeyId(id)
                .secretAccessKey("secret")
                .sessionToken("token")
                .expirationTime(end)
                .build();
    }
}
