package tipfleet.lab.bench;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Random;
import tipfleet.lab.fleet.DelayProxy;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.storage.archive.ArchiveLocation;
import tipfleet.storage.archive.Minio;

/** A MinIO whose answers are held for 25 ms, and one in twenty for up to 300. */
public final class DistantArchive implements AutoCloseable {
    private final Minio minio;
    private final DelayProxy delay;

    public DistantArchive(Path folder) throws IOException {
        Random tail = new Random(2);
        minio = new Minio(folder);
        delay = new DelayProxy(
                new Endpoint("127.0.0.1", minio.endpoint().getPort()),
                () -> 0,
                () -> tail.nextInt(20) == 0 ? tail.nextInt(25, 300) : 25);
    }

    public ArchiveLocation location() {
        return ArchiveLocation.s3(
                "s3://" + Minio.BUCKET, URI.create("http://" + delay.endpoint), "us-east-1", minio.keys());
    }

    @Override
    public void close() throws IOException {
        try (minio) {
            delay.close();
        }
    }
}
