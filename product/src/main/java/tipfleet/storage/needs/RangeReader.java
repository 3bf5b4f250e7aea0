package tipfleet.storage.needs;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.RangeRead;

/** All that needs use of an archive: {@link ObjectStore#read}. It cannot write. */
@FunctionalInterface
public interface RangeReader {
    CompletableFuture<Optional<byte[]>> read(RangeRead range);
}
