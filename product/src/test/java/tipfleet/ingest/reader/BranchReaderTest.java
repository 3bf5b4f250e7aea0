package tipfleet.ingest.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tipfleet.ingest.nodeclient.ScriptedServer.JSON;
import static tipfleet.ingest.nodeclient.ScriptedServer.json;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.ingest.blockcheck.ChainRules;
import tipfleet.ingest.blockcheck.DaoFork;
import tipfleet.ingest.blockcheck.TransactionType;
import tipfleet.ingest.nodeclient.NodeClient;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.ingest.nodeclient.ReplyFields;
import tipfleet.ingest.nodeclient.ScriptedServer;
import tipfleet.ingest.reader.CatchUp.Stride;
import tipfleet.ingest.trie.Rlp;
import tipfleet.ingest.trie.TrieRoot;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Hex;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.runtime.jsonrpc.RpcEndpoint.RpcCall;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.ethereum.Keccak;
import tipfleet.storage.ethereum.Quantity;
import tipfleet.testing.KnownIssue;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** What anvil cannot show: withdrawals, uncles, rewards, blobs and old receipts. {@code LyingNodeIT} has the rest. */
class BranchReaderTest {
    private static final long ETHER = 1_000_000_000_000_000_000L;
    private static final long FEE = 10 * 3 + 131_072 * 5;
    private static final byte[] WITHDRAWAL =
            Rlp.list(Rlp.number(0), Rlp.number(0), Rlp.bytes(address(6).toBytes()), Rlp.number(7));
    private static final String NO_LOGS = Hex.format(new byte[256]);

    private static final ObjectNode AMSTERDAM = object("{'blockAccessListHash':'#7','slotNumber':'0x2a'}");

    /** Here and below, {@code #n} stands for a hash and {@code @n} for an address. */
    private final ObjectNode transaction = object("""
        {'type':'0x3','chainId':'0x5','nonce':'0x0','maxPriorityFeePerGas':'0x1','maxFeePerGas':'0x9','gas':'0xa',
         'from':'@1','to':'@2','value':'0x64','input':'0xab','accessList':[],'maxFeePerBlobGas':'0x9',
         'blobVersionedHashes':['#8'],'v':'0x1','r':'0x01','s':'0x2'}
        """);

    private final ObjectNode receipt =
            object("{'status':'0x1','cumulativeGasUsed':'0xa','logs':[],'blobGasPrice':'0x5'}");
    private final ObjectNode uncle = header("'number':'0x7','miner':'@5'");
    private final ObjectNode block = header("""
        'number':'0x9','miner':'@4','baseFeePerGas':'0x2',
        'withdrawals':[{'index':'0x0','validatorIndex':'0x0','address':'@6','amount':'0x7'}]
        """);
    private final ObjectNode topCall =
            object("{'from':'@1','calls':[{'type':'CALL','from':'@2','to':'@3','value':'0x4'}]}");
    private final ObjectNode diff = object("{'pre':{'@1':{}},'post':{'@1':{'nonce':1}}}");

    /** Beforehand, only the sender has anything: one ether. */
    private final Map<Integer, Long> balances = new HashMap<>(Map.of(
            1,
            ETHER - 100 - FEE,
            2,
            96L,
            3,
            4L,
            4,
            10 + 3 * ETHER + 3 * ETHER / 32,
            5,
            3 * ETHER / 8 * 6,
            6,
            7_000_000_000L));

    /** Before and after the block. */
    private final Map<Address, List<Long>> mainnetBalances = new HashMap<>();

    @AutoClose
    private final ScriptedServer server = new ScriptedServer(this::answer);

    @AutoClose
    private final NodeClient client = new NodeClient(server.url(), 100);

    BranchReaderTest() throws Exception {}

    @Test
    void everyoneWhoWasPaidIsPublishedThoughThePrestateTracerNamesOnlyTheSender() throws Exception {
        assertThat(read(seal()).accounts())
                .containsExactlyInAnyOrderElementsOf(balances.entrySet().stream()
                        .map(entry -> new Account(
                                address(entry.getKey()), Amount.of(entry.getValue()), entry.getKey() == 1 ? 1 : 0))
                        .toList());
    }

