package tipfleet.ingest.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tipfleet.ingest.follow.ScriptedServer.JSON;
import static tipfleet.ingest.follow.ScriptedServer.json;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.SetupException;

/** What anvil cannot show: withdrawals, uncles, blobs, old receipts and replies that contradict each other. */
class EthereumNodeTest {
    private static final Hash BLOCK = hash(1);

    /** Results by method or tracer. {@code #n} stands for a hash and {@code @n} for an address. */
    private final Map<String, String> results = new HashMap<>();

    @AutoClose
    private final ScriptedServer server = new ScriptedServer((method, params) -> switch (method) {
        // An account's balance is its number, but only at the block's hash.
        case "eth_getBalance", "eth_getTransactionCount" ->
            params.at("/1/blockHash").stringValue("").equals(BLOCK.toString())
                    ? JSON.valueToTree("0x" + params.get(0).stringValue().charAt(41))
                    : JSON.nullNode();
        default -> json(expand(results.get(params.at("/1/tracer").stringValue(method))));
    });

    @AutoClose
    private final NodeClient client = new NodeClient(server.url(), 100);

    private final EthereumNode node = new EthereumNode(client);

    EthereumNodeTest() throws Exception {}

    @BeforeEach
    void describeOneBlock() {
        String block = """
            {'number':'0x9','hash':'#1','parentHash':'#0','timestamp':'0x10','miner':'@4','uncles':['#5'],
             'withdrawals':[{'address':'@6','amount':'0x1'}],
             'transactions':[{'hash':'#7','from':'@1','to':'@2','value':'0x64','nonce':'0x0','input':'0xab'}]}
            """;
        results.put("eth_getBlockByHash", block);
        results.put("eth_getBlockByNumber", block);
        results.put("eth_getUncleByBlockHashAndIndex", "{'miner':'@5'}");
        results.put("eth_getBlockReceipts", """
            [{'blockHash':'#1','transactionHash':'#7','status':'0x1','logs':[],
              'gasUsed':'0xa','effectiveGasPrice':'0x3','blobGasUsed':'0x2','blobGasPrice':'0x5'}]
            """);
        results.put("prestateTracer", """
            [{'txHash':'#7','result':{'pre':{'@0':{'balance':'0x9'},'@1':{'balance':'0x1'},'@2':{'nonce':2}},
                                      'post':{'@1':{'nonce':1},'@2':{'balance':'0x2'},'@3':{'balance':'0x3','nonce':3}}}}]
            """);
    }

    @Test
    void everyoneWhoWasPaidIsReadAtTheBlocksHash() throws Exception {
        Block block = node.read(BLOCK, 5);

        assertThat(block.accounts())
                .map(Account::balance)
                .map(Amount::digits)
                .containsExactly("0", "1", "2", "3", "4", "5", "6");
    }

    @Test
    void aBalanceFromTheNextBlockIsNotBelieved() throws Exception {
        Block truth = node.read(BLOCK, 5);
        var honest = server.script;
        AtomicInteger lies = new AtomicInteger(6);
        server.script = (method, params) -> method.equals("eth_getBalance") && lies.getAndDecrement() > 0
                ? json("'0xbad'")
                : honest.apply(method, params);

        assertThat(node.read(BLOCK, 5)).isEqualTo(truth);
    }

    @Test
    void theNodesStateOutlastsATracerThatDisagrees() throws Exception {
        Block truth = node.read(BLOCK, 5);
        change("prestateTracer", "'0x3'", "'0xbad'");

        assertThat(node.read(BLOCK, 5)).isEqualTo(truth);
    }

    @Test
    void theFeeIncludesBlobGas() throws Exception {
        assertThat(node.read(BLOCK, 5).transactions().getFirst().fee()).isEqualTo(Amount.of(10 * 3 + 2 * 5));
    }

    @Test
    void aReceiptWithoutAStatusTakesItFromTheTrace() throws Exception {
        change("eth_getBlockReceipts", "'status':'0x1'", "'root':'#9'");
        results.put("callTracer", "[{'txHash':'#7','result':{'error':'out of gas'}}]");

        assertThat(node.read(BLOCK, 5).transactions().getFirst().succeeded()).isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            eth_getBlockByHash   | 'hash':'#1'      | 'hash':'#2'      | another block
            eth_getBlockByHash   | 'value':'0x64'   | 'value':100      | has no value
            eth_getBlockReceipts | 'blockHash':'#1' | 'blockHash':'#2' | receipts of another block
            eth_getBlockReceipts | #7               | #8               | receipts do not match
            prestateTracer       | #7               | #8               | traces do not match
            prestateTracer       | 'result'         | 'error'          | could not trace
            prestateTracer       | 'post'           | 'other'          | no differences
            eth_getBlockByNumber | 'hash':'#1'      | 'hash':'#2'      | abandoned
            """)
    void repliesThatDoNotFitTogetherGiveNoBlock(String reply, String part, String replacement, String message) {
        change(reply, part, replacement);

        assertThatThrownBy(() -> node.read(BLOCK, 5))
                .isInstanceOf(NodeException.class)
                .hasMessageContaining(message);
    }

    @Test
    void theDaoForkIsNotPassedWithWrongBalances() {
        change("eth_getBlockByHash", "'0x9'", "'0x1d4c00'");

        assertThatThrownBy(() -> node.read(BLOCK, 1))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("state dump");
    }

    private void change(String reply, String part, String replacement) {
        results.put(reply, results.get(reply).replace(part, replacement));
    }

    private static Hash hash(int number) {
        return new Hash(0, 0, 0, number);
    }

    private static String expand(String json) {
        String expanded = json;
        for (int i = 0; i < 10; i++) {
            expanded = expanded.replace("#" + i, hash(i).toString()).replace("@" + i, new Address(0, 0, i).toString());
        }
        return expanded;
    }
}
