package tipfleet.ingest.feed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.Codec;
import tipfleet.runtime.os.BackgroundWriter;
import tipfleet.runtime.os.DataDirectory;
import tipfleet.runtime.os.VersionedFile;

/**
 * What the feed has seen of the chain. Every block passes through it, so a coordinator whose disks have gone back learns
 * that from here, even if the replicas that it hears know no better. A damaged file counts as none. Safe for any thread.
 */
final class MemoryFile implements AutoCloseable {
    private static final Codec<Memory> CODEC = new Codec<>(Memory.class);

    /**
     * The same two figures as in {@link Chain}.
     *
     * @param folder the {@link DataDirectory#identity} of the one that it was written to; null before release 0.4.0
     */
    record Memory(long version, int replicas, @Nullable String folder) {}

    private final VersionedFile file;
    private final Path earlierCount;
    private final String folder;
    private final BackgroundWriter<Chain> writer;
    private volatile Memory seen;
    private volatile Chain stored = Chain.EMPTY;
    private volatile Runnable onStored = () -> {};
    private Memory onDisk;

    MemoryFile(DataDirectory data) throws IOException {
        file = new VersionedFile(data.resolve("memory"), "tipfleet feed memory, version 1");
        earlierCount = data.resolve("replicas");
        folder = data.identity();
        onDisk = file.read().map(CODEC::decode).orElse(new Memory(0, readCount(earlierCount), null));
        seen = onDisk;
        writer = new BackgroundWriter<>("feed-memory", this::write);
    }

    Memory get() {
        return seen;
    }

    boolean isCopy(Memory memory) {
        return memory.folder() != null && !memory.folder().equals(folder);
    }

    /** Never blocks. */
    void saw(Chain chain) {
        seen = memoryOf(chain);
        writer.offer(chain);
    }

    /**
     * The block, if the disk remembers a chain that has it. Only then may its bytes leave the feed, so that no block is
     * served that a power loss can make the feed forget.
     */
    Optional<BlockInfo> remembered(Hash block) {
        return Optional.ofNullable(stored.known(block));
    }

    /** Runs on the writing thread, each time that another chain is remembered. */
    void onStored(Runnable listener) {
        onStored = listener;
    }

    @Override
    public void close() {
        writer.close();
    }

    private void write(Chain chain) throws IOException {
        Memory memory = memoryOf(chain);
        if (!memory.equals(onDisk)) {
            file.write(CODEC.encode(memory));
            Files.deleteIfExists(earlierCount);
            onDisk = memory;
        }
        stored = chain;
        onStored.run();
    }

    private Memory memoryOf(Chain chain) {
        return new Memory(chain.version(), chain.replicas(), folder);
    }

    /** Release 0.2.0 stored only the count of replicas, in decimal. */
    private static int readCount(Path file) throws IOException {
        String text = Files.exists(file) ? Files.readString(file, ISO_8859_1) : "";
        return text.matches("\\d{1,9}\n") ? Integer.parseInt(text.strip()) : 0;
    }
}
