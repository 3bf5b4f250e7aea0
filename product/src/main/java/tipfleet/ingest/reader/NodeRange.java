package tipfleet.ingest.reader;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tipfleet.ingest.blockcheck.ChainRules;
import tipfleet.ingest.nodeclient.NodeClient;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.runtime.os.SetupException;

/** A range of a node's chain, read and checked as the follower does. One thread owns it. */
public final class NodeRange implements AutoCloseable {
    private final NodeClient client;
    private final EthereumNode node;
    private final BranchReader reader;
    private final String checks;
    private final StartState state;
    private final BlockHeader first;
    private final long lastHeight;
    private final boolean beginsLedger;
    private final Deque<Block> read = new ArrayDeque<>();
    private @Nullable BlockHeader last;
    private @Nullable CatchUp strides;
    private long stateFrom;

    /**
     * Reads only the range's ends so far.
     *
     * @param to null for the node's head
     * @param beginsLedger whether its first blocks must carry every account
     */
    public NodeRange(URI url, ReadSettings settings, long from, @Nullable Long to, boolean beginsLedger)
            throws IOException {
        this.beginsLedger = beginsLedger;
        state = new StartState(settings.stateFile(), settings.accountsPerBlock());
        client = new NodeClient(url, settings.batchSize());
        node = new EthereumNode(client);
        EthereumNode.Status status = ask(node::status);
        lastHeight = to == null ? status.head().height() : to;
        if (from < 0 || from > lastHeight || lastHeight > status.head().height()) {
            throw new SetupException("--from and --to must be in order, and between 0 and the node's head, "
                    + status.head().height());
        }
        long chainId = status.chainId();
        StateCheck check = StateCheck.of(chainId, ask(node::isAnvil), settings.trustTraces());
        ChainRules rules = ChainRules.choose(settings.rules(), chainId);
        checks = "chain " + chainId + ", " + rules + ", " + check;
        reader = new BranchReader(client, chainId, rules, check);
        first = ask(() -> {
            reader.requireMethods();
            return node.header(from);
        });
    }

    /** Names the rules by which its blocks are read and checked. */
    public String checks() {
        return checks;
    }

    public long blockCount() {
        return lastHeight + 1 - first.height();
    }

    /** The height of the block that completes the starting state, or 0 if the first has it all. */
    public long stateFrom() {
        return stateFrom;
    }

    /** Null after the last. */
    public @Nullable Block next() throws IOException {
        if (read.isEmpty() && (last == null || last.height() < lastHeight)) {
            read.addAll(ask(this::readMore));
            last = read.getLast().header();
        }
        return read.poll();
    }

    /** Goes on after that block, if it is in the range and on the node's chain. */
    public boolean skipTo(BlockHeader block) throws IOException {
        if (block.height() > lastHeight
                || !ask(() -> node.header(block.height())).hash().equals(block.hash())) {
            return false;
        }
        stopStrides();
        read.clear();
        last = block;
        return true;
    }

    @Override
    public void close() throws IOException {
        stopStrides();
        client.close();
        state.release();
    }

    /** It leaves out any secret in the URL. */
    @Override
    public String toString() {
        return client.toString();
    }

    private List<Block> readMore() throws InterruptedException {
        if (last == null) {
            return List.of(beginsLedger ? withStartState() : reader.read(first.hash()));
        } else if (last.height() < stateFrom) {
            Block block = reader.read(node.header(last.height() + 1).hash());
            return List.of(state.withPart(block, () -> first, stateFrom, client, reader));
        }
        strides = strides == null ? new CatchUp(node, reader, last, lastHeight) : strides;
        return Objects.requireNonNull(strides.next()).blocks();
    }

    private Block withStartState() throws InterruptedException {
        StartState.FirstPart part = state.firstPart(first, client);
        stateFrom = part.stateFrom();
        return reader.readFirst(first.hash(), part.accounts());
    }

    private void stopStrides() {
        if (strides != null) {
            strides.close();
            strides = null;
        }
    }

    private static <T> T ask(AnvilEdits.Read<T> question) throws IOException {
        try {
            return question.run();
        } catch (NodeException e) {
            throw new IOException("cannot read the node: " + e.getMessage(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the import is stopping");
        }
    }
}
