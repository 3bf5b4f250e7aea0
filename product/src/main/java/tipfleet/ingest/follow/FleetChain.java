package tipfleet.ingest.follow;

import java.io.IOException;
import java.net.URI;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import tipfleet.ingest.blockcheck.CheckedBlock;
import tipfleet.ingest.nodeclient.NodeClient;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.ingest.nodeclient.ReplyFields;
import tipfleet.ingest.publish.FeedClient;
import tipfleet.ingest.reader.EthereumNode;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.ethereum.Quantity;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/**
 * Which chain the fleet holds, as its feeds say. Replicas refuse while the ledger is lost, so they are asked only for what
 * no feed can give, as when the archive is away or the feeds are of release 0.7.0.
 *
 * <p> Both sides of a hard fork share their early blocks, and a test
 * network that was reset keeps its id, so it takes both to name a chain. Old blocks may be only in the archive, which may
 * be away, so they are asked for only when a node's chain does not fit the recent ones. Safe for any thread.
 */
final class FleetChain {
    private static final int BATCH_CALLS = 100;

    private interface Question<T> {
        T ask(NodeClient replica) throws InterruptedException;
    }

    private interface FeedQuestion<T> {
        Optional<T> ask() throws IOException, InterruptedException;
    }

    private final FeedClient feeds;
    private final List<URI> replicas;
    private volatile @Nullable Long chainId;
    private volatile @Nullable BlockHeader firstBlock;

    FleetChain(FeedClient feeds, List<URI> replicas) {
        this.feeds = feeds;
        this.replicas = replicas;
    }

    long chainId() throws InterruptedException {
        Long known = chainId;
        if (known == null) {
            Optional<String> said = askFeeds(feeds::chainId);
            known = ReplyFields.parse(
                    said.isPresent() ? StringNode.valueOf(said.get()) : ask("eth_chainId"),
                    "chain id",
                    Quantity::parseLong);
            chainId = known;
        }
        return known;
    }

    BlockHeader firstBlock() throws InterruptedException {
        BlockHeader known = firstBlock;
        if (known == null) {
            Optional<BlockHeader> said = askFeeds(feeds::firstBlock);
            known = said.isPresent()
                    ? said.get()
                    : CheckedBlock.summary(ask("eth_getBlockByNumber", "earliest", false));
            // A replica's may be an imported one.
            firstBlock = said.orElse(null);
        }
        return known;
    }

    Optional<BlockHeader> blockAt(long height) throws InterruptedException {
        Optional<Optional<BlockHeader>> said = askFeeds(() -> Optional.of(feeds.blockAt(height)));
        if (said.isPresent()) {
            return said.get();
        }
        JsonNode block = ask("eth_getBlockByNumber", Quantity.format(height), false);
        return block.isNull() ? Optional.empty() : Optional.of(CheckedBlock.summary(block));
    }

    boolean has(BlockHeader block) throws InterruptedException {
        return blockAt(block.height()).equals(Optional.of(block));
    }

    /** This process has just given an empty fleet its first block. */
    void started(long id, BlockHeader first) {
        chainId = id;
        firstBlock = first;
    }

    SortedMap<Address, Account> accounts(Collection<Address> addresses, Hash block) throws InterruptedException {
        return askAny(replica -> new EthereumNode(replica).accounts(addresses, block));
    }

    private static <T> Optional<T> askFeeds(FeedQuestion<T> question) throws InterruptedException {
        try {
            return question.ask();
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    private JsonNode ask(String method, Object... params) throws InterruptedException {
        return askAny(replica -> replica.callOnce(method, params));
    }

    private <T> T askAny(Question<T> question) throws InterruptedException {
        String problem = "";
        for (URI replica : replicas) {
            // A fleet that has lost the ledger refuses other queries, and only a follower can end that.
            try (NodeClient rpc = new NodeClient(replica.resolve("/rpc?lost=serve"), BATCH_CALLS)) {
                return question.ask(rpc);
            } catch (NodeException e) {
                problem = String.valueOf(e.getMessage());
            }
        }
        throw new NodeException("no replica says what the fleet holds: " + problem);
    }
}
