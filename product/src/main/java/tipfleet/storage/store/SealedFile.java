package tipfleet.storage.store;

import java.io.IOException;
import java.nio.file.Path;
import tipfleet.runtime.net.Codec;
import tipfleet.runtime.os.VersionedFile;

/** The {@link SealedState} in memory and on disk. Whoever changes it holds this object's lock; reads take none. */
final class SealedFile {
    private static final Codec<SealedState> CODEC = new Codec<>(SealedState.class);

    private final VersionedFile file;
    private volatile SealedState state;

    /** A damaged file counts as none, and the replica then starts from the archive. */
    SealedFile(Path path) throws IOException {
        file = new VersionedFile(path, "tipfleet sealed history, version 1");
        state = file.read().map(CODEC::decode).orElse(SealedState.EMPTY);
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
        file.write(CODEC.encode(next));
    }
}
