package tipfleet.ingest.follow;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.ingest.follow.EthereumNode.ChainSpec;
import tipfleet.ingest.follow.EthereumNode.Status;
import tipfleet.ingest.follow.FleetTree.Missing;
import tipfleet.ingest.follow.FleetTree.NodeFarBehind;
import tipfleet.ingest.follow.FleetTree.Unrelated;
import tipfleet.ingest.follow.NodeClient.UnknownMethodException;
import tipfleet.ingest.publish.FeedClient;
import tipfleet.ingest.publish.LedgerView;
import tipfleet.ingest.publish.RefusedException;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.ethereum.Quantity;

/**
 * Keeps the fleet's head at the node's. It stores nothing: each round compares what the feed knows with what the node
 * has, so a restart, a wiped feed and a second follower are all the ordinary case.
 */
public final class Follower implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);
    private static final Duration WARNING_INTERVAL = Duration.ofSeconds(30);

    /** Short, since a feed that is full may be waiting for blocks that only the next round restores. */
    private static final Duration FEED_PATIENCE = Duration.ofSeconds(2);

    private final FollowSettings settings;
    private final FeedClient feed;
    private final NodeClient client;
    private final EthereumNode node;
    private final StartState startState;

    private @Nullable Long fleetChainId;
    private boolean hasFollowed;
    private String lastWarning = "";
    private long lastWarningNanos;

    public Follower(FollowSettings settings, ApiClient api) {
        this.settings = settings;
        feed = new FeedClient(api, settings.feed(), FEED_PATIENCE);
        client = new NodeClient(settings.node(), settings.batchSize());
        node = new EthereumNode(client);
        startState = new StartState(client, settings.stateFile());
    }

    /** Follows until interrupted, or until a {@link SetupException} says why this node cannot be followed. */
    public void run() throws InterruptedException {
        while (true) {
            boolean published = false;
            try {
                published = round();
            } catch (NodeException | IOException e) {
                if (e instanceof RefusedException && !hasFollowed) {
                    throw new SetupException(String.valueOf(e.getMessage()), e);
                }
                warn(e.getMessage() + "; trying again");
            } catch (UnknownMethodException e) {
                throw new SetupException(e.getMessage() + "; following needs the node's eth and debug APIs", e);
            }
            if (!published) {
                Thread.sleep(settings.pollInterval());
            }
        }
    }

    @Override
    public void close() {
        client.close();
    }

    /** Returns whether it published, in which case more may be waiting. */
    private boolean round() throws IOException, InterruptedException {
        LedgerView ledger = feed.ledger();
        Status status = node.status();
        BlockHeader head = ledger.head();
        if (head == null || ledger.tip() == null) {
            publishFirst(status);
            return true;
        }
        long chainId = fleetChainId();
        if (status.chainId() != chainId) {
            return mismatch(client + " is on chain " + status.chainId() + ", but the fleet holds chain " + chainId);
        }
        restore(ledger.missing(), chain(chainId));
        return switch (new FleetTree(head, ledger.blocks()).gapTo(status.head(), node)) {
            case Missing(List<BlockHeader> blocks) -> {
                if (!hasFollowed) {
                    LOG.info("Following {} from the fleet's head {}", client, head);
                    hasFollowed = true;
                }
                publish(blocks, chain(chainId));
                logPublished(blocks, head, status.head());
                yield !blocks.isEmpty();
            }
            case NodeFarBehind() -> {
                warn(client + " is far behind the fleet's head " + head + "; waiting for it to catch up");
                yield false;
            }
            case Unrelated() ->
                mismatch(client + " has none of the fleet's recent blocks: it is on another chain, or it forked deeper"
                        + " than the fork window (see \"A fork deeper than the window\" in docs/operations.md)");
        };
    }

    private ChainSpec chain(long id) {
        return new ChainSpec(
                id,
                Optional.ofNullable(settings.rules())
                        .or(() -> ChainRules.of(id))
                        .orElseThrow(
                                () -> new SetupException(
                                        "the rules of chain " + id + " are unknown, and a balance"
                                                + " that it changes outside any transaction would be wrong for good. If it changes"
                                                + " balances only as Ethereum or the OP Stack does, give --rules ethereum or op-stack")));
    }

    private void publishFirst(Status status) throws IOException, InterruptedException {
        if (status.head().height() < settings.startHeight()) {
            throw new NodeException(client + " has not reached the start block " + settings.startHeight());
        }
        BlockHeader first = node.header(settings.startHeight());
        Block block = node.read(first.hash(), chain(status.chainId()), startState.at(first));
        LOG.info(
                "Starting chain {} at {} with {} accounts",
                status.chainId(),
                first,
                block.accounts().size());
        feed.publishAndAwaitTip(block);
        fleetChainId = status.chainId();
    }

    /** Reads all before it posts any, so that a new branch replaces the old at once and shared payments stay visible. */
    private void publish(List<BlockHeader> headers, ChainSpec chain) throws IOException, InterruptedException {
        List<Block> blocks = new ArrayList<>();
        for (BlockHeader header : headers) {
            blocks.add(node.read(header.hash(), chain));
        }
        for (Block block : blocks) {
            feed.publish(block);
        }
    }

    /** A feed that lost its disk may have held the only copy of a block that is not yet the tip. */
    private void restore(List<Hash> missing, ChainSpec chain) throws InterruptedException {
        try {
            for (Hash hash : missing) {
                feed.publish(node.read(hash, chain));
                LOG.info("Posted {} again, which the feed had lost", hash.abbreviated());
            }
        } catch (NodeException | IOException e) {
            // Carry on: if the node has abandoned these blocks, publishing their rivals frees the tip.
            warn("cannot restore a block that the feed has lost: " + e.getMessage());
        }
    }

    /** Two chains can share their blocks up to a point, so common ancestors alone do not prove the same chain. */
    private long fleetChainId() throws InterruptedException {
        if (fleetChainId == null) {
            fleetChainId = askReplicas();
        }
        return fleetChainId;
    }

    private long askReplicas() throws InterruptedException {
        String problem = "";
        for (URI replica : settings.replicas()) {
            try (NodeClient rpc = new NodeClient(replica.resolve("/rpc"), 1)) {
                return Fields.parse(rpc.call("eth_chainId"), "chain id", Quantity::parseLong);
            } catch (NodeException e) {
                problem = String.valueOf(e.getMessage());
            }
        }
        throw new NodeException("no replica says which chain the fleet holds: " + problem);
    }

    /** At the start this is a wrong setting. Later, the right node may well come back behind the same URL. */
    private boolean mismatch(String problem) {
        if (!hasFollowed) {
            throw new SetupException(
                    problem + ". Another chain needs an empty fleet, as from `tipfleet up --ledger none`");
        }
        warn(problem + "; publishing nothing");
        return false;
    }

    private static void logPublished(List<BlockHeader> blocks, BlockHeader oldHead, BlockHeader nodeHead) {
        if (!blocks.isEmpty()) {
            LOG.info(
                    "Published up to {}{}; the node is at {}",
                    blocks.getLast(),
                    blocks.getFirst().parent().equals(oldHead.hash()) ? "" : ", abandoning " + oldHead,
                    nodeHead.height());
        }
    }

    private void warn(String problem) {
        long now = System.nanoTime();
        if (!lastWarning.equals(problem) || now - lastWarningNanos > WARNING_INTERVAL.toNanos()) {
            LOG.warn("{}", problem);
            lastWarning = problem;
            lastWarningNanos = now;
        }
    }
}
