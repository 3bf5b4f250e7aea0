package tipfleet.serving.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.rpc.RpcFixture.ALICE;
import static tipfleet.serving.rpc.RpcFixture.BOB;
import static tipfleet.serving.rpc.RpcFixture.blockHash;
import static tipfleet.serving.rpc.RpcFixture.json;
import static tipfleet.serving.rpc.RpcFixture.payment;
import static tipfleet.serving.rpc.RpcFixture.request;
import static tipfleet.serving.rpc.RpcFixture.transactionHash;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.serving.query.ChainView;
import tipfleet.storage.run.Gap;
import tools.jackson.databind.JsonNode;

class LogsTest {
    /** Each log's data is its name. Heights 100 (0x64) to 102 (0x66). */
    private final RpcFixture rpc = new RpcFixture()
            .add("{}", List.of(withLogs(1, "{'address':'$A','topics':['$X','$Y'],'data':'0x01','logIndex':'0x0'}")))
            .addEmpty(1)
            .add(
                    "{}",
                    List.of(
                            withLogs(2, "{'address':'$B','topics':['$X'],'data':'0x02'}"),
                            withLogs(
                                    3,
                                    "{'address':'$A','topics':[],'data':'0x03'},"
                                            + "{'address':'$B','topics':['$Y','$Y'],'data':'0x04'}")));

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'address':null                     | 0x01 0x02 0x03 0x04
            'address':[],'topics':[]           | 0x01 0x02 0x03 0x04
            'address':'$A'                     | 0x01 0x03
            'address':['$A','$B'],'toBlock':'0x65' | 0x01
            'topics':['$X']                    | 0x01 0x02
            'topics':[['$X','$Y']]             | 0x01 0x02 0x04
            'topics':[null,'$Y']               | 0x01 0x04
            'topics':[[],[null,'$X']]          | 0x01 0x04
            'address':'$B','topics':['$Y','$X'] | ""
            """)
    void filtersMatchAsTheSpecificationSays(String filter, String names) {
        JsonNode logs = rpc.result("eth_getLogs", expand("{'fromBlock':'earliest'," + filter + "}"));

        assertThat(logs.valueStream().map(log -> log.get("data").stringValue()).collect(Collectors.joining(" ")))
                .isEqualTo(names);
    }

    @Test
    void aPollFromAboveAMarkUpToItFindsNothing() {
        rpc.mark(new Finality(101L, 100L));

        assertThat(rpc.result("eth_getLogs", "{'fromBlock':'0x65','toBlock':'finalized'}"))
                .hasToString("[]");
        assertThat(rpc.result("eth_getLogs", "{'fromBlock':'0x66','toBlock':'safe'}"))
                .hasToString("[]");
    }

    @Test
    void theRangeThatAnErrorNamesEndsBeforeTheIndexWouldBeGivenUpForAScan() {
        RpcFixture busy = new RpcFixture();
        for (int block = 0; block < 11; block++) {
            busy.add("{}", Collections.nCopies(1_000, withLogs(block, "{'address':'$A','topics':['$Y','$Y']}")));
        }
        String filter = expand("{'fromBlock':'earliest','address':'$A','topics':['$X','$Y']}");

        assertThat(busy.addEmpty(2_000)
                        .reply(RpcFixture.request("eth_getLogs", filter))
                        .at("/error/message")
                        .asString())
                .endsWith("[0x64, 0x65]");
    }

    @Test
    void aLogPublishedInUpperCaseIsFound() {
        rpc.add("{}", List.of(withLogs(4, "{'address':'" + ALICE.toString().toUpperCase(Locale.ROOT) + "'}")));

        assertThat(rpc.result("eth_getLogs", expand("{'address':'$A'}"))).hasSize(1);
    }

    @Test
    void theHighestBlocksThatALedgerMayHaveAreSearched() {
        RpcFixture high = new RpcFixture(Long.MAX_VALUE - 201).addEmpty(200).add("{}", List.of(withLogs(1, "{}")));

        assertThat(high.result("eth_getLogs", "{}")).hasSize(1);
        assertThat(high.result("eth_getLogs", "{'fromBlock':'earliest'}")).hasSize(1);
    }

    @Test
    void aLogThatWasPublishedWithoutAnIndexHasItsPlaceInTheBlock() {
        assertThat(rpc.result("eth_getLogs", "{}").findValuesAsString("logIndex"))
                .containsExactly("0x0", "0x1", "0x2");
        assertThat(rpc.result("eth_getLogs", expand("{'topics':['$Y']}")).findValuesAsString("logIndex"))
                .containsExactly("0x2");
        assertThat(rpc.result("eth_getBlockReceipts", "'latest'").findValuesAsString("logIndex"))
                .containsExactly("0x0", "0x1", "0x2");
        assertThat(rpc.result("eth_getTransactionReceipt", "'" + RpcFixture.transactionHash(3) + "'")
                        .findValuesAsString("logIndex"))
                .containsExactly("0x1", "0x2");

        rpc.add("{}", List.of(withLogs(4, "{'logIndex':'0x9'},{}"), withLogs(5, "{}")));
        assertThat(rpc.result("eth_getLogs", "{'fromBlock':'0x66'}").findValuesAsString("logIndex"))
                .containsExactly("0x0", "0x1", "0x2", "0x9", "0x1", "0x2");
    }

    @Test
    void aLogIsTheSameInItsReceipt() {
        JsonNode logs = rpc.result("eth_getLogs", "{'blockHash':'" + blockHash(100) + "'}");

        assertThat(logs).isEqualTo(json(expand("""
            [{'blockHash':'%s','blockNumber':'0x64','blockTimestamp':'0xc8','transactionHash':'%s',
              'transactionIndex':'0x0','logIndex':'0x0','removed':false,'address':'$A','topics':['$X','$Y'],'data':'0x01'}]
            """.formatted(blockHash(100), transactionHash(1)))));
        assertThat(rpc.result("eth_getTransactionReceipt", "'" + transactionHash(1) + "'")
                        .get("logs"))
                .isEqualTo(logs);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'fromBlock':'0x64','toBlock':'0x67'   | -32602
            'fromBlock':'0x67'                    | -32602
            'fromBlock':'0x66','toBlock':'0x25'   | -32602
            'fromBlock':'0x64','blockHash':'$X'   | -32602
            'topics':[null,null,null,null,null]   | -32602
            'address':['$X']                      | -32602
            'toBlock':'pending'                   | -32002
            'blockHash':'$X'                      | -32000
            'fromBlock':'0x63'                    | 4444
            """)
    void aSearchThatCannotBeWholeIsAnError(String filter, int code) {
        assertThat(rpc.errorCode("eth_getLogs", expand("{" + filter + "}"))).isEqualTo(code);
    }

    @Test
    void theRangeIsBoundedForACallAndForItsBatch() {
        rpc.addEmpty(LogSearch.MAX_RANGE - 3);
        String widest = request("eth_getLogs", "{'fromBlock':'0x64'}");

        assertThat(rpc.reply("[" + String.join(",", Collections.nCopies(6, widest)) + "]"))
                .map(reply -> reply.at("/error/code").intValue(0))
                .containsExactly(0, 0, 0, 0, 0, -32003);
        assertThat(rpc.addEmpty(1).errorCode("eth_getLogs", "{'fromBlock':'0x64'}"))
                .isEqualTo(-32602);
    }

    @Test
    void onlySlicesThatMayHoldAMatchCountAgainstTheLimit() {
        List<Transaction> many = LongStream.rangeClosed(0, ChainView.MAX_TRANSACTIONS_READ)
                .mapToObj(i -> i % 10_000 == 0 ? withLogs(i, "{'address':'$B'}") : payment(i, ""))
                .toList();

        rpc.add("", many).add("{}", many);

        assertThat(rpc.result("eth_getLogs", expand("{'fromBlock':'0x64','address':'$A'}")))
                .hasSize(2);
        assertThat(rpc.reply(request("eth_getLogs", "{'fromBlock':'0x64'}"))
                        .at("/error/message")
                        .stringValue())
                .startsWith("block range too large");
    }

    @Property(seed = "1", tries = 200)
    void theFilterHidesNoLogInABlockOfAnySize(@ForAll @Size(max = 70) List<@IntRange(max = 9) Integer> topics) {
        RpcFixture ledger = new RpcFixture()
                .add(
                        "{}",
                        IntStream.range(0, topics.size())
                                .mapToObj(i -> withLogs(i, "{'topics':['" + blockHash(topics.get(i)) + "']}"))
                                .toList());

        assertThat(ledger.result("eth_getLogs", "{'topics':[['" + blockHash(0) + "','" + blockHash(1) + "']]}"))
                .map(log -> Integer.decode(log.get("transactionIndex").stringValue()))
                .isEqualTo(IntStream.range(0, topics.size())
                        .filter(i -> topics.get(i) < 2)
                        .boxed()
                        .toList());
    }

    @Test
    void aPublishedBloomThatIsWrongHidesNothing() {
        rpc.add(
                "{'header':{'logsBloom':" + RpcObjects.EMPTY_BLOOM + "}}",
                List.of(withLogs(4, "{'address':'$A','topics':['$X']}")));

        assertThat(rpc.result("eth_getLogs", "{}")).hasSize(1);
        assertThat(rpc.result("eth_getLogs", expand("{'address':'$A','topics':['$X']}")))
                .hasSize(1);
    }

    @Test
    void aResultOverTheLimitFailsInTheWordsThatMakeIndexersSplitTheirRange() {
        Transaction large = withLogs(4, "{'data':'0x" + "0".repeat(ResultBuffer.MAX_BYTES / 2) + "'}");
        rpc.add("{}", List.of(large)).add("{}", List.of(large));
        String search = request("eth_getLogs", "{'fromBlock':'0x64'}");

        assertThat(rpc.reply("[" + search + "," + search + "]"))
                .hasSize(2)
                .allMatch(reply -> reply.at("/error/message").stringValue().startsWith("block range too large"));
    }

    @Test
    void aContractIsSearchedOverAnyRangeAndTooManyResultsNameOneThatWorks() {
        String search = expand("{'fromBlock':'earliest','address':'$A'}");
        assertThat(rpc.addEmpty(LogSearch.MAX_RANGE).result("eth_getLogs", search))
                .hasSize(2);

        List<Transaction> many = Collections.nCopies(4_000, withLogs(4, "{'address':'$A'}"));
        rpc.add("{}", many).add("{}", many).add("{}", many);

        assertThat(rpc.reply(request("eth_getLogs", search))
                        .at("/error/message")
                        .stringValue())
                .startsWith("block range too large")
                .endsWith("Try with this block range [0x64, 0x838]");
        assertThat(rpc.result("eth_getLogs", search.replace("}", ",'toBlock':'0x838'}")))
                .hasSize(8_002);
    }

    @Test
    void aTopicIsSearchedOverAnyRangeWithNoAddress() {
        assertThat(rpc.addEmpty(LogSearch.MAX_RANGE)
                        .result("eth_getLogs", expand("{'fromBlock':'earliest','topics':[null,'$Y']}"))
                        .findValuesAsString("data"))
                .containsExactly("0x01", "0x04");
    }

    @Test
    void aLongSearchOfTopicsThatAreNotIndexedNamesNoBlockButARangeThatWorks() {
        rpc.addEmpty(LogSearch.MAX_RANGE).withoutTopics = new Gap(102, 110);
        String search = expand("{'fromBlock':'earliest','topics':[null,'$Y']}");
        String call = request("eth_getLogs", search);

        assertThat(List.of(call, "[" + call + "," + request("eth_blockNumber", "") + "]"))
                .map(rpc::post)
                .allMatch(reply -> reply.status() == 200 && !reply.namesBlock())
                .noneMatch(reply -> RpcFixture.JSON.readTree(reply.body()).findValue("result") != null);
        assertThat(rpc.reply(call).at("/error/message").stringValue())
                .contains("not indexed")
                .endsWith("[0x64, 0x833]");
        assertThat(rpc.result("eth_getLogs", search.replace("]}", "],'toBlock':'0x833'}")))
                .hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ",'address':'$A'", ",'topics':['$X']"})
    void everyErrorAboutASearchsSizeHasSubsquidsWordsAndARangeThatWorks(String condition) {
        Transaction large = withLogs(
                4, "{'address':'$A','topics':['$X'],'data':'0x" + "0".repeat(ResultBuffer.MAX_BYTES / 2) + "'}");
        rpc.add("{}", List.of(large)).add("{}", List.of(large));
        String search = expand("{'fromBlock':'0x64'" + condition + "}");

        assertThat(rpc.reply(request("eth_getLogs", search))
                        .at("/error/message")
                        .stringValue())
                .startsWith("block range too large: response is too big")
                .endsWith("[0x64, 0x67]");
        assertThat(rpc.result("eth_getLogs", search.replace("'0x64'", "'0x64','toBlock':'0x67'")))
                .isNotEmpty();
        assertThat(rpc.addEmpty(LogSearch.MAX_RANGE)
                        .reply(request("eth_getLogs", search))
                        .at("/error/message")
                        .stringValue())
                .contains("response is too big", "Try with this block range [0x64, ");
    }

    @Test
    void aShortRangeIsScannedIfTheIndexedTopicIsTheCommonOne() {
        Transaction common = withLogs(4, "{'address':'$A','topics':['$Y','$Y']}");
        rpc.add("{}", Collections.nCopies(ChainView.MAX_TRANSACTIONS_READ + 1, common));

        assertThat(rpc.result("eth_getLogs", expand("{'fromBlock':'0x64','address':'$A','topics':['$X','$Y']}"))
                        .findValuesAsString("data"))
                .containsExactly("0x01");
    }

    private static Transaction withLogs(long number, String logs) {
        return payment(number, expand("{'logs':[" + logs + "]}"));
    }

    private static String expand(String json) {
        return json.replace("$A", ALICE.toString())
                .replace("$B", BOB.toString())
                .replace("$X", new Hash(0, 0, 0, 0xab).toString())
                .replace("$Y", new Hash(0, 0, 0, 0xcd).toString());
    }
}
