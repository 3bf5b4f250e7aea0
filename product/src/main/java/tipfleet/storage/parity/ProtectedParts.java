package tipfleet.storage.parity;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.Checksum;
import tipfleet.storage.archive.Deadline;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.ReadBack;
import tipfleet.storage.archive.StoredObject;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.parts.LocalPart;
import tipfleet.storage.run.Part;

/** Keeps two sound copies in the archive of each part that cannot be cut again from blocks. Any thread may use it. */
public final class ProtectedParts {
    private final ObjectStore archive;
    private final ScratchFiles scratch;

    public ProtectedParts(ObjectStore archive, ScratchFiles scratch) {
        this.archive = archive;
        this.scratch = scratch;
    }

    /** Replaces the part with its spare. Returns false if that is proved to be missing or damaged. */
    public boolean mend(Part part, Shards shards) throws IOException {
        return withSound(ArchivedRuns.spareKey(part), part, shards, file -> put(ArchivedRuns.key(part), file));
    }

    /** Whether the part itself is proved to be missing or damaged: see {@link ReadBack#isDamaged}. */
    public boolean isDamaged(Part part, Shards shards) throws IOException {
        return !withSound(ArchivedRuns.key(part), part, shards, _ -> {});
    }

    /** Reads the part's spare back, and writes it if need be. Returns whether one was there and damaged. */
    public boolean scrubSpare(Part part, Shards shards) throws IOException {
        String spare = ArchivedRuns.spareKey(part);
        if (ReadBack.isKnown(() -> withSound(spare, part, shards, _ -> {}))) {
            return false;
        }
        boolean wasThere = listed(spare).isPresent();
        return withSound(ArchivedRuns.key(part), part, shards, file -> put(spare, file)) && wasThere;
    }

    private boolean withSound(String key, Part part, Shards shards, Parallel.Action<Path> then) throws IOException {
        long bytes = listed(key).map(StoredObject::sizeBytes).orElse(0L);
        return bytes > 0
                && scratch.withScratch(bytes, file -> {
                    boolean sound = !ReadBack.isDamaged(archive, ArchivedRuns.TIMEOUT, () -> {
                        boolean found = archive.download(key, file, Deadline.forTransfer(bytes, ArchivedRuns.TIMEOUT));
                        if (found) {
                            new LocalPart(part, file, bytes).verify(shards);
                        }
                        return found;
                    });
                    if (sound) {
                        then.with(file);
                    }
                    return sound;
                });
    }

    /** A listing shows even an object that a look-up fails at. */
    private Optional<StoredObject> listed(String key) throws IOException {
        return archive.list(key, null, 1, ArchivedRuns.TIMEOUT).stream()
                .filter(object -> object.key().equals(key))
                .findFirst();
    }

    private void put(String key, Path file) throws IOException {
        archive.put(key, file, Checksum.of(file), Deadline.forTransfer(Files.size(file), ArchivedRuns.TIMEOUT));
    }
}
