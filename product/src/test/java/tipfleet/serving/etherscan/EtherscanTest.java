package tipfleet.serving.etherscan;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.api.Sample.A7;
import static tipfleet.serving.api.Sample.A8;
import static tipfleet.serving.api.Sample.ALICE;
import static tipfleet.serving.api.Sample.BOB;

import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.runtime.net.Mappers;
import tipfleet.serving.admission.ManualGate;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Sample;
import tipfleet.serving.gateway.TestGateway;
import tipfleet.serving.http.TestServer;
import tipfleet.serving.http.Wire;
import tipfleet.serving.query.CostClass;

/** What {@code ExplorerIT}'s real clients do not ask. */
class EtherscanTest {
    private static final String LIST = "/api?module=account&action=txlist&startblock=7&address=" + ALICE;

    @AutoClose
    private final TestServer replica = new TestServer();

    @ParameterizedTest
    @CsvSource({"fromBlock=7&endblock=8,false", "startblock=7&toBlock=9,true", "startblock=7&endblock=8,false"})
    void logsTakeTheirRangeUnderEitherName(String range, boolean hasLogs) throws IOException {
        replica.gate.moveTo(A7, A8, Sample.WITH_LOGS);

        Wire.Response response = replica.get("/api?module=logs&action=getLogs&address=" + BOB + "&" + range);

        assertThat(response.json().get("result").asArray().isEmpty()).isEqualTo(!hasLogs);
    }

    @Test
    void onlyAShortFirstPageCostsAsLittleAsOne() {
        String list = "/api?module=account&action=txlist&address=0x" + "ab".repeat(20);

        assertThat(List.of("&page=1&offset=100", "&page=2&offset=100", "&page=1&offset=101", ""))
                .map(paging -> ((Route.Gated) Etherscan.route(HttpMethod.GET, list + paging, Bytes.EMPTY)).cost())
                .containsExactly(CostClass.PAGE, CostClass.SCAN, CostClass.SCAN, CostClass.SCAN);
    }

    @Test
    void aLongListIsReadInStepsUpToItsWindow() throws IOException {
        replica.gate.moveTo(Sample.block(7, 1, A7.parent(), 2_500, 0));

        assertThat(replica.get(LIST + "&sort=desc&page=0&offset=0&endblock=" + "9".repeat(20))
                        .json()
                        .get("result"))
                .hasSize(2_500);
        assertThat(replica.get(LIST + "&sort=desc&page=1001&offset=2").json().findValuesAsString("transactionIndex"))
                .containsExactly("499", "498");
    }

    @Test
    void theNewestLogsAreNumberedInOneReadingOfTheirBlock() throws IOException {
        AtomicInteger reads = new AtomicInteger();
        replica.gate.moveTo(Sample.logged(7, 1, A7.parent(), new int[500])).duringRead = reads::incrementAndGet;

        assertThat(replica.get("/api?module=logs&action=getLogs&fromBlock=7&sort=desc&address=" + BOB)
                        .json()
                        .findValuesAsString("logIndex"))
                .hasSize(500)
                .startsWith("0x1f3", "0x1f2")
                .endsWith("0x0");
        assertThat(reads).hasValueLessThan(250);
    }

    @Test
    void theProxyGivesALargeBlockInParts() throws IOException {
        replica.gate.moveTo(Sample.block(7, 1, A7.parent(), 10, 1 << 20));
        URI uri = URI.create("http://127.0.0.1:" + replica.server.port()
                + "/api?module=proxy&action=eth_getBlockByNumber&tag=0x7&boolean=true");

        try (InputStream body = uri.toURL().openStream()) {
            assertThat(Mappers.JSON.readTree(body).at("/result/transactions").size())
                    .isEqualTo(10);
        }
    }

