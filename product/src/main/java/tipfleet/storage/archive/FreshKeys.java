package tipfleet.storage.archive;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import tipfleet.runtime.os.Parallel;

/**
 * A provider's keys, for callers that must not block. The provider may wait for a disk or a server, so it is asked on another thread, once in
 * each second of use. Its last keys serve meanwhile, and while it fails, until they expire. Any thread may use it.
 */
final class FreshKeys {
    private static final long PERIOD_NANOS = SECONDS.toNanos(1);

    /** After so long without use, the keys may have been replaced unseen, and callers wait for the provider. */
    private static final long IDLE_NANOS = SECONDS.toNanos(10);

    private final AwsCredentialsProvider provider;
    private final LongSupplier nanos;
    private @Nullable AwsCredentials last;
    private @Nullable CompletableFuture<AwsCredentials> asking;
    private long askedNanos;
    private boolean awaited;

    FreshKeys(AwsCredentialsProvider provider, LongSupplier nanos) {
        this.provider = provider;
        this.nanos = nanos;
    }

    /** It fails with an {@link IOException} if there are none. */
    synchronized CompletableFuture<AwsCredentials> get() {
        long now = nanos.getAsLong();
        if (asking == null || (asking.isDone() && now - askedNanos >= PERIOD_NANOS)) {
            awaited = now - askedNanos >= IDLE_NANOS;
            askedNanos = now;
            asking = Parallel.start(provider, this::ask);
        }
        AwsCredentials usable = awaited ? null : usable();
        return usable == null ? asking : CompletableFuture.completedFuture(usable);
    }

    private AwsCredentials ask(AwsCredentialsProvider from) throws IOException {
        try {
            AwsCredentials keys = KeyFile.requireSendable(from.resolveCredentials());
            synchronized (this) {
                last = keys;
            }
            return keys;
        } catch (IOException | RuntimeException e) {
            AwsCredentials usable = usable();
            if (usable == null) {
                throw new IOException("cannot get keys: " + e.getMessage(), e);
            }
            return usable;
        }
    }

    private synchronized @Nullable AwsCredentials usable() {
        return last == null
                        || last.expirationTime()
                                .filter(end -> end.isBefore(Instant.now()))
                                .isPresent()
                ? null
                : last;
    }
}