    @ParameterizedTest
    @CsvSource({"1", "2", "3", "4", "5", "6"})
    void aBalanceThatIsOneWeiOutGivesNoBlock(int account) {
        balances.merge(account, 1L, Long::sum);

        assertThatThrownBy(() -> read(seal()))
                .hasMessageContainingAll("does not explain", address(account).toString());
    }

    @Test
    void aNonceFromTheNextBlockIsNotBelieved() throws Exception {
        Block truth = read(seal());
        AtomicInteger lies = new AtomicInteger(2);
        server.script = (method, params) -> method.equals("eth_getTransactionCount")
                        && answer(method, params).equals(json("'0x1'"))
                        && lies.getAndDecrement() > 0
                ? json("'0x2'")
                : answer(method, params);

        assertThat(read(truth.hash())).isEqualTo(truth);
    }

    @Test
    void theNodesStateOutlastsATracerThatDisagrees() throws Exception {
        Block truth = read(seal());
        diff.findParent("nonce").put("nonce", 9);

        assertThat(read(truth.hash())).isEqualTo(truth);
    }

    @Test
    void theSizeIsThatOfTheEncodedBlock() throws Exception {
        Hash hash = seal();
        byte[] encoded =
                Rlp.list(seal(block), Rlp.list(Rlp.bytes(envelope())), Rlp.list(seal(uncle)), Rlp.list(WITHDRAWAL));

        assertThat(ReplyFields.number(
                        JsonMapper.shared()
                                .readTree(read(hash).ethereum().array())
                                .get("header"),
                        "size"))
                .isEqualTo(encoded.length);
    }

    @ParameterizedTest
    @CsvSource({"9, 9, 7", "8, 8, 7", "3, 3, 3"})
    void noMarkIsAboveItsBlock(long height, long safe, long finalized) throws Exception {
        seal();
        server.script = (method, params) -> params.get(0).stringValue().equals("safe") ? block : uncle;

        assertThat(new EthereumNode(client).marksAsOf(height)).isEqualTo(new Finality(safe, finalized));
    }

    @Test
    void aNodeWithNoMarksGivesNone() throws Exception {
        server.script = (method, params) -> {
            throw new ScriptedServer.RpcError(-39001, "unknown block");
        };

        assertThat(new EthereumNode(client).marksAsOf(9)).isEqualTo(Finality.NONE);
    }

    @ParameterizedTest
    @CsvSource({"-32005, rate limit", "-32603, internal error"})
    void aMarkIsAskedForAgainAfterAFailure(int code, String message) throws Exception {
        seal();
        AtomicInteger calls = new AtomicInteger();
        server.script = (method, params) -> {
            boolean safe = params.get(0).stringValue().equals("safe");
            if (safe && calls.getAndIncrement() == 0) {
                throw new ScriptedServer.RpcError(code, message);
            }
            return safe ? block : uncle;
        };

        assertThat(new EthereumNode(client).marksAsOf(9)).isEqualTo(new Finality(9L, 7L));
    }

    @Test
    void aMarkThatIsTooHighInOneAnswerIsNotPassedOn() throws Exception {
        seal();
        Set<JsonNode> asked = ConcurrentHashMap.newKeySet();
        server.script = (method, params) -> asked.add(params.get(0)) ? block : uncle;

        assertThat(new EthereumNode(client).marksAsOf(9)).isEqualTo(new Finality(7L, 7L));
    }

    @Test
    void aFinalizedBlockAboveTheSafeOneIsNotPassedOn() throws Exception {
        seal();
        server.script = (method, params) -> params.get(0).stringValue().equals("safe") ? uncle : block;

        assertThat(new EthereumNode(client).marksAsOf(9)).isEqualTo(new Finality(7L, 7L));
    }

    @Test
    void aHeaderWithATrueHashAndAFalseBloomFilterGivesNoBlock() {
        block.put("logsBloom", NO_LOGS.replaceFirst(".$", "1"));

        assertThatThrownBy(() -> read(seal())).hasMessageContaining("do not give its logsBloom");
    }

