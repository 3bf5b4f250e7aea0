package tipfleet.serving.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.rpc.RpcFixture.ALICE;
import static tipfleet.serving.rpc.RpcFixture.BOB;
import static tipfleet.serving.rpc.RpcFixture.blockHash;
import static tipfleet.serving.rpc.RpcFixture.json;
import static tipfleet.serving.rpc.RpcFixture.payment;
import static tipfleet.serving.rpc.RpcFixture.transactionHash;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.serving.api.RpcHandler;
import tools.jackson.databind.JsonNode;

class MethodsTest {
    /** Heights 100 (0x64) to 109 (0x6d); 107 (0x6b) is safe, and 105 (0x69) is finalized. */
    private final RpcFixture rpc = new RpcFixture()
            .add("", List.of(payment(1, ""), payment(2, "")))
            .addEmpty(9)
            .mark(new Finality(107L, 105L));

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            null                                      | 0x6d
            'latest'                                  | 0x6d
            '0x6C'                                    | 0x6c
            'finalized'                               | 0x69
            'safe'                                    | 0x6b
            'earliest'                                | 0x64
            '0x65'                                    | 0x65
            {'blockNumber':'0x69'}                    | 0x69
            'HASH'                                    | 0x6a
            {'blockHash':'HASH','requireCanonical':true} | 0x6a
            """)
    void stateIsReadAtAnyBlockOfTheChain(String block, String balance) {
        String params =
                "'" + ALICE + "'," + block.replace("HASH", blockHash(0x6a).toString());

        assertThat(rpc.result("eth_getBalance", params).stringValue()).isEqualTo(balance);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'pending'                                 | -32002
            '0x6e'                                    | -32001
            {'blockHash':'HASH'}                      | -32001
            '0x63'                                    | 4444
            {'blockHash':'HASH','blockNumber':'0x6d'} | -32602
            '0x06d'                                   | -32602
            '0xffffffffffffffff'                      | -32602
            109                                       | -32602
            """)
    void stateThatIsNotKnownIsAnErrorAndNeverZero(String block, int code) {
        String params = "'" + ALICE + "'," + block.replace("HASH", blockHash(7).toString());

        assertThat(rpc.errorCode("eth_getBalance", params)).isEqualTo(code);
        assertThat(rpc.errorCode("eth_getTransactionCount", params)).isEqualTo(code);
    }

    @Test
    void aGatewaysLookUpOfABlockReadsNoTransactionAndAClientsEqualCallStaysWhole() {
        String call = RpcFixture.request("eth_getBlockByNumber", "'0x64', false");
        JsonNode whole = rpc.reply(call);
        int readsOfOne = rpc.reads.getAndSet(0);

        byte[] batch = RpcFixture.bytes("[" + call + "," + call + "]").array();
        JsonNode replies = RpcFixture.JSON.readTree(
                rpc.post(batch, RpcHandler.NAMES_ONLY + 2).body());

        assertThat(replies.get(0)).isEqualTo(whole);
        assertThat(replies.at("/1/result"))
                .isEqualTo(whole.get("result").asObject().retain("number", "hash"));
        assertThat(rpc.reads.get()).isPositive().isEqualTo(readsOfOne);
    }

    @Test
    void stateBeforeTheStartingStateIsWholeIsAnError() {
        rpc.mark(new Finality(null, null, 0x66));

        assertThat(rpc.errorCode("eth_getBalance", "'" + BOB + "','0x65'")).isEqualTo(-32002);
        assertThat(rpc.result("eth_getBalance", "'" + BOB + "','0x66'").stringValue())
                .isEqualTo("0x0");
    }

    @Test
    void noncesAndUnknownAccounts() {
        assertThat(rpc.result("eth_getTransactionCount", "'" + ALICE + "'").stringValue())
                .isEqualTo("0x9");
        assertThat(rpc.result("eth_getBalance", "'" + BOB + "','latest'").stringValue())
                .isEqualTo("0x0");
    }

    @Test
    void whatIsNotOnTheTipsChainIsNull() {
        String unknown = "'" + blockHash(7) + "'";

        assertThat(List.of(
                        rpc.result("eth_getBlockByNumber", "'0x6e',false"),
                        rpc.result("eth_getBlockByHash", unknown + ",true"),
                        rpc.result("eth_getBlockReceipts", unknown),
                        rpc.result("eth_getTransactionByHash", unknown),
                        rpc.result("eth_getTransactionReceipt", unknown)))
                .allMatch(JsonNode::isNull);
    }

    @Test
    void aPlainBlockHasEveryFieldThatTheSpecificationRequires() {
        JsonNode block = rpc.result("eth_getBlockByNumber", "'earliest',false");

        assertThat(block.propertyNames())
                .contains(("hash parentHash sha3Uncles miner stateRoot transactionsRoot receiptsRoot logsBloom number"
                                + " gasLimit gasUsed timestamp extraData mixHash nonce size transactions uncles")
                        .split(" ", -1));
        assertThat(block.get("number").stringValue()).isEqualTo("0x64");
        assertThat(block.get("transactions"))
                .isEqualTo(json("['%s','%s']".formatted(transactionHash(1), transactionHash(2))));
    }

    @Test
    void aPlainReceiptMultipliesOutToThePublishedFee() {
        JsonNode receipt = rpc.result("eth_getTransactionReceipt", "'" + transactionHash(2) + "'");

        assertThat(receipt)
                .isEqualTo(json("""
            {'blockHash':'%s','blockNumber':'0x64','transactionIndex':'0x1','transactionHash':'%s',
             'from':'%s','to':'%s','status':'0x1','type':'0x0','gasUsed':'0x1','effectiveGasPrice':'0x15',
             'cumulativeGasUsed':'0x2','contractAddress':null,'logsBloom':%s,'logs':[]}
            """.formatted(blockHash(100), transactionHash(2), ALICE, BOB, RpcObjects.EMPTY_BLOOM)));
        assertThat(rpc.result("eth_getBlockReceipts", "'0x64'").get(1)).isEqualTo(receipt);
    }

    @Test
    void publishedExtrasAreShownButCannotContradictTheLedger() {
        rpc.add(
                "{'header':{'gasUsed':'0x5208','number':'0x1'}}",
                List.of(payment(3, "{'transaction':{'gas':'0x5208','value':'0x1'},'receipt':{'status':'0x0'}}")));

        JsonNode block = rpc.result("eth_getBlockByHash", "'" + blockHash(110) + "',true");

        assertThat(block.get("gasUsed").stringValue()).isEqualTo("0x5208");
        assertThat(block.get("number").stringValue()).isEqualTo("0x6e");
        assertThat(block.at("/transactions/0/gas").stringValue()).isEqualTo("0x5208");
        assertThat(block.at("/transactions/0/value").stringValue()).isEqualTo("0x5dc");
        assertThat(block.at("/transactions/0"))
                .isEqualTo(rpc.result("eth_getTransactionByHash", "'" + transactionHash(3) + "'"));
        assertThat(rpc.result("eth_getBlockReceipts", "'latest'")
                        .at("/0/status")
                        .stringValue())
                .isEqualTo("0x1");
    }

    @Test
    void theChainIdIsTheTips() {
        assertThat(rpc.result("eth_chainId", "").stringValue()).isEqualTo("0x539");

        rpc.add("{'chainId':'0x7a69'}", List.of());
        assertThat(rpc.result("eth_chainId", "").stringValue()).isEqualTo("0x7a69");
        assertThat(rpc.result("net_version", "").stringValue()).isEqualTo("31337");

        rpc.add("{'chainId':1}", List.of());
        assertThat(rpc.errorCode("eth_chainId", "")).isEqualTo(-32002);
    }

    @Test
    void aMarkThatTheLedgerHasNotGivenIsAnError() {
        RpcFixture unmarked = new RpcFixture().addEmpty(100);

        assertThat(unmarked.errorCode("eth_getBlockByNumber", "'safe',false")).isEqualTo(-39001);
        assertThat(unmarked.errorCode("eth_getBlockByNumber", "'finalized',false"))
                .isEqualTo(-39001);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            eth_syncing                             | ""           | false
            net_listening                           | ""           | true
            eth_getBlockTransactionCountByNumber    | 'earliest'   | '0x2'
            eth_getBlockTransactionCountByNumber    | '0x6e'       | null
            eth_getBlockTransactionCountByHash      | 'HASH'       | '0x2'
            eth_getTransactionByBlockNumberAndIndex | '0x64','0x2' | null
            eth_getTransactionByBlockHashAndIndex   | 'HASH','0x100000000' | null
            """)
    void theSmallMethodsAnswer(String method, String params, String result) {
        assertThat(rpc.result(method, params.replace("HASH", blockHash(100).toString())))
                .isEqualTo(json(result));
    }

    @Test
    void theClientNamesItself() {
        assertThat(rpc.result("web3_clientVersion", "").stringValue()).startsWith("tipfleet/");
    }

    @Test
    void aTransactionIsTheSameByItsPlace() {
        JsonNode byHash = rpc.result("eth_getTransactionByHash", "'" + transactionHash(2) + "'");

        assertThat(rpc.result("eth_getTransactionByBlockNumberAndIndex", "'0x64','0x1'"))
                .isEqualTo(byHash);
        assertThat(rpc.result("eth_getTransactionByBlockHashAndIndex", "'" + blockHash(100) + "','0x1'"))
                .isEqualTo(byHash);
    }

    @Test
    void aHugeBlockIsListedByHashOnly() {
        rpc.add("", LongStream.range(10, 60_010).mapToObj(i -> payment(i, "")).toList());

        assertThat(rpc.result("eth_getBlockByNumber", "'latest',false").get("transactions"))
                .hasSize(60_000);
        assertThat(rpc.errorCode("eth_getBlockByNumber", "'latest',true")).isEqualTo(-32003);
        assertThat(rpc.errorCode("eth_getBlockReceipts", "'latest'")).isEqualTo(-32003);
    }

    @Test
    void onlyASuccessThatWasPublishedWithARootAloneHasNoStatus() {
        String root = "{'receipt':{'root':'0x01'}}";
        Transaction failed = new Transaction(
                RpcFixture.transactionHash(3),
                RpcFixture.ALICE,
                null,
                Amount.ZERO,
                Amount.ZERO,
                0,
                false,
                Bytes.EMPTY,
                RpcFixture.bytes(root));
        RpcFixture ledger = new RpcFixture()
                .add(
                        "{}",
                        List.of(
                                RpcFixture.payment(1, root),
                                RpcFixture.payment(2, "{'receipt':{'root':'0x01','status':'0x0'}}"),
                                failed));

        assertThat(ledger.result("eth_getBlockReceipts", "'latest'"))
                .map(receipt -> receipt.path("status").stringValue("none"))
                .containsExactly("none", "0x1", "0x0");
    }
}
