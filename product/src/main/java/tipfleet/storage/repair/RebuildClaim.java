package tipfleet.storage.repair;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.UUID;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.ReadBack;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.Part;

/**
 * A replica's note in the archive that it is cutting a part again, which can take hours. The others wait while it keeps changing, each by
 * its own clock. Nothing rests on it but the saving of work.
 */
record RebuildClaim(ObjectStore archive, Part part) {
    /** What it says now, if there is one. */
    Optional<Bytes> read() throws IOException {
        return ReadBack.attempt(archive, key(), ArchivedRuns.TIMEOUT).map(Bytes::wrap);
    }

    void renew() throws IOException {
        archive.put(key(), UUID.randomUUID().toString().getBytes(StandardCharsets.UTF_8), ArchivedRuns.TIMEOUT);
    }

    void release() throws IOException {
        if (read().isPresent()) {
            archive.delete(key(), ArchivedRuns.TIMEOUT);
        }
    }

    private String key() {
        return "rebuilding/1/" + part.run().name() + "." + part.index();
    }
}