    @ParameterizedTest
    @CsvSource({"0xab, true", "0xac, false"})
    void aRootOverTheBlobsTooCountsOnlyIfItCoversTheSameTransaction(String input, boolean same) throws Exception {
        transaction.put("input", input);
        byte[] fields = Arrays.copyOfRange(envelope(), 1, envelope().length);
        byte[] sent = TransactionType.BLOB.envelope(Rlp.list(fields, Rlp.list(Rlp.bytes(new byte[300]))));
        transaction.put("input", "0xab");
        seal();
        block.put("transactionsRoot", TrieRoot.ofList(List.of(sent)).toString());
        Hash hash = Hash.of(Keccak.hash(seal(block)));
        server.script = (method, params) -> method.equals("eth_getRawTransactionByHash")
                ? JSON.valueToTree(Hex.format(sent))
                : answer(method, params);

        if (same) {
            assertThat(read(hash).transactions()).hasSize(1);
        } else {
            assertThatThrownBy(() -> read(hash)).hasMessageContaining("transactionsRoot");
        }
    }

    @Test
    void aTransactionThatTheCallTracerGivesUpOnIsTracedByTheScript() throws Exception {
        Block truth = read(seal());
        server.script = (method, params) -> {
            boolean usual = params.at("/1/tracer").stringValue("").equals("callTracer");
            if (method.equals("debug_traceTransaction")) {
                if (usual) {
                    throw new ScriptedServer.RpcError(-32000, "execution timeout");
                }
                return topCall;
            }
            return usual
                    ? json("[{'txHash':%s,'error':'execution timeout'}]".formatted(transaction.path("hash")))
                    : answer(method, params);
        };

        assertThat(read(truth.hash())).isEqualTo(truth);
    }

    @Test
    void aBlockIsReadThoughGethCannotTraceItInItsDefaultTime() throws Exception {
        Block truth = read(seal());
        server.script = (method, params) -> {
            if (method.startsWith("debug_") && !params.path(1).has("timeout")) {
                throw new ScriptedServer.RpcError(-32000, "execution timeout");
            }
            return answer(method, params);
        };

        assertThat(read(truth.hash())).isEqualTo(truth);
    }

