package tipfleet.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.chain.Chain;
import tipfleet.net.Codec;
import tipfleet.node.DurableFiles;
import tipfleet.node.Frames;
import tipfleet.node.Lifecycle;

/**
 * The chain as of the newest tip that this replica has heard of. A coordinator whose disks have gone back gets its tips
 * again from here. Nothing else needs the file, so it is written in the background, and a damaged one counts as none.
 */
final class ChainFile implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ChainFile.class);
    private static final byte[] FORMAT = "tipfleet chain, version 1".getBytes(UTF_8);
    private static final Codec<Chain> CODEC = new Codec<>(Chain.class);

    private final Path file;

    /** Of the chains that wait for a slow disk, only the newest is kept. */
    private final ThreadPoolExecutor writer = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(1),
            Thread.ofPlatform().daemon().name("chain-file").factory(),
            new ThreadPoolExecutor.DiscardOldestPolicy());

    ChainFile(Path file) {
        this.file = file;
    }

    /** @param forget gives the empty chain if the stored epoch is no higher than this */
    Chain read(@Nullable Long forget) throws IOException {
        if (Files.notExists(file)) {
            return Chain.EMPTY;
        }
        List<byte[]> frames = Frames.scan(Files.readAllBytes(file)).payloads();
        if (frames.size() != 2 || !Arrays.equals(frames.getFirst(), FORMAT)) {
            LOG.warn("{} is damaged or of another format; it will be replaced at the next tip", file);
            return Chain.EMPTY;
        }
        Chain chain = CODEC.decode(frames.getLast());
        return forget != null && chain.epoch() <= forget ? Chain.EMPTY : chain;
    }

    /** Never blocks. */
    void store(Chain chain) {
        writer.execute(Lifecycle.orCrash(() -> {
            try {
                DurableFiles.write(file, Frames.frame(FORMAT, CODEC.encode(chain)));
            } catch (IOException e) {
                // A full or failing disk is reported by the imports that it stops.
                LOG.debug("cannot store the chain", e);
            }
        }));
    }

    /** Waits for the last chain to be written. */
    @Override
    public void close() {
        writer.close();
    }
}
