package tipfleet.ingest.reader;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.ingest.blockcheck.CheckedBlock;
import tipfleet.ingest.blockcheck.CheckedHeader;
import tipfleet.ingest.nodeclient.NodeBusyException;
import tipfleet.ingest.nodeclient.NodeClient;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.ingest.nodeclient.ReplyFields;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.jsonrpc.RpcEndpoint.RpcCall;
import tipfleet.storage.ethereum.Quantity;
import tools.jackson.databind.JsonNode;

/** Asks an Ethereum node about its headers and accounts. {@link BranchReader} reads whole blocks. */
public final class EthereumNode implements NodeHeaders {
    private static final Logger LOG = LoggerFactory.getLogger("Follower");

    /** What the node says of itself now. */
    public record Status(long chainId, BlockHeader head) {}

    /** An account as that block left it. */
    record AccountAt(Address address, Hash block) {}

    private final NodeClient client;
    private final Map<String, Long> confirmedMarks = new ConcurrentHashMap<>();

    public EthereumNode(NodeClient client) {
        this.client = client;
    }

    public Status status() throws InterruptedException {
        List<JsonNode> results = client.batch(NodeClient.POLL);
        return new Status(
                ReplyFields.parse(results.get(0), "chain id", Quantity::parseLong),
                CheckedBlock.summary(present(results.get(1), "latest")));
    }

    @Override
    public BlockHeader header(long height) throws InterruptedException {
        return headers(height, height).getFirst();
    }

    /** By height, so they may be of several branches if the node forks meanwhile. */
    List<BlockHeader> headers(long lowest, long highest) throws InterruptedException {
        List<BlockHeader> headers = new ArrayList<>();
        for (JsonNode block : client.batch(LongStream.rangeClosed(lowest, highest)
                .mapToObj(height -> RpcCall.of("eth_getBlockByNumber", Quantity.format(height), false))
                .toList())) {
            long height = lowest + headers.size();
            if (block.isNull()) {
                requireNoGapAt(height);
            }
            headers.add(CheckedBlock.summary(present(block, height)));
            if (headers.getLast().height() != height) {
                throw new NodeException("the node gave block " + headers.getLast() + " for height " + height);
            }
        }
        return headers;
    }

    @Override
    public BlockHeader header(Hash hash) throws InterruptedException {
        return CheckedBlock.summary(block(hash));
    }

    /** Whether the node that has that head can also give the other block. One batch asks both, since a URL may lead to several nodes. */
    public boolean storesBeside(BlockHeader head, BlockHeader other) throws InterruptedException {
        try {
            List<JsonNode> blocks = client.batch(List.of(
                    NodeClient.POLL.getLast(),
                    RpcCall.of("eth_getBlockByHash", other.hash().toString(), false)));
            requireBlock(head.hash(), blocks.get(0));
            requireBlock(other.hash(), blocks.get(1));
            return true;
        } catch (NodeException cannotTell) {
            return false;
        }
    }

    public boolean isAnvil() throws InterruptedException {
        try {
            return client.call("web3_clientVersion").stringValue("").startsWith("anvil/");
        } catch (NodeBusyException e) {
            throw e;
        } catch (NodeException e) {
            // Gateways refuse a method in many ways. It was a refusal, unless the node is away altogether.
            status();
            return false;
        }
    }

    Hash stateRoot(Hash block) throws InterruptedException {
        return ReplyFields.hash(CheckedHeader.of(block(block)).json(), "stateRoot");
    }

    /** Some nodes turn a hash into a height and then read by height. Their answers hold only if it still stands. */
    public void requireCanonical(BlockHeader block) throws InterruptedException {
        if (!header(block.height()).equals(block)) {
            throw new NodeException("the node abandoned " + block + " while it was being read");
        }
    }

