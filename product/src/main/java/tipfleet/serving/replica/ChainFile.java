package tipfleet.serving.replica;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.runtime.net.Codec;
import tipfleet.runtime.os.BackgroundWriter;
import tipfleet.runtime.os.VersionedFile;
import tipfleet.storage.store.BlockStore;

/**
 * The newest chain that this replica has heard. A coordinator whose disks have gone back gets its tips again from here.
 * It is written in the background, while the newest block is being fetched. A damaged file counts as none.
 */
final class ChainFile implements AutoCloseable {
    private static final Codec<Chain> CODEC = new Codec<>(Chain.class);

    private final VersionedFile file;
    private final BlockStore store;
    private final Runnable onStored;
    private final BackgroundWriter<Chain> writer;
    private volatile Chain stored;

    /** @param onStored runs on the writing thread, each time that another chain is durable */
    ChainFile(Path path, BlockStore store, Runnable onStored) throws IOException {
        this.file = new VersionedFile(path, "tipfleet chain, version 1");
        this.store = store;
        this.onStored = onStored;
        stored = file.read().map(CODEC::decode).orElse(Chain.EMPTY);
        writer = new BackgroundWriter<>("chain-file", this::write);
    }

    Chain stored() {
        return stored;
    }

    /** @param forget gives the empty chain if the stored epoch is no higher than this */
    Chain recall(@Nullable Long forget) {
        return forget != null && stored.epoch() <= forget ? Chain.EMPTY : stored;
    }

    /** Why the last write failed, until one succeeds. No new block counts as held meanwhile. */
    @Nullable
    String trouble() {
        IOException failure = writer.failure();
        return failure == null ? null : "cannot store the chain: " + failure;
    }

    /** Never blocks. */
    void store(Chain chain) {
        writer.offer(chain);
    }

    /** Waits for the last chain to be written. */
    @Override
    public void close() {
        writer.close();
    }

    private void write(Chain chain) throws IOException {
        keepWhatIsForgottenBy(chain);
        file.write(CODEC.encode(chain));
        stored = chain;
        onStored.run();
    }

    /** If the fleet has gone on from an older tip, nothing else will know that these blocks were served. */
    private void keepWhatIsForgottenBy(Chain next) throws IOException {
        Set<BlockInfo> stillServed = next.served();
        for (BlockInfo block : stored.served()) {
            if (!stillServed.contains(block)) {
                store.keepForExport(block.hash());
            }
        }
    }
}
