package tipfleet.serving.importing;

import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses what the log says about importing. The start and the end of a catch-up are events, and are always written.
 * Its progress, and any trouble, change with every plan, so they are sampled. One thread owns it.
 */
final class ImportLog {
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);

    private record CatchUp(long startNanos, long fromEntry) {}

    private final Consumer<String> log;
    private @Nullable CatchUp catchUp;
    private @Nullable String loggedStatus;
    private long loggedNanos;

    ImportLog(Consumer<String> log, long nowNanos) {
        this.log = log;
        loggedNanos = nowNanos - SAMPLE_INTERVAL.toNanos();
    }

    void update(Importer.Progress progress, long nowNanos) {
        if (catchUp == null && progress.catchingUp()) {
            catchUp = new CatchUp(nowNanos, progress.applied());
            logStatus(progress.catchUpStatus(), nowNanos);
        } else if (catchUp != null && progress.holdings() != null) {
            log.accept(String.format(
                    Locale.ROOT,
                    "caught up: %d settled blocks in %.1f s",
                    progress.chain().settledCount() - catchUp.fromEntry(),
                    (nowNanos - catchUp.startNanos()) / 1e9));
            catchUp = null;
            loggedStatus = null;
        }
        String status = progress.status();
        if (!Objects.equals(status, loggedStatus) && nowNanos - loggedNanos >= SAMPLE_INTERVAL.toNanos()) {
            logStatus(status, nowNanos);
        }
    }

    private void logStatus(@Nullable String status, long nowNanos) {
        log.accept(status == null ? "importing normally" : status);
        loggedStatus = status;
        loggedNanos = nowNanos;
    }
}
