package tipfleet.storage.archive;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import tipfleet.runtime.os.FleetId;

/** Archives for tests, with their markers written. */
public final class Archives {
    public static final Duration TIMEOUT = Duration.ofSeconds(20);

    private Archives() {}

    /** Belongs to the fleet that the store's marker names, or to a new one. */
    public static Archive over(ObjectStore store) {
        try {
            FleetId fleet = new Archive(store, () -> null).mark(FleetId.random(), TIMEOUT);
            return new Archive(store, () -> fleet);
        } catch (ArchiveAwayException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static Archive inFolder(Path folder) {
        return over(new FolderStore(folder));
    }

    public static Archive inMemory() {
        return over(new FakeObjectStore());
    }
}