    @Test
    void aHeaderOfAmsterdamKeepsItsNewFields() throws Exception {
        block.setAll(AMSTERDAM);

        JsonNode header = JSON.readTree(read(seal()).ethereum().array()).get("header");

        assertThat(header.properties()).containsAll(AMSTERDAM.properties());
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 4"})
    void aNewContractThatLeavesItsEtherToItselfBurnsItUntilAmsterdam(boolean amsterdam, long left) throws Exception {
        if (amsterdam) {
            block.setAll(AMSTERDAM);
        }
        topCall.setAll(object("""
            {'calls':[{'type':'CREATE','from':'@2','to':'@3','value':'0x4',
                       'calls':[{'type':'SELFDESTRUCT','from':'@3','to':'@3','value':'0x4'}]}]}
            """));
        balances.put(3, left);

        assertThat(read(seal()).accounts().contains(new Account(address(3), Amount.of(4), 0)))
                .isEqualTo(amsterdam);
    }

    @Test
    void aReceiptsBlobGasFollowsFromItsTransactionWhateverTheNodeSays() throws Exception {
        receipt.put("blobGasUsed", "0x1");

        Transaction published = read(seal()).transactions().getFirst();

        assertThat(JSON.readTree(published.ethereum().array()).findValue("blobGasUsed"))
                .isEqualTo(json("'0x20000'"));
        assertThat(JSON.readTree(published.ethereum().array()).findValue("blobGasPrice"))
                .isEqualTo(json("'0x5'"));
    }

    @Test
    void theFeeIncludesBlobGas() throws Exception {
        assertThat(read(seal()).transactions().getFirst().fee()).isEqualTo(Amount.of(FEE));
    }

    @Test
    void aReceiptWithoutAStatusTakesItFromTheTrace() throws Exception {
        receipt.put("root", expand("#9")).remove("status");
        topCall.put("error", "out of gas");
        balances.putAll(Map.of(1, ETHER - FEE, 2, 0L, 3, 0L));

        assertThat(read(seal()).transactions().getFirst().succeeded()).isFalse();
    }

    @Test
    void anOldReceiptOfMainnetIsHashedWithItsRootThoughTheNodeAddsAStatus() throws Exception {
        receipt.put("root", expand("#9")).remove("status");
        Hash hash = seal();
        receipt.put("status", "0x1");

        assertThat(new BranchReader(client, 1, ChainRules.ETHEREUM, StateCheck.NONE)
                        .read(hash)
                        .transactions())
                .hasSize(1);
    }

    @Test
    void anOldReceiptOfMainnetWithoutItsRootGivesNoBlock() {
        assertThatThrownBy(() -> new BranchReader(client, 1, ChainRules.ETHEREUM, StateCheck.NONE).read(seal()))
                .hasMessageContaining("the node leaves out their root");
    }

    @ParameterizedTest
    @CsvSource({"560048, false", "1337, false", "100, false", "100, true"})
    void aChangeThatNoTraceShowsIsNotPassedOverForLackOfProofs(long chainId, boolean trustTraces) throws Exception {
        balances.put(7, ETHER);
        ObjectNode parent = header("'number':'0x8','miner':'@4'");
        seal(parent);
        block.set("parentHash", parent.get("hash"));
        Hash hash = seal();
        server.script = (method, params) -> {
            if (method.equals("eth_getBlockByHash") && params.get(0).equals(parent.get("hash"))) {
                return parent;
            }
            if (method.equals("eth_getProof")) {
                throw new ScriptedServer.RpcError(-32602, "distance to target block exceeds maximum proof window");
            }
            return answer(method, params);
        };
        StateCheck check = StateCheck.of(chainId, false, trustTraces);
        List<NodeException> failedChecks = new ArrayList<>();

        assertThat(new BranchReader(client, chainId, ChainRules.ETHEREUM, check).readOnce(List.of(hash), failedChecks))
                .isEmpty();
        assertThat(failedChecks.getFirst()).hasMessageContainingAll("must give eth_getProof", "proof window");
    }

    @Test
    void withTrustedTracesAChangeOutsideTheChainsRulesIsPublished() throws Exception {
        balances.put(7, ETHER);
        BranchReader reader =
                new BranchReader(client, 560_048, ChainRules.ETHEREUM, StateCheck.of(560_048, false, true));

        List<Account> published = reader.read(seal()).accounts();

        assertThat(published).contains(new Account(address(2), Amount.of(96), 0));
        KnownIssue.shows(() -> assertThat(published).contains(new Account(address(7), Amount.of(ETHER), 0)));
    }

    @Test
    void aNodeWithoutProofsIsRefusedAtTheStartUnlessTheOperatorTrustsItsTraces() throws Exception {
        server.script = (method, params) -> {
            throw new ScriptedServer.RpcError(method.equals("eth_getProof") ? -32601 : -32000, "no");
        };

        assertThatThrownBy(
                        new BranchReader(client, 1, ChainRules.ETHEREUM, StateCheck.of(1, false, false))
                                ::requireMethods)
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("does not offer eth_getProof");
        new BranchReader(client, 1, ChainRules.ETHEREUM, StateCheck.of(1, false, true)).requireMethods();
    }

    @Test
    void aNonceOfSixtyFourBitsIsPassed() throws Exception {
        Hash hash = seal();
        server.script = (method, params) -> method.equals("eth_getTransactionCount")
                        && params.get(0).stringValue().equals(address(3).toString())
                ? json("'0xfffffffffffffffe'")
                : answer(method, params);

        assertThat(read(hash).accounts())
                .filteredOn(account -> account.address().equals(address(3)))
                .map(account -> Long.toUnsignedString(account.nonce()))
                .containsExactly("18446744073709551614");
    }

    @Test
    void callsMayNestAsDeeplyAsTheChainAllows() throws Exception {
        Block truth = read(seal());
        for (int depth = 1; depth < 1_024; depth++) {
            ObjectNode outer = object("{'type':'DELEGATECALL','value':'0x64'}").set("calls", topCall.path("calls"));
            topCall.putArray("calls").add(outer);
        }

        assertThat(read(truth.hash())).isEqualTo(truth);
        assertThat(client.callWithout(Set.of("input"), RpcCall.of("trace", "0", Map.of("tracer", "callTracer"))))
                .isEqualTo(trace(topCall));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            eth_getBlockByHash              | 'hash':'0x      | 'hash':'#2','was':'0x | another block
            eth_getBlockByHash              | 'value':'0x64'  | 'value':100           | has no value
            eth_getBlockByHash              | 'amount':'0x7'  | 'amount':'0x8'        | withdrawalsRoot
            eth_getBlockByHash              | 'uncles':[      | 'other':[             | sha3Uncles
            eth_getBlockByHash              | 'type':'0x3'    | 'type':'0x6a'         | the ethereum rules do not have
            eth_getBlockByHash              | 'withdrawalsRoot' | 'laterForksRoot' | rules, that this release does not know
            eth_getUncleByBlockHashAndIndex | @5              | @6                    | does not give that hash
            eth_getBlockReceipts            | 'transactionHash':'0x | 'transactionHash':'#8','was':'0x | receipts do not match
            eth_getBlockReceipts            | 'blobGasPrice':'0x5' | 'blobGasPrice':'0x4' | does not explain
            debug_traceBlockByHash          | 'txHash':'0x    | 'txHash':'#8','was':'0x | traces do not match
            debug_traceBlockByHash          | 'result'        | 'error'               | could not trace
            debug_traceBlockByHash          | 'post'          | 'other'               | no differences
            eth_getBlockByNumber            | 'transactions':[ | 'transactions':[7,   | abandoned
            """)
    void repliesThatDoNotFitTogetherGiveNoBlock(String reply, String part, String replacement, String message) {
        Hash hash = seal();
        server.script = (method, params) -> method.equals(reply)
                ? json(answer(method, params).toString().replace('"', '\'').replace(expand(part), expand(replacement)))
                : answer(method, params);

        assertThatThrownBy(() -> read(hash)).isInstanceOf(NodeException.class).hasMessageContaining(message);
    }

    @Test
    void theDaoForkMovesTheBalancesOfTheDaoAndItsChildren() throws Exception {
        block.put("number", "0x1d4c00").put("extraData", "0x64616f2d686172642d666f726b");
        uncle.put("number", "0x1d4bfe");
        List<Address> ofEip779 = Stream.of(
                        "0xbb9bc244d798123fde783fcc1c72d3bb8c189413",
                        "0x807640a13483f8ac783c557fcdf27be11ea4ac7a",
                        "0xd4fe7bc31cedb7bfb8a345f31e668033056b2728",
                        "0xda2fef9e4a3230988ff17df2165440f37e8b1708")
                .map(Address::parse)
                .toList();
        ofEip779.forEach(address -> mainnetBalances.put(address, List.of(5L, 0L)));
        mainnetBalances.put(DaoFork.REFUND, List.of(1L, 21L));

        assertThat(read(seal()).accounts())
                .containsAll(ofEip779.stream().map(Account::unknown).toList())
                .contains(new Account(DaoFork.REFUND, Amount.of(21), 0))
                .hasSize(balances.size() + mainnetBalances.size());

        mainnetBalances.put(DaoFork.REFUND, List.of(1L, 22L));
        assertThatThrownBy(() -> read(seal())).hasMessageContaining("does not explain");
    }

    private Block read(Hash hash) throws InterruptedException {
        List<Block> read = new BranchReader(client, 560_048, ChainRules.ETHEREUM, StateCheck.NONE).read(List.of(hash));
        return Stride.confirmed(read, new EthereumNode(client)).blocks().getFirst();
    }

    private JsonNode answer(String method, JsonNode params) {
        boolean after = params.at("/1/blockHash").equals(block.path("hash"));
        if (params.get(0).stringValue().matches("0x(?!0{8}).{40}")) {
            List<Long> both =
                    mainnetBalances.getOrDefault(Address.parse(params.get(0).stringValue()), List.of(0L, 0L));
            return JSON.valueToTree(Quantity.format(method.equals("eth_getBalance") ? both.get(after ? 1 : 0) : 0));
        }
        int account =
                params.get(0).stringValue().charAt(params.get(0).stringValue().length() - 1) - '0';
        return switch (params.at("/1/tracer").stringValue(method)) {
            case "eth_getBalance" ->
                JSON.valueToTree(Quantity.format(after ? balances.get(account) : account == 1 ? ETHER : 0));
            case "eth_getTransactionCount" -> JSON.valueToTree(after && account == 1 ? "0x1" : "0x0");
            case "eth_getUncleByBlockHashAndIndex" -> uncle;
            case "eth_getBlockReceipts" -> JSON.createArrayNode().add(receipt);
            case "callTracer" -> trace(topCall);
            case "prestateTracer" -> trace(diff);
            default -> block;
        };
    }

    private JsonNode trace(JsonNode result) {
        return JSON.createArrayNode()
                .add(JSON.createObjectNode()
                        .set("txHash", transaction.path("hash"))
                        .set("result", result));
    }

    /** Gives the block the roots and hashes that a miner would. */
    private Hash seal() {
        byte[] envelope = envelope();
        transaction.put("hash", Hex.format(Keccak.hash(envelope)));
        receipt.set("transactionHash", transaction.path("hash"));
        byte[] outcome = receipt.has("status") ? Rlp.number(1) : Rlp.bytes(ReplyFields.bytes(receipt, "root"));
        byte[] receiptEnvelope =
                TransactionType.BLOB.envelope(Rlp.list(outcome, Rlp.number(10), Rlp.bytes(new byte[256]), Rlp.list()));

        block.put("sha3Uncles", Hex.format(Keccak.hash(Rlp.list(seal(uncle)))))
                .put("transactionsRoot", TrieRoot.ofList(List.of(envelope)).toString())
                .put("receiptsRoot", TrieRoot.ofList(List.of(receiptEnvelope)).toString())
                .put("withdrawalsRoot", TrieRoot.ofList(List.of(WITHDRAWAL)).toString());
        block.putArray("uncles").add(uncle.path("hash"));
        block.putArray("transactions").add(transaction);
        return Hash.of(Keccak.hash(seal(block)));
    }

    private byte[] envelope() {
        JsonNode signed = transaction.deepCopy().put("yParity", "0x1");
        return TransactionType.BLOB.envelope(
                TransactionType.BLOB.encoding().read(signed, "").rlp());
    }

    private static byte[] seal(ObjectNode header) {
        String numbers = "difficulty number gasLimit gasUsed timestamp baseFeePerGas slotNumber";
        String order = "parentHash sha3Uncles miner stateRoot transactionsRoot receiptsRoot logsBloom difficulty number"
                + " gasLimit gasUsed timestamp extraData mixHash nonce baseFeePerGas withdrawalsRoot"
                + " blockAccessListHash slotNumber";
        byte[] rlp = Rlp.list(List.of(order.split(" ")).stream()
                .filter(header::has)
                .map(name -> numbers.contains(name)
                        ? Rlp.number(
                                new BigInteger(header.get(name).stringValue().substring(2), 16))
                        : Rlp.bytes(ReplyFields.bytes(header, name)))
                .toList());
        header.put("hash", Hex.format(Keccak.hash(rlp)));
        return rlp;
    }

    private static ObjectNode header(String members) {
        return object("""
            {'parentHash':'#0','sha3Uncles':'#0','stateRoot':'#0','transactionsRoot':'#0','receiptsRoot':'#0',
             'logsBloom':'%s','difficulty':'0x2','gasLimit':'0xff','gasUsed':'0xa','timestamp':'0x10',
             'extraData':'0x','mixHash':'#0','nonce':'0x0000000000000001',%s}
            """.formatted(NO_LOGS, members));
    }

    private static ObjectNode object(String text) {
        return json(expand(text)).asObject();
    }

    private static Address address(int number) {
        return new Address(0, 0, number);
    }

    private static String expand(String json) {
        String expanded = json;
        for (int i = 0; i < 10; i++) {
            expanded = expanded.replace("#" + i, new Hash(0, 0, 0, i).toString())
                    .replace("@" + i, address(i).toString());
        }
        return expanded;
    }
}
