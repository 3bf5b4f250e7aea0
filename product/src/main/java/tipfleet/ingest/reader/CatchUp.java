package tipfleet.ingest.reader;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;

/** Reads a long stretch of the node's chain ahead of whoever posts it, several strides at once. */
public final class CatchUp implements AutoCloseable {
    /** As many as a feed stages, so a stride is one request and one tip. */
    private static final int STRIDE_BLOCKS = 32;

    /** A stride ends once it has this many, so large blocks go one to a stride, and memory stays bounded. */
    private static final int STRIDE_TRANSACTIONS = 200;

    private static final int STRIDES_AT_ONCE = 8;
    private static final int HEADERS_AT_ONCE = 100;

    /** Blocks to publish together, and the marks as of the last. */
    public record Stride(List<Block> blocks, Finality marks) {
        /** The node had all of this on its chain at one moment after it was read. */
        public static Stride confirmed(List<Block> blocks, EthereumNode node) throws InterruptedException {
            Finality marks = node.marksAsOf(blocks.getLast().height());
            node.requireCanonical(blocks.getLast().header());
            return new Stride(blocks, marks);
        }
    }

    private final EthereumNode node;
    private final BranchReader reader;
    private final long lastHeight;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Deque<BlockHeader> headers = new ArrayDeque<>();
    private final Deque<Future<Stride>> reading = new ArrayDeque<>();
    private BlockHeader lastListed;

    /** Reads the blocks above {@code from}, up to {@code lastHeight}. */
    public CatchUp(EthereumNode node, BranchReader reader, BlockHeader from, long lastHeight) {
        this.node = node;
        this.reader = reader;
        this.lastHeight = lastHeight;
        lastListed = from;
    }

    /** Each stride hangs from the one before. Null after the last. */
    public @Nullable Stride next() throws InterruptedException {
        while (reading.size() < STRIDES_AT_ONCE && hasHeader()) {
            List<BlockHeader> stride = new ArrayList<>();
            int transactions = 0;
            while (stride.size() < STRIDE_BLOCKS && transactions < STRIDE_TRANSACTIONS && hasHeader()) {
                stride.add(headers.remove());
                transactions += stride.getLast().transactionCount();
            }
            reading.add(threads.submit(() -> Stride.confirmed(
                    reader.read(stride.stream().map(BlockHeader::hash).toList()), node)));
        }
        try {
            return reading.isEmpty() ? null : reading.remove().get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof NodeException failure ? failure : new IllegalStateException(e);
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private boolean hasHeader() throws InterruptedException {
        long height = lastListed.height();
        if (headers.isEmpty() && height < lastHeight) {
            for (BlockHeader header : node.headers(height + 1, Math.min(height + HEADERS_AT_ONCE, lastHeight))) {
                if (!header.parent().equals(lastListed.hash())) {
                    throw new NodeException("the node forked at " + header + " while its chain was being read");
                }
                headers.add(header);
                lastListed = header;
            }
        }
        return !headers.isEmpty();
    }
}
