package tipfleet.serving.gateway;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.runtime.os.FleetId;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.RangeRead;
import tipfleet.storage.needs.RangeReader;

/**
 * A gateway's way to the archive, which only reads. It checks the marker every second. While that is out of reach or of another fleet, every
 * read fails at once, so replicas make those reads themselves and no call waits for a timeout here. Any thread may use it.
 */
public final class GatewayArchive implements RangeReader, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayArchive.class);
    private static final Duration CHECK_TIME = Duration.ofSeconds(1);

    private final Archive archive;
    private final Supplier<@Nullable FleetId> fleet;
    private final ScheduledExecutorService checks = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("archive-check").daemon().factory());

    /** Why it is not read, or null while it is. */
    private volatile @Nullable ArchiveAwayException away = new ArchiveAwayException("the archive is not checked yet");

    private volatile boolean hasTrouble;

    /** @param fleet the gateway's own, which is null until a coordinator has told it */
    public GatewayArchive(ObjectStore store, Supplier<@Nullable FleetId> fleet) {
        this.fleet = fleet;
        archive = new Archive(store, fleet);
        checks.scheduleWithFixedDelay(Lifecycle.orCrash(this::check), 0, CHECK_TIME.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public CompletableFuture<Optional<byte[]>> read(RangeRead range) {
        ArchiveAwayException reason = away;
        return reason == null ? archive.read(range) : CompletableFuture.failedFuture(reason);
    }

    /** Whether the last check failed. */
    boolean hasTrouble() {
        return hasTrouble;
    }

    @Override
    public void close() {
        checks.shutdownNow();
        archive.close();
    }

    private void check() {
        if (fleet.get() == null) {
            return;
        }
        ArchiveAwayException failure = tryMarker();
        // One slow request should not send all reads to the replicas.
        failure = failure != null && away == null ? tryMarker() : failure;
        if (failure != null && !hasTrouble && !checks.isShutdown()) {
            LOG.error(
                    "this gateway cannot use the archive, so its replicas read it themselves: {}",
                    failure.getMessage());
        } else if (failure == null && away != null) {
            LOG.info("reading old history for replicas in the archive {}", archive);
        }
        away = failure;
        hasTrouble = failure != null;
    }

    private @Nullable ArchiveAwayException tryMarker() {
        try {
            archive.check(CHECK_TIME);
            return null;
        } catch (ArchiveAwayException e) {
            return e;
        }
    }
}
