package tipfleet.ingest.follow;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import tipfleet.ingest.blockcheck.TransactionType;
import tipfleet.ingest.nodeclient.ReplyFields;
import tipfleet.ingest.nodeclient.ScriptedServer;
import tipfleet.ingest.nodeclient.ScriptedServer.RpcError;
import tipfleet.lab.fleet.Child;
import tipfleet.lab.fleet.FreePorts;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Hex;
import tipfleet.runtime.jsonrpc.RpcEndpoint;
import tipfleet.runtime.jsonrpc.RpcEndpoint.RpcCall;
import tipfleet.storage.ethereum.Quantity;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A real Ethereum node that mines only when told to. */
public final class Anvil implements AutoCloseable {
    /** The first funded account. */
    public static final String SENDER = "0xf39fd6e51aad88f6f4ce6ab8827279cfffb92266";

    /** What {@link #create} sends along. */
    public static final long VALUE = 3_000;

    private static final Set<String> CHANGES_CHAIN =
            Set.of("evm_mine", "anvil_mine", "anvil_rollback", "anvil_reorg", "evm_revert");

    /** Each address that was funded at genesis or that a transaction aimed at, on any branch. */
    final Set<String> addresses = new TreeSet<>();

    /** Every transaction that was sent, on any branch. */
    public final List<String> transactions = new ArrayList<>();

    /** By hash, the random transactions whose contract pays someone or logs a token's transfer, unless it reverts. */
    final Map<String, Payout> payouts = new HashMap<>();

    record Payout(Address payee, boolean inTokens, long value) {
        JsonNode transfers(JsonNode receipt) {
            ArrayNode transfers = ScriptedServer.JSON.createArrayNode();
            transfers
                    .addObject()
                    .put("asset", inTokens ? receipt.get("contractAddress").stringValue() : null)
                    .put(
                            "from",
                            receipt.get(inTokens ? "from" : "contractAddress").stringValue())
                    .put("to", payee.toString())
                    .put("value", Long.toString(value));
            return transfers;
        }
    }

    /** As chains before the London fork need. */
    public boolean payByGasPrice;

    /** Leads to it through {@link #answer}. */
    final URI url;

    /**
     * Anvil 1.7.1 deadlocks for good if its chain changes during a trace, which takes the same read lock twice. See
     * journal/anvil-hangs-in-tests.md.
     */
    private final ReadWriteLock chain = new ReentrantReadWriteLock(true);

    private final Child child;
    private final ScriptedServer front;
    private final RpcEndpoint endpoint;
    private final List<String> senders;
    private long time = 2_000_000_000;

    public Anvil(Path folder, String... options) throws IOException {
        int port = FreePorts.findRange(1);
        List<String> command = new ArrayList<>(List.of(
                EthereumPrograms.anvil().toString(), "--no-mining", "--silent", "--port", Integer.toString(port)));
        command.addAll(List.of("--cache-path", folder.resolve("anvil-" + port).toString()));
        command.addAll(List.of(options));
        child = Child.start(folder, new ProcessBuilder(command));
        endpoint = new RpcEndpoint(URI.create("http://127.0.0.1:" + port), 256 << 20);
        senders = child.awaitReady(Child.PATIENCE, () -> call("eth_accounts"), JsonNode::isArray)
                .valueStream()
                .map(JsonNode::stringValue)
                .toList();
        addresses.addAll(senders);
        front = new ScriptedServer(this::answer);
        url = front.url();
    }

    /** Sends the call once. Throws its error as an {@link RpcError}. */
    public JsonNode call(String method, Object... params) {
        return call(RpcCall.of(method, params));
    }

    JsonNode call(RpcCall call) {
        boolean traces = call.method().startsWith("debug_trace");
        if (!traces && !CHANGES_CHAIN.contains(call.method())) {
            return exchange(call);
        }
        Lock lock = traces ? chain.readLock() : chain.writeLock();
        lock.lock();
        try {
            return exchange(call);
        } finally {
            lock.unlock();
        }
    }

    /** A {@link ScriptedServer}'s script that passes every call on. */
    public JsonNode answer(String method, JsonNode params) {
        return call(new RpcCall(method, params == null ? List.of() : params));
    }

    /** The same, but it never shows a {@link #fork} half made. */
    synchronized JsonNode answerBetweenForks(String method, JsonNode params) {
        return answer(method, params);
    }

    /** The script, behind a name that gets none of anvil's special treatment. */
    static BiFunction<String, JsonNode, JsonNode> callingItselfGeth(BiFunction<String, JsonNode, JsonNode> script) {
        return (method, params) -> method.equals("web3_clientVersion")
                ? ScriptedServer.JSON.valueToTree("Geth")
                : script.apply(method, params);
    }

