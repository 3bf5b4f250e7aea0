package tipfleet.lab.chaos;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.lab.fleet.BucketHabits;
import tipfleet.lab.fleet.S3Server;
import tipfleet.lab.record.FaultLogWriter;
import tipfleet.storage.archive.ArchiveLocation;
import tipfleet.storage.archive.FolderStore;

/** Serves a run's archive as a bucket with a large store's habits. The objects stay in the usual folder, where other faults reach them. */
final class ServedBucket implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ServedBucket.class);
    private static final Duration MEDIAN = Duration.ofMillis(25);
    private static final Duration P99 = Duration.ofMillis(100);

    /** These are no fault, and excuse nothing. */
    private static final BucketHabits USUAL = new BucketHabits(MEDIAN, P99, 0, 0, 0.002);

    /** The whole bucket allows far fewer reads than the load needs. */
    private static final BucketHabits LOSSY = new BucketHabits(MEDIAN, P99, 50, 0, 0.1);

    private final FolderStore objects;
    private final S3Server server;
    private final ArchiveLocation location;

    ServedBucket(Path directory) throws IOException {
        objects = new FolderStore(Files.createDirectories(directory).resolve(Step.ARCHIVE));
        server = new S3Server(objects, () -> "", new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        server.setHabits(USUAL);
        location = server.location(directory);
    }

    ArchiveLocation location() {
        return location;
    }

    void inject(Step step, FaultLogWriter log) throws InterruptedException {
        List<String> name = List.of(Step.ARCHIVE);
        server.setHabits(LOSSY);
        LOG.info("{} {}", step.kind(), name);
        log.began(step.kind(), name);
        Thread.sleep(step.lasts());
        log.healing(name);
        server.setHabits(USUAL);
        log.ready(Step.ARCHIVE);
        LOG.info("the bucket so far: {}", server.troubles().strip().replace("\n", ", "));
    }

    @Override
    public void close() {
        server.close();
        objects.close();
    }
}
