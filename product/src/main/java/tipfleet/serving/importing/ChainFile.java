package tipfleet.serving.importing;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.StampedChain;
import tipfleet.runtime.net.Codec;
import tipfleet.runtime.os.BackgroundWriter;
import tipfleet.runtime.os.VersionedFile;
import tipfleet.storage.store.BlockStore;

/**
 * The newest chain with which this replica's store is known to agree. It may seed the coordinator's next generation.
 * It is written in the background, while the newest block is being fetched. A damaged file counts as none.
 */
public final class ChainFile implements AutoCloseable {
    public static final String NAME = "chain";

    private static final String FORMAT = "tipfleet chain, version 2";
    private static final Codec<StampedChain> CODEC = new Codec<>(StampedChain.class);

    /** Release 0.4.0 stored the chain alone. */
    private static final String FORMAT_1 = "tipfleet chain, version 1";

    private final VersionedFile file;
    private final BlockStore store;
    private final Runnable onStored;
    private final BackgroundWriter<StampedChain> writer;
    private volatile StampedChain stored;

    /** @param onStored runs on the writing thread, each time that another chain is durable */
    public ChainFile(Path path, BlockStore store, Runnable onStored) throws IOException {
        this.file = new VersionedFile(path, FORMAT);
        this.store = store;
        this.onStored = onStored;
        stored = read(path);
        writer = new BackgroundWriter<>("chain-file", this::write);
    }

    /** The chain in a replica's data folder; the empty one if it has none. */
    public static Chain storedIn(Path data) throws IOException {
        return read(data.resolve(NAME)).chain();
    }

    static StampedChain read(Path path) throws IOException {
        return new VersionedFile(path, FORMAT)
                .<StampedChain>read(Map.of(
                        FORMAT,
                        CODEC::decode,
                        FORMAT_1,
                        bytes -> new StampedChain(0, new Codec<>(Chain.class).decode(bytes))))
                .orElse(StampedChain.EMPTY);
    }

    public Chain stored() {
        return stored.chain();
    }

    public StampedChain storedCopy() {
        return stored;
    }

    /** Why the last write failed, until one succeeds. Nothing is merged meanwhile. */
    @Nullable
    String trouble() {
        IOException failure = writer.failure();
        return failure == null ? null : "cannot store the chain: " + failure;
    }

    /** Never blocks. */
    void store(StampedChain copy) {
        writer.offer(copy);
    }

    /** Waits for the last chain to be written. */
    @Override
    public void close() {
        writer.close();
    }

    private void write(StampedChain copy) throws IOException {
        keepWhatIsForgottenBy(copy.chain());
        file.write(CODEC.encode(copy));
        stored = copy;
        onStored.run();
    }

    /** If the fleet has gone on from an older tip, nothing else will know that these blocks were served. */
    private void keepWhatIsForgottenBy(Chain next) throws IOException {
        Set<BlockInfo> stillServed = next.served();
        for (BlockInfo block : stored.chain().served()) {
            if (!stillServed.contains(block)) {
                store.keepForExport(block.hash());
            }
        }
    }
}
