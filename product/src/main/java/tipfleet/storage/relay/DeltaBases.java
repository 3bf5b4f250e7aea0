package tipfleet.storage.relay;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import tipfleet.protocol.ledger.Hash;

/** Keeps the files that {@link Deltas} refer to mapped from one chunk to the next. Belongs to one thread. */
final class DeltaBases {
    private final RelayStorage files;
    private final Consumer<Runnable> later;
    private final Map<Hash, ByteBuffer> mapped = new HashMap<>();

    /** @param later runs a task on the owning thread in a second or so. A mapping keeps a deleted file's room until then */
    DeltaBases(RelayStorage files, Consumer<Runnable> later) {
        this.files = files;
        this.later = later;
    }

    /** The block's file, which must not be used past the thread's present task. */
    @SuppressWarnings("MustBeClosedChecker") // A later task closes the arena.
    ByteBuffer map(Hash block) throws IOException {
        ByteBuffer bytes = mapped.get(block);
        if (bytes != null) {
            return bytes;
        }
        Path path = files.find(block).orElseThrow(() -> new NoSuchFileException("block " + block));
        try (FileChannel file = FileChannel.open(path)) {
            Arena arena = Arena.ofConfined();
            bytes = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena)
                    .asByteBuffer();
            mapped.put(block, bytes);
            later.accept(() -> {
                mapped.remove(block);
                arena.close();
            });
            return bytes;
        }
    }
}