    @Test
    void bothEndsOfARangeCountAndTheAnswerNamesItsBlock() throws IOException {
        Wire.Response response = replica.get(LIST + "&startblock=8&endBlock=8");

        assertThat(response.json().findValuesAsString("isError")).containsExactly("0", "1", "0");
        assertThat(response.json().findValuesAsString("confirmations")).containsOnly("2");
        assertThat(response.headers()).containsEntry("Ledger-Block", "9:" + Sample.A9.hash());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "0",
                "6",
                "earliest",
                "0&sort=desc",
                "0&endblock=3",
                "0&offset=1",
                "&action=tokentx",
                "&action=txlistinternal&sort=desc",
                "&module=logs&action=getLogs"
            })
    void aListThatReachesBelowTheFirstBlockIsAnErrorThatNamesIt(String start) throws IOException {
        Wire.Response response = replica.get(LIST + "&startblock=" + start);

        assertThat(response.at("/message")).isEqualTo("NOTOK");
        assertThat(response.at("/result")).contains("startblock=7");
    }

    @Test
    void aContractsPaymentIsGivenNoTypeSinceBlocksKeepNone() throws IOException {
        replica.gate.moveTo(Sample.A7, Sample.A8, Sample.WITH_LOGS);

        for (String key : List.of("txhash=" + Sample.hash(0x10), "startblock=7&address=" + Sample.NOBODY)) {
            assertThat(replica.get("/api?module=account&action=txlistinternal&" + key)
                            .json()
                            .findValuesAsString("type"))
                    .containsExactly("");
        }
    }

    @Test
    void aFullPageOfTheNewestRowsNeedsNoOlderHistory() throws IOException {
        String newest = LIST + "&sort=desc&page=2&offset=2";

        assertThat(replica.get(newest + "&startblock=0").body())
                .startsWith(Envelopes.OK)
                .isEqualTo(replica.get(newest).body());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "&page=101&offset=100",
                "&address=0x1",
                "&action=x",
                "&sort=up",
                "&chainid=5",
                "&x=%zz",
                "&to=0x1",
                "&startblock=-1",
                "&action=balance&tag=99",
                "&action=balance&tag=pending",
                "&module=logs&action=getLogs&topic0=0x1&topic1=0x2&topic0_1_opr=or",
                "&module=proxy&action=debug_traceCall",
                "&module=proxy&action=eth_call&data=%01",
                "&endblock=8&toBlock=9",
                "&module=block&action=getblocknobytime&timestamp=5"
            })
    void aMistakeCannotPassForAnEmptyList(String mistake) throws IOException {
        Wire.Response response = replica.get(LIST + mistake);

        assertThat(response.status()).isEqualTo(200);
        assertThat(response.body()).startsWith("{\"status\":\"0\",\"message\":\"NOTOK\",\"result\":\"Error! ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "&module=proxy&action=eth_blockNumber"})
    void norCanARefusal(String other) throws IOException {
        replica.gate.mode = ManualGate.Mode.REFUSE;
        Wire.Response response = replica.get(LIST + other);

        assertThat(response.status()).isEqualTo(429);
        assertThat(response.at("/result")).startsWith("Error! ");
        assertThat(response.headers()).doesNotContainKey("Ledger-Block");
    }

    @Test
    void aPostedFormGivesTheSameThroughAGateway() throws IOException {
        replica.gate.moveTo(A7, A8, Sample.WITH_LOGS);
        try (TestGateway gateway = TestGateway.inFrontOf(replica)) {
            for (String form : List.of(
                    "module=logs&action=getLogs&fromBlock=7&address=" + BOB, "module=proxy&action=eth_blockNumber")) {
                assertThat(gateway.send(Wire.post("/v2/api?chainid=1337", form)).body())
                        .contains("\"0x9\"")
                        .isEqualTo(replica.get("/api?" + form).body());
            }
        }
    }

    @Test
    void tokenBalancesAreRefusedWithoutAnUpstreamNode() throws IOException {
        Wire.Response response = replica.get("/v1/accounts/" + ALICE + "/balances?asset=" + BOB);

        assertThat(response.status()).isEqualTo(503);
        assertThat(response.at("/error/code")).isEqualTo("no_upstream");
    }
}
