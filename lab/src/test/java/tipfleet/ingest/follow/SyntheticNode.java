package tipfleet.ingest.follow;

import static tipfleet.ingest.nodeclient.ScriptedServer.JSON;
import static tipfleet.ingest.nodeclient.ScriptedServer.json;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tipfleet.ingest.blockcheck.CheckedHeader;
import tipfleet.ingest.blockcheck.TransactionType;
import tipfleet.ingest.trie.Rlp;
import tipfleet.ingest.trie.TrieRoot;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Hex;
import tipfleet.storage.ethereum.Keccak;
import tipfleet.storage.ethereum.Quantity;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.NullNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/**
 * A node that answers from memory, far faster than anvil. In each block after the first, two senders pay one wei to a
 * new account each, at a gas price of one wei.
 */
public final class SyntheticNode {
    public static final int SENDERS = 2;
    public static final long FUNDS = 1_000_000_000_000_000L;

    private static final long GAS = 21_000;
    private static final Address MINER = new Address(1, 0, 0);

    private record Replies(JsonNode block, JsonNode receipts, JsonNode calls, JsonNode diffs) {}

    private final List<Replies> chain = new ArrayList<>();
    private final Map<String, Integer> heights = new HashMap<>();

    public SyntheticNode(int blocks, Hash firstStateRoot) {
        for (int height = 0; height <= blocks; height++) {
            mine(height, firstStateRoot);
        }
    }

    public static Address sender(int index) {
        return new Address(2, 0, index);
    }

    public JsonNode answer(String method, JsonNode params) {
        return switch (method) {
            case "eth_chainId" -> StringNode.valueOf("0x539");
            case "web3_clientVersion" -> StringNode.valueOf("synthetic");
            case "eth_getBlockByNumber" -> byNumber(params.get(0).stringValue());
            case "eth_getBlockByHash" -> byHash(params.get(0)).block();
            case "eth_getBlockReceipts" -> byHash(params.get(0)).receipts();
            case "debug_traceBlockByHash" ->
                params.get(1).has("tracerConfig")
                        ? byHash(params.get(0)).diffs()
                        : byHash(params.get(0)).calls();
            default ->
                StringNode.valueOf(Quantity.format(state(
                        method.equals("eth_getBalance"),
                        Address.parse(params.get(0).stringValue()),
                        heights.get(params.at("/1/blockHash").stringValue()))));
        };
    }

    private static long state(boolean balance, Address account, int height) {
        return switch ((int) account.w0()) {
            case 1 -> balance ? GAS * height * SENDERS : 0;
            case 2 -> balance ? FUNDS - height * (GAS + 1) : height;
            default -> balance && account.w1() <= height ? 1 : 0;
        };
    }

    private JsonNode byNumber(String name) {
        long height = name.startsWith("0x") ? Quantity.parseLong(name) : chain.size() - 1;
        return height < chain.size() ? chain.get((int) height).block() : NullNode.getInstance();
    }

    private Replies byHash(JsonNode hash) {
        return chain.get(heights.get(hash.stringValue()));
    }

    private void mine(int height, Hash stateRoot) {
        ObjectNode block = JSON.createObjectNode();
        ArrayNode transactions = block.putArray("transactions");
        Replies replies = new Replies(block, JSON.createArrayNode(), JSON.createArrayNode(), JSON.createArrayNode());
        List<byte[]> encoded = new ArrayList<>();
        List<byte[]> receipts = new ArrayList<>();
        for (int i = 0; height > 0 && i < SENDERS; i++) {
            ObjectNode transaction = json("""
                {'nonce':'0x%x','gasPrice':'0x1','gas':'0x5208','from':'%s','to':'%s','value':'0x1','input':'0x',
                 'v':'0x1b','r':'0x1','s':'0x1'}""".formatted(height - 1, sender(i), new Address(3, height, i)))
                    .asObject();
            encoded.add(TransactionType.LEGACY.encoding().read(transaction, "").rlp());
            receipts.add(Rlp.list(Rlp.number(1), Rlp.number((i + 1) * GAS), Rlp.bytes(new byte[256]), Rlp.list()));
            String hash = Hex.format(Keccak.hash(encoded.getLast()));
            transactions.add(transaction.put("hash", hash));
            replies.receipts()
                    .asArray()
                    .add(json("{'transactionHash':'%s','status':'0x1','cumulativeGasUsed':'0x%x','logs':[]}"
                            .formatted(hash, (i + 1) * GAS)));
            replies.calls().asArray().add(json("{'txHash':'%s','result':{'from':'%s'}}".formatted(hash, sender(i))));
            replies.diffs()
                    .asArray()
                    .add(json("{'txHash':'%s','result':{'pre':{},'post':{'%s':{'nonce':%d}}}}"
                            .formatted(hash, sender(i), height)));
        }
        Hash zero = new Hash(0, 0, 0, 0);
        block.put(
                        "parentHash",
                        height == 0
                                ? zero.toString()
                                : chain.getLast().block().get("hash").stringValue())
                .put("sha3Uncles", Hex.format(Keccak.hash(Rlp.list())))
                .put("miner", MINER.toString())
                .put("stateRoot", stateRoot.toString())
                .put("transactionsRoot", TrieRoot.ofList(encoded).toString())
                .put("receiptsRoot", TrieRoot.ofList(receipts).toString())
                .put("logsBloom", Hex.format(new byte[256]))
                .put("difficulty", "0x0")
                .put("number", Quantity.format(height))
                .put("gasLimit", "0xffffff")
                .put("gasUsed", Quantity.format(encoded.size() * GAS))
                .put("timestamp", Quantity.format(height))
                .put("extraData", "0x")
                .put("mixHash", zero.toString())
                .put("nonce", Hex.format(new byte[8]));
        String hash = Hex.format(Keccak.hash(CheckedHeader.encode(block).rlp()));
        block.put("hash", hash);
        heights.put(hash, height);
        chain.add(replies);
    }
}