    /** The node's safe and finalized heights, as far as they concern a block of its chain at that height. */
    public Finality marksAsOf(long height) throws InterruptedException {
        // In this order, a finalized block above the safe one is no race, and one of the two is wrong.
        Long finalized = marked("finalized");
        Long safe = marked("safe");
        Finality given = safe == null ? new Finality(null, finalized) : Marks.upTo(safe, new Finality(safe, finalized));
        return Marks.upTo(height, Marks.highest(given, Finality.NONE));
    }

    public SortedMap<Address, Account> accounts(Collection<Address> addresses, Hash block) throws InterruptedException {
        SortedMap<Address, Account> accounts = new TreeMap<>();
        accounts(addresses.stream()
                        .map(address -> new AccountAt(address, block))
                        .toList())
                .forEach((question, account) -> accounts.put(question.address(), account));
        return accounts;
    }

    Map<AccountAt, Account> accounts(Collection<AccountAt> questions) throws InterruptedException {
        List<RpcCall> calls = new ArrayList<>();
        for (AccountAt question : questions) {
            List<Object> params = List.of(
                    question.address().toString(),
                    Map.of("blockHash", question.block().toString()));
            calls.add(new RpcCall("eth_getBalance", params));
            calls.add(new RpcCall("eth_getTransactionCount", params));
        }
        var results = client.batch(calls).iterator();
        Map<AccountAt, Account> accounts = new HashMap<>();
        for (AccountAt question : questions) {
            accounts.put(
                    question,
                    new Account(
                            question.address(),
                            Amount.of(ReplyFields.quantityOf(results.next(), "balance")),
                            ReplyFields.nonce(results.next())));
        }
        return accounts;
    }

    static RpcCall proof(Address address, Hash block) {
        return RpcCall.of("eth_getProof", address.toString(), List.of(), Map.of("blockHash", block.toString()));
    }

    /** Checks a reply to {@code eth_getBlockByHash}, and returns it. */
    static JsonNode requireBlock(Hash hash, JsonNode reply) {
        if (!ReplyFields.hash(present(reply, hash), "hash").equals(hash)) {
            throw new NodeException("the node gave another block for " + hash);
        }
        return reply;
    }

    /**
     * Null if the node has no such mark, or cannot give it now. A block is worth publishing without it. The fleet never
     * takes a mark back, so one that has risen counts only as far as a second answer agrees.
     */
    private @Nullable Long marked(String tag) throws InterruptedException {
        try {
            Long height = askMark(tag);
            if (height == null || height <= confirmedMarks.getOrDefault(tag, -1L)) {
                return height;
            }
            Long again = askMark(tag);
            if (again == null) {
                return null;
            }
            long confirmed = Math.min(height, again);
            confirmedMarks.put(tag, confirmed);
            return confirmed;
        } catch (NodeException e) {
            LOG.warn("Cannot read the {} block, so that mark stays where it is: {}", tag, e.getMessage());
            return null;
        }
    }

    private @Nullable Long askMark(String tag) throws InterruptedException {
        return client.blockIfAny(RpcCall.of("eth_getBlockByNumber", tag, false))
                .map(block -> CheckedHeader.of(block).height())
                .orElse(null);
    }

    /** For a height at which the node gave no block. After a rollback it is above the head, or has a block again. */
    private void requireNoGapAt(long height) throws InterruptedException {
        BlockHeader head = status().head();
        if (height < head.height()
                && client.call("eth_getBlockByNumber", Quantity.format(height), false)
                        .isNull()
                && isAnvil()) {
            throw new NodeException(
                    "anvil has no block " + height
                            + ", though its head is higher. A rollback while it mines leaves such a gap; stop its mining, and roll it back below the gap");
        }
    }

    private JsonNode block(Hash hash) throws InterruptedException {
        return requireBlock(hash, client.call("eth_getBlockByHash", hash.toString(), false));
    }

    private static JsonNode present(JsonNode block, Object name) {
        if (block.isNull()) {
            throw new NodeException("the node has no block " + name);
        }
        return block;
    }
}
