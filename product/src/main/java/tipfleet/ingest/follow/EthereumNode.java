package tipfleet.ingest.follow;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.ingest.follow.NodeClient.Call;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.ethereum.Quantity;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * Reads an Ethereum node's chain. Every call about a block names it by hash, so that a fork between two calls gives
 * an error and not a mix of two blocks.
 */
final class EthereumNode implements FleetTree.Headers {
    private static final Logger LOG = LoggerFactory.getLogger(EthereumNode.class);
    private static final long FIRST_PAUSE_MILLIS = 20;
    private static final long LAST_PAUSE_MILLIS = 640;
    private static final long MAINNET = 1;

    /** Where mainnet moved the DAO's balances by decree: no transaction, trace or header field shows it. */
    private static final long DAO_FORK_HEIGHT = 1_920_000;

    private static final Map<String, Object> STATE_DIFFS = Map.of(
            "tracer",
            "prestateTracer",
            "tracerConfig",
            Map.of("diffMode", true, "disableCode", true, "disableStorage", true));
    private static final Map<String, Object> TOP_CALLS =
            Map.of("tracer", "callTracer", "tracerConfig", Map.of("onlyTopCall", true));

    /** What the node says of itself now. */
    record Status(long chainId, BlockHeader head) {}

    private final NodeClient client;

    EthereumNode(NodeClient client) {
        this.client = client;
    }

    Status status() throws InterruptedException {
        List<JsonNode> results =
                client.batch(List.of(new Call("eth_chainId"), new Call("eth_getBlockByNumber", "latest", false)));
        return new Status(
                Fields.parse(results.get(0), "chain id", Quantity::parseLong),
                NodeBlock.header(present(results.get(1), "latest")));
    }

    @Override
    public BlockHeader header(long height) throws InterruptedException {
        BlockHeader header =
                NodeBlock.header(present(client.call("eth_getBlockByNumber", Quantity.format(height), false), height));
        if (header.height() != height) {
            throw new NodeException("the node gave block " + header + " for height " + height);
        }
        return header;
    }

    @Override
    public BlockHeader header(Hash hash) throws InterruptedException {
        return NodeBlock.header(block(hash, false));
    }

    Hash stateRoot(Hash block) throws InterruptedException {
        return Fields.hash(block(block, false), "stateRoot");
    }

    /** The block with the accounts that it changed. */
    Block read(Hash hash, long chainId) throws InterruptedException {
        NodeBlock block = withReceipts(hash);
        if (chainId == MAINNET && block.header().height() == DAO_FORK_HEIGHT) {
            throw new SetupException("block " + DAO_FORK_HEIGHT + " changed balances in a way that nodes do not report;"
                    + " start a new fleet from a state dump of that block or a later one");
        }
        Set<Address> rewarded = block.rewarded();
        for (int i = 0; i < block.uncleCount(); i++) {
            JsonNode uncle = client.call("eth_getUncleByBlockHashAndIndex", hash.toString(), Quantity.format(i));
            rewarded.add(Fields.address(uncle, "miner"));
        }
        SortedMap<Address, Account> traced = block.traced(trace(block, STATE_DIFFS));
        traced.keySet().removeAll(rewarded);
        List<Account> changed = new ArrayList<>(confirmed(traced, hash));
        changed.addAll(accounts(rewarded, hash));
        return finish(block, chainId, changed);
    }

    /** The block with the given accounts, which for a ledger's first block are all that exist. */
    Block read(Hash hash, long chainId, List<Account> accounts) throws InterruptedException {
        return finish(withReceipts(hash), chainId, accounts);
    }

    /** Asks for each account's state after the block, so that no rule about fees or rewards is repeated here. */
    List<Account> accounts(Collection<Address> addresses, Hash block) throws InterruptedException {
        Map<String, String> at = Map.of("blockHash", block.toString());
        List<Call> calls = new ArrayList<>();
        for (Address address : addresses) {
            calls.add(new Call("eth_getBalance", address.toString(), at));
            calls.add(new Call("eth_getTransactionCount", address.toString(), at));
        }
        var results = client.batch(calls).iterator();
        List<Account> accounts = new ArrayList<>();
        for (Address address : addresses) {
            accounts.add(new Account(
                    address,
                    Amount.of(Fields.parse(results.next(), "balance", Quantity::parse)),
                    Fields.parse(results.next(), "nonce", Quantity::parseLong)));
        }
        return accounts;
    }

    /**
     * Holds two witnesses against each other. Asked about its head while it mines, anvil answers from the next block,
     * which passes in a moment. Tracers differ between clients, which does not pass, so then the node's answer stands.
     */
    private Collection<Account> confirmed(SortedMap<Address, Account> traced, Hash block) throws InterruptedException {
        SortedMap<Address, Account> answers = new TreeMap<>();
        Set<Address> disputed = new TreeSet<>(traced.keySet());
        for (long pauseMillis = FIRST_PAUSE_MILLIS; ; pauseMillis *= 2) {
            accounts(disputed, block).forEach(account -> answers.put(account.address(), account));
            disputed.removeIf(address -> Objects.equals(answers.get(address), traced.get(address)));
            if (disputed.isEmpty()) {
                return answers.values();
            }
            if (pauseMillis > LAST_PAUSE_MILLIS) {
                LOG.warn("The node's trace of {} disagrees with its state; taking the state of {}", block, disputed);
                return answers.values();
            }
            Thread.sleep(pauseMillis);
        }
    }

    private NodeBlock withReceipts(Hash hash) throws InterruptedException {
        return new NodeBlock(block(hash, true), client.call("eth_getBlockReceipts", hash.toString()));
    }

    private Block finish(NodeBlock block, long chainId, List<Account> accounts) throws InterruptedException {
        IntPredicate succeeded = block.lacksStatuses() ? block.statuses(trace(block, TOP_CALLS)) : block.statuses();
        // Some nodes turn a hash into a height and then read by height. Their answers hold only if it still stands.
        if (!header(block.header().height()).equals(block.header())) {
            throw new NodeException("the node abandoned " + block.header() + " while it was being read");
        }
        return block.toBlock(chainId, succeeded, accounts);
    }

    private JsonNode trace(NodeBlock block, Map<String, Object> tracer) throws InterruptedException {
        return block.header().transactionCount() == 0
                ? JsonNodeFactory.instance.arrayNode()
                : client.call("debug_traceBlockByHash", block.header().hash().toString(), tracer);
    }

    private JsonNode block(Hash hash, boolean wholeTransactions) throws InterruptedException {
        JsonNode block = present(client.call("eth_getBlockByHash", hash.toString(), wholeTransactions), hash);
        if (!Fields.hash(block, "hash").equals(hash)) {
            throw new NodeException("the node gave another block for " + hash);
        }
        return block;
    }

    private static JsonNode present(JsonNode block, Object name) {
        if (block.isNull()) {
            throw new NodeException("the node has no block " + name);
        }
        return block;
    }
}
