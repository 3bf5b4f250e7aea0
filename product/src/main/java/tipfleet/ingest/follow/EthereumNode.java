package tipfleet.ingest.follow;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import tipfleet.ingest.follow.CallTrace.Echoes;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.jsonrpc.RpcEndpoint.RpcCall;
import tipfleet.storage.ethereum.Quantity;
import tools.jackson.databind.JsonNode;

/**
 * Reads an Ethereum node's chain. Every call about a block names it by hash, so that a fork between two calls gives
 * an error and not a mix of two blocks.
 */
final class EthereumNode implements FleetTree.Headers, ChangedAccounts.States {
    private static final long MAINNET = 1;

    /** Where mainnet moved the DAO's balances by decree: no transaction, trace or header field shows it. */
    private static final long DAO_FORK_HEIGHT = 1_920_000;

    private static final Map<String, Object> STATE_DIFFS = Map.of(
            "tracer",
            "prestateTracer",
            "tracerConfig",
            Map.of("diffMode", true, "disableCode", true, "disableStorage", true));
    private static final Map<String, Object> CALLS = Map.of("tracer", "callTracer");

    /** What the node says of itself now. */
    record Status(long chainId, BlockHeader head) {}

    /** The chain that blocks are read as part of. */
    record ChainSpec(long id, ChainRules rules) {}

    private final NodeClient client;

    EthereumNode(NodeClient client) {
        this.client = client;
    }

    Status status() throws InterruptedException {
        List<JsonNode> results =
                client.batch(List.of(RpcCall.of("eth_chainId"), RpcCall.of("eth_getBlockByNumber", "latest", false)));
        return new Status(
                Fields.parse(results.get(0), "chain id", Quantity::parseLong),
                CheckedBlock.summary(present(results.get(1), "latest")));
    }

    @Override
    public BlockHeader header(long height) throws InterruptedException {
        BlockHeader header = CheckedBlock.summary(
                present(client.call("eth_getBlockByNumber", Quantity.format(height), false), height));
        if (header.height() != height) {
            throw new NodeException("the node gave block " + header + " for height " + height);
        }
        return header;
    }

    @Override
    public BlockHeader header(Hash hash) throws InterruptedException {
        return CheckedBlock.summary(block(hash, false));
    }

    Hash stateRoot(Hash block) throws InterruptedException {
        return Fields.hash(CheckedHeader.of(block(block, false)).json(), "stateRoot");
    }

    /** The block with the accounts that it changed. */
    Block read(Hash hash, ChainSpec chain) throws InterruptedException {
        CheckedBlock block = checked(hash, chain);
        if (chain.id() == MAINNET && block.summary().height() == DAO_FORK_HEIGHT) {
            throw new NodeException("block " + DAO_FORK_HEIGHT + " changed balances in a way that nodes do not report;"
                    + " start a new fleet from a state dump of that block or a later one");
        }
        List<JsonNode> topCalls = trace(block, CALLS);
        StateDiffs diffs = StateDiffs.of(trace(block, STATE_DIFFS));
        List<CallTrace> calls = block.calls(topCalls, Echoes.IGNORED);
        List<Account> changed;
        try {
            changed = new ChangedAccounts(block, calls, diffs).read(this);
        } catch (NodeException e) {
            List<CallTrace> literal = block.calls(topCalls, Echoes.BELIEVED);
            if (literal.equals(calls)) {
                throw e;
            }
            calls = literal;
            changed = new ChangedAccounts(block, calls, diffs).read(this);
        }
        return block.toBlock(chain.id(), calls, changed);
    }

    /** The block with the given accounts, which for a ledger's first block are all that exist. */
    Block read(Hash hash, ChainSpec chain, List<Account> accounts) throws InterruptedException {
        CheckedBlock block = checked(hash, chain);
        return block.toBlock(chain.id(), block.calls(trace(block, CALLS), Echoes.IGNORED), accounts);
    }

    /** Some nodes turn a hash into a height and then read by height. Their answers hold only if it still stands. */
    void requireCanonical(BlockHeader block) throws InterruptedException {
        if (!header(block.height()).equals(block)) {
            throw new NodeException("the node abandoned " + block + " while it was being read");
        }
    }

    /** The node's safe and finalized heights, as far as they concern a block of its chain at that height. */
    Finality marksAsOf(long height) throws InterruptedException {
        Optional<Long> finalized = marked("finalized", height);
        long least = finalized.orElse(0L);
        Optional<Long> safe = marked("safe", height).map(mark -> Math.max(mark, least));
        return new Finality(safe.or(() -> finalized).orElse(null), finalized.orElse(null));
    }

    @Override
    public SortedMap<Address, Account> accounts(Collection<Address> addresses, Hash block) throws InterruptedException {
        Map<String, String> at = Map.of("blockHash", block.toString());
        List<RpcCall> calls = new ArrayList<>();
        for (Address address : addresses) {
            calls.add(RpcCall.of("eth_getBalance", address.toString(), at));
            calls.add(RpcCall.of("eth_getTransactionCount", address.toString(), at));
        }
        var results = client.batch(calls).iterator();
        SortedMap<Address, Account> accounts = new TreeMap<>();
        for (Address address : addresses) {
            accounts.put(
                    address,
                    new Account(
                            address,
                            Amount.of(Fields.quantityOf(results.next(), "balance")),
                            Fields.parse(results.next(), "nonce", Quantity::parseLong)));
        }
        return accounts;
    }

    private CheckedBlock checked(Hash hash, ChainSpec chain) throws InterruptedException {
        JsonNode block = block(hash, true);
        List<JsonNode> uncles = new ArrayList<>();
        for (int i = 0; i < block.path("uncles").size(); i++) {
            uncles.add(client.call("eth_getUncleByBlockHashAndIndex", hash.toString(), Quantity.format(i)));
        }
        return new CheckedBlock(block, client.call("eth_getBlockReceipts", hash.toString()), uncles, chain.rules());
    }

    private Optional<Long> marked(String tag, long limit) throws InterruptedException {
        return client.callOnce("eth_getBlockByNumber", tag, false)
                .map(block -> Math.min(limit, CheckedHeader.of(block).height()));
    }

    private List<JsonNode> trace(CheckedBlock block, Map<String, Object> tracer) throws InterruptedException {
        return block.transactions().isEmpty()
                ? List.of()
                : block.traceResults(client.call(
                        "debug_traceBlockByHash", block.summary().hash().toString(), tracer));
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