    ObjectNode dumpState() throws IOException {
        byte[] compressed = Hex.parse(call("anvil_dumpState").stringValue());
        try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(compressed))) {
            return ScriptedServer.JSON.readTree(in).asObject();
        }
    }

    /** Every account that it knows of, as of that block. */
    public Map<Address, Account> state(Hash block) throws IOException {
        addresses.addAll(dumpState().get("accounts").propertyNames());
        Map<String, String> at = Map.of("blockHash", block.toString());
        return addresses.stream()
                .map(address -> new Account(
                        Address.parse(address),
                        Amount.of(ReplyFields.quantityOf(call("eth_getBalance", address, at), "balance")),
                        Quantity.parseLong(
                                call("eth_getTransactionCount", address, at).stringValue())))
                .collect(Collectors.toMap(Account::address, account -> account));
    }

    /** Sends a transaction, by default from {@link #SENDER}. */
    public void send(Map<String, Object> fields) {
        Map<String, Object> transaction = new HashMap<>(Map.of("from", SENDER, "gas", "0x30000"));
        if (payByGasPrice) {
            transaction.put("gasPrice", "0x77359400");
        }
        transaction.putAll(fields);
        transactions.add(call("eth_sendTransaction", transaction).stringValue());
    }

    /** Runs the code as a new contract's constructor. */
    public void create(String code) {
        send(Map.of("data", "0x" + code, "value", Quantity.format(VALUE)));
    }

    /** Sends the deposit with which an OP Stack block begins. Its prices are all zero. */
    public void sendL1Attributes() {
        JsonNode prices = ScriptedServer.json(
                """
            {'sourceHash':'%s','from':'0xdeaddeaddeaddeaddeaddeaddeaddeaddead0001','to':'%s','mint':'0x0','value':'0x0',
             'gas':'0x30000','isSystemTx':false,'input':'0x440a5e20%s'}
            """.formatted(new Hash(1, 2, 3, height()), new Address(0, 0, 0x15), "00".repeat(160)));
        TransactionType deposit = TransactionType.DEPOSIT;
        call(
                "eth_sendRawTransaction",
                Hex.format(deposit.envelope(deposit.encoding().read(prices, "").rlp())));
    }

    /** Mines what was sent. A time of its own gives each block a hash of its own. */
    public synchronized void mine() {
        time = Math.max(time, ReplyFields.number(call("eth_getBlockByNumber", "latest", false), "timestamp") + 1);
        call("evm_mine", time++);
    }

    long height() {
        return Quantity.parseLong(call("eth_blockNumber").stringValue());
    }

    public synchronized String headHash() {
        return call("eth_getBlockByNumber", "latest", false).get("hash").stringValue();
    }

    /** Mines blocks of up to four random transactions. The last funded account is left as genesis made it. */
    public synchronized void mine(int blocks, Random random) {
        for (int i = 0; i < blocks; i++) {
            for (int count = random.nextInt(5); count > 0; count--) {
                send(random);
            }
            String miner = new Address(0, 1, random.nextInt(3)).toString();
            addresses.add(miner);
            call("anvil_setCoinbase", miner);
            mine();
        }
    }

    synchronized void fork(int depth, int newBlocks, Random random) {
        call("anvil_rollback", depth);
        mine(newBlocks, random);
    }

    @Override
    public void close() {
        front.close();
        endpoint.close();
        child.close();
    }

    private JsonNode exchange(RpcCall call) {
        JsonNode reply;
        try {
            reply = endpoint.send(List.of(call), Child.PATIENCE).replies().get(0);
        } catch (IOException | InterruptedException e) {
            throw new RpcError(-32000, "anvil gave no answer to " + call.method() + ": " + e);
        }
        if (reply.has("error")) {
            throw new RpcError(
                    reply.at("/error/code").intValue(),
                    reply.at("/error/message").stringValue());
        }
        return reply.get("result");
    }

    private void send(Random random) {
        Address target = new Address(0, 2, random.nextInt(40));
        Map<String, Object> transaction = new HashMap<>();
        transaction.put("from", senders.get(random.nextInt(senders.size() - 1)));
        int value = 1 + random.nextInt(1_000_000);
        transaction.put("value", Quantity.format(value));
        // With no recipient, the data runs as a new contract's constructor.
        int kind = random.nextInt(6);
        switch (kind) {
            case 0 -> transaction.put("to", target.toString());
            case 1 -> transaction.put("data", "0x" + Evm.pay(target));
            case 2 -> transaction.put("data", "0x" + Evm.selfDestruct(target));
            case 3 -> transaction.put("data", "0x" + Evm.log(target) + Evm.logTransfer(target, value));
            case 4 -> transaction.put("data", "0x" + Evm.CREATE_CHILD);
            default -> transaction.put("data", "0x" + Evm.pay(target) + Evm.logTransfer(target, 1) + Evm.REVERT);
        }
        addresses.add(target.toString());
        send(transaction);
        if (kind != 0 && kind != 4) {
            payouts.put(transactions.getLast(), new Payout(target, kind == 3, value));
        }
    }
}
