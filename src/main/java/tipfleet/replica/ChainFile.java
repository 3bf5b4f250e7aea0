package tipfleet.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.chain.BlockInfo;
import tipfleet.chain.Chain;
import tipfleet.net.Codec;
import tipfleet.node.DurableFiles;
import tipfleet.node.Frames;
import tipfleet.node.Lifecycle;
import tipfleet.store.BlockStore;

/**
 * The newest chain that this replica has heard. A coordinator whose disks have gone back gets its tips again from here.
 * It is written in the background, while the newest block is being fetched. A damaged file counts as none.
 */
final class ChainFile implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ChainFile.class);
    private static final byte[] FORMAT = "tipfleet chain, version 1".getBytes(UTF_8);
    private static final Codec<Chain> CODEC = new Codec<>(Chain.class);
    private static final long RETRY_MILLIS = 500;

    private final Path file;
    private final BlockStore store;
    private final Runnable onStored;
    private final ScheduledThreadPoolExecutor writer = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().daemon().name("chain-file").factory(), new ThreadPoolExecutor.DiscardPolicy());

    /** Of the chains that wait for a slow or failing disk, only the newest is kept. */
    private final AtomicReference<@Nullable Chain> waiting = new AtomicReference<>();

    private volatile Chain stored;
    private volatile @Nullable String trouble;

    /** @param onStored runs on the writing thread, each time that another chain is durable */
    ChainFile(Path file, BlockStore store, Runnable onStored) throws IOException {
        this.file = file;
        this.store = store;
        this.onStored = onStored;
        stored = read(file);
        writer.scheduleWithFixedDelay(
                Lifecycle.orCrash(this::write), RETRY_MILLIS, RETRY_MILLIS, TimeUnit.MILLISECONDS);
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
        return trouble;
    }

    /** Never blocks. */
    void store(Chain chain) {
        if (waiting.getAndSet(chain) == null) {
            writer.execute(Lifecycle.orCrash(this::write));
        }
    }

    /** Waits for the last chain to be written. */
    @Override
    public void close() {
        writer.close();
    }

    private static Chain read(Path file) throws IOException {
        if (Files.notExists(file)) {
            return Chain.EMPTY;
        }
        List<byte[]> frames = Frames.scan(Files.readAllBytes(file)).payloads();
        if (frames.size() != 2 || !Arrays.equals(frames.getFirst(), FORMAT)) {
            LOG.warn("{} is damaged or of another format; it will be replaced", file);
            return Chain.EMPTY;
        }
        return CODEC.decode(frames.getLast());
    }

    private void write() {
        Chain chain = waiting.getAndSet(null);
        if (chain == null) {
            return;
        }
        try {
            keepWhatIsForgottenBy(chain);
            DurableFiles.write(file, Frames.frame(FORMAT, CODEC.encode(chain)));
        } catch (IOException e) {
            trouble = "cannot store the chain: " + e;
            waiting.compareAndSet(null, chain);
            return;
        }
        trouble = null;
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
