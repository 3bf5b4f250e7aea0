package tipfleet.storage.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import tipfleet.runtime.net.Codec;
import tipfleet.runtime.os.VersionedFile;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.HeightRange;
import tipfleet.storage.run.StoredCatalog;

/** The {@link SealedState} in memory and on disk. Whoever changes it holds this object's lock; reads take none. */
final class SealedFile {
    private static final Codec<Stored> CODEC = new Codec<>(Stored.class);

    /** The components' names are the format. */
    record Stored(StoredCatalog catalog, List<HeightRange> cached, long cachedBytes) {}

    private final VersionedFile file;
    private volatile SealedState state;

    /** A damaged file counts as none, and the replica then starts from the archive. */
    SealedFile(Path path, Indexes indexes) throws IOException {
        file = new VersionedFile(path, "tipfleet sealed history, version 1");
        state = file.read()
                .map(CODEC::decode)
                .map(stored ->
                        new SealedState(stored.catalog().resolve(indexes), stored.cached(), stored.cachedBytes()))
                .orElse(SealedState.EMPTY);
    }

    SealedState get() {
        return state;
    }

    /** Shows a state to readers. */
    void set(SealedState next) {
        state = next;
    }

    /** Makes a state durable. After a crash it may name files that are gone, but no file may be left unnamed. */
    void store(SealedState next) throws IOException {
        file.write(CODEC.encode(new Stored(StoredCatalog.of(next.catalog()), next.cached(), next.cachedBytes())));
    }
}
