package tipfleet.storage.relay;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.ledger.Hash;

/** Keeps the files that {@link Deltas} refer to open from one chunk to the next. Belongs to one thread. */
final class DeltaBases {
    private static final Logger LOG = LoggerFactory.getLogger(DeltaBases.class);

    private final RelayStorage files;
    private final Consumer<Runnable> later;
    private final Map<Hash, FileChannel> open = new HashMap<>();

    /** @param later runs a task on the owning thread in a second or so. A descriptor keeps a deleted file's room until then */
    DeltaBases(RelayStorage files, Consumer<Runnable> later) {
        this.files = files;
        this.later = later;
    }

    /** The block's file, which must not be used past the thread's present task. */
    FileChannel open(Hash block) throws IOException {
        FileChannel file = open.get(block);
        if (file == null) {
            file = FileChannel.open(files.find(block).orElseThrow(() -> new NoSuchFileException("block " + block)));
            open.put(block, file);
            later.accept(() -> close(block));
        }
        return file;
    }

    private void close(Hash block) {
        try {
            Objects.requireNonNull(open.remove(block)).close();
        } catch (IOException e) {
            LOG.warn("cannot close the file of block {}: {}", block, e.toString());
        }
    }
}
