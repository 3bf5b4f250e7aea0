package tipfleet.serving.api;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.api.Sample.A10;
import static tipfleet.serving.api.Sample.A7;
import static tipfleet.serving.api.Sample.A8;
import static tipfleet.serving.api.Sample.A9;
import static tipfleet.serving.api.Sample.ALICE;
import static tipfleet.serving.api.Sample.B9;
import static tipfleet.serving.api.Sample.BOB;
import static tipfleet.serving.api.Sample.NOBODY;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.ledger.Hash;
import tipfleet.serving.admission.ManualGate;
import tipfleet.serving.admission.ManualGate.Mode;
import tipfleet.serving.http.TestServer;
import tipfleet.serving.http.Wire.Response;
import tipfleet.serving.query.Page;
import tools.jackson.databind.JsonNode;

/** The bytes of each REST answer. Replicas must agree on all of them (P1). */
class RoutesTest {
    private static final String NAMED = "{\"block\":{\"height\":9,\"hash\":\"" + A9.hash() + "\"},";

    @AutoClose
    private final TestServer replica = new TestServer();

    @Test
    void tipIsItsHeaderAndNamesItselfInBodyAndHeaders() throws IOException {
        Response response = replica.get("/v1/tip");

        assertThat(response.status()).isEqualTo(200);
        assertThat(response.body())
                .isEqualTo(data(
                        "{'height':9,'hash':'%s','parent':'%s','time':1800000018,'transactionCount':3}",
                        A9.hash(), A8.hash()));
        assertThat(response.headers())
                .containsEntry("Ledger-Block", "9:" + A9.hash())
                .containsEntry("Ledger-Epoch", "1")
                .containsEntry("Content-Type", "application/json");
    }

    @Test
    void blockIsTheSameByHeightAndByHashInEitherCase() throws IOException {
        String expected = data(
                "{'height':8,'hash':'%s','parent':'%s','time':1800000016,'transactionCount':3}", A8.hash(), A7.hash());

        for (String key :
                List.of("8", "008", A8.hash().toString(), A8.hash().toString().toUpperCase(Locale.ROOT))) {
            assertThat(replica.get("/v1/blocks/" + key).body()).isEqualTo(expected);
        }
    }

    @Test
    void transactionHasItsPublishedFieldsAndItsPlace() throws IOException {
        String shape = "{'hash':'%s','from':'%s','to':%s,'value':'1500','fee':'21','nonce':%d,'status':'%s',"
                + "'data':'0x0000','blockHeight':8,'blockHash':'%s','blockTime':1800000016,'index':%d}";
        Hash failed = A8.transactions().get(1).hash();
        Hash creation = A8.transactions().get(2).hash();

        assertThat(replica.get("/v1/transactions/" + failed).body())
                .isEqualTo(data(shape, failed, ALICE, '"' + BOB.toString() + '"', 1, "failed", A8.hash(), 1));
        assertThat(replica.get("/v1/transactions/" + creation).body())
                .isEqualTo(data(shape, creation, ALICE, null, 2, "success", A8.hash(), 2));
    }

    @Test
    void balancesComeInTheOrderAskedAndUnknownAccountsAreZero() throws IOException {
        String alice = "{'address':'" + ALICE + "','balance':'169000','nonce':9}";
        String nobody = "{'address':'" + NOBODY + "','balance':'0','nonce':0}";

        assertThat(replica.get("/v1/accounts/" + ALICE).body()).isEqualTo(data(alice));
        assertThat(replica.get("/v1/accounts?address=" + NOBODY + "&address=" + ALICE + "&address=" + NOBODY)
                        .body())
                .isEqualTo(data("{'items':[%s,%s,%s]}", nobody, alice, nobody));
    }

    @Test
    void aHundredAddressesAreAnsweredAndOneMoreIsNot() throws IOException {
        String hundred = "/v1/accounts?" + ("address=" + ALICE + "&").repeat(100);

        assertThat(replica.get(hundred).json().at("/data/items")).hasSize(100);
        assertThat(replica.get(hundred + "address=" + BOB).at("/error/message")).contains("1 to 100, not 101");
    }

    @Test
    void notFoundAndEmptyAnswersNameTheirBlock() throws IOException {
        for (String target : List.of(
                "/v1/blocks/10",
                "/v1/blocks/9223372036854775807/transactions",
                "/v1/blocks/" + B9.hash(),
                "/v1/transactions/" + B9.transactions().getFirst().hash())) {
            Response response = replica.get(target);

            assertThat(response.status()).isEqualTo(404);
            assertThat(response.body()).startsWith(NAMED + "\"error\":{\"code\":\"not_found\",");
            assertThat(response.headers()).containsEntry("Ledger-Block", "9:" + A9.hash());
        }
        assertThat(replica.get("/v1/accounts/" + NOBODY + "/transactions").body())
                .isEqualTo(data("{'items':[],'next':null,'historyFrom':7}"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 6, 100})
    void pagesOfAnySizeHaveNoGapOrRepeatAndNoEmptyLastPage(int limit) throws IOException {
        assertThat(walk("/v1/accounts/" + BOB + "/transactions?limit=" + limit))
                .containsExactly("9.1", "9.0", "8.1", "8.0", "7.1", "7.0");
        assertThat(walk("/v1/blocks/8/transactions?limit=" + limit)).containsExactly("8.0", "8.1", "8.2");
    }

    @Test
    void aPageHolds25UnlessTold() throws IOException {
        replica.gate.moveTo(Sample.block(0, 1, Sample.hash(0), 30, 0));

        assertThat(replica.get("/v1/blocks/0/transactions?limit=&cursor=&_unique=1")
                        .json()
                        .at("/data/items"))
                .hasSize(25);
    }

    @Test
    void pageOfHugeTransactionsEndsEarlyAndTheNextGoesOn() throws IOException {
        replica.gate.moveTo(Sample.block(0, 1, Sample.hash(0), 5, Page.MAX_DATA_BYTES / 4));

        assertThat(places(replica.get("/v1/blocks/0/transactions"))).hasSize(4);
        assertThat(walk("/v1/accounts/" + ALICE + "/transactions?")).containsExactly("0.4", "0.3", "0.2", "0.1", "0.0");
    }

    @Test
    void hotPageIsTheSameEachTimeAndChangesWithTheTip() throws IOException {
        String history = "/v1/accounts/" + BOB + "/transactions";
        String first = replica.get(history).body();
        replica.get(history);
        replica.snapshot.failure = new IllegalStateException("a third request reads nothing");
        assertThat(replica.get(history).body()).isEqualTo(first);

        replica.gate.moveTo(A7, A8, B9);
        assertThat(replica.get(history).at("/data/items/0/blockHash"))
                .isEqualTo(B9.hash().toString());

        replica.gate.mode = ManualGate.Mode.REFUSE;
        assertThat(replica.get(history).status()).isEqualTo(503);
    }

    @Test
    void cursorWorksOnAnotherReplicaAtALaterTip() throws IOException {
        String history = "/v1/accounts/" + BOB + "/transactions?limit=3";
        String cursor = replica.get(history).at("/data/next");

        try (TestServer other = new TestServer()) {
            other.gate.moveTo(A7, A8, A9, A10);

            assertThat(places(other.get(history + "&cursor=" + cursor))).containsExactly("8.0", "7.1", "7.0");
        }
    }

    @Test
    void cursorIsAbandonedWithItsBlockAndComesBackWithIt() throws IOException {
        List<String> secondPages = new ArrayList<>();
        for (String subject : List.of("accounts/" + BOB, "blocks/9", "blocks/" + A9.hash())) {
            String first = "/v1/" + subject + "/transactions?limit=1";
            secondPages.add(first + "&cursor=" + replica.get(first).at("/data/next"));
        }

        replica.gate.moveTo(A7, A8, B9);
        for (String page : secondPages) {
            Response response = replica.get(page);
            assertThat(response.status()).isEqualTo(409);
            assertThat(response.at("/error/code")).isEqualTo("cursor_abandoned");
            assertThat(response.at("/block/hash")).isEqualTo(B9.hash().toString());
        }

        replica.gate.moveTo(A7, A8, A9, A10);
        for (String page : secondPages) {
            assertThat(replica.get(page).status()).isEqualTo(200);
        }
    }

    @Test
    void cursorOfAnotherBlockIsMalformed() throws IOException {
        String cursor = replica.get("/v1/blocks/8/transactions?limit=1").at("/data/next");

        assertThat(replica.get("/v1/blocks/9/transactions?cursor=" + cursor).at("/error/message"))
                .isEqualTo("cursor: it belongs to another block");
    }

    @Test
    void aCursorOfTheFirstReleaseNamesNoListAndIsRefused() throws IOException {
        String cursor = "AQAAAAAAAADAT24U674Ds6Tbt7DTvhXgUJhF253DG-9dhxTF9sreV_4AAAAAkbz2";

        assertThat(replica.get("/v1/accounts/" + BOB + "/transactions?cursor=" + cursor)
                        .at("/error/message"))
                .endsWith("start again from the first page");
    }

    @Test
    void aCursorWorksOnlyInItsOwnList() throws IOException {
        List<String> lists = List.of(
                "/v1/blocks",
                "/v1/blocks/9/transactions",
                "/v1/accounts/" + ALICE + "/transactions",
                "/v1/accounts/" + BOB + "/transactions");

        for (String own : lists) {
            String cursor = replica.get(own + "?limit=1").at("/data/next");
            for (String list : lists) {
                assertThat(replica.get(list + "?cursor=" + cursor).status()).isEqualTo(list.equals(own) ? 200 : 400);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "before=9, 8.1 8.0 7.1 7.0",
        "after=7, 9.1 9.0 8.1 8.0",
        "after=7&before=9, 8.1 8.0",
        "after=0&before=9223372036854775807, 9.1 9.0 8.1 8.0 7.1 7.0"
    })
    void aHistoryKeepsToTheHeightsAskedFor(String heights, String places) throws IOException {
        assertThat(walk("/v1/accounts/" + BOB + "/transactions?limit=1&" + heights))
                .containsExactly(places.split(" ", -1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"before=0", "before=7", "after=9", "after=8&before=9", "after=9&before=8"})
    void heightsWithNothingBetweenThemGiveAnEmptyPage(String heights) throws IOException {
        for (String list : List.of("/v1/blocks?", "/v1/accounts/" + BOB + "/transactions?")) {
            assertThat(replica.get(list + heights).body())
                    .isEqualTo(data("{'items':[],'next':null%s}", heights.contains("after") ? "" : ",'historyFrom':7"));
        }
    }

    @Test
    void theLatestBlocksComeNewestFirstDownToTheFirst() throws IOException {
        Response first = replica.get("/v1/blocks?limit=2");
        Response last = replica.get("/v1/blocks?limit=2&cursor=" + first.at("/data/next"));

        assertThat(first.json().at("/data/items"))
                .containsExactly(
                        replica.get("/v1/blocks/9").json().get("data"),
                        replica.get("/v1/blocks/8").json().get("data"));
        assertThat(last.json().at("/data/items"))
                .map(block -> block.get("height").intValue())
                .containsExactly(7);
        assertThat(last.json().at("/data/next").isNull()).isTrue();
    }

    @Test
    void aPastBalanceSaysWhichBlockItIsAsOf() throws IOException {
        String alice = "'address':'" + ALICE + "','balance':'167000','nonce':7";
        String asOf = "'asOf':{'height':7,'hash':'" + A7.hash() + "'}";

        assertThat(replica.get("/v1/accounts/" + ALICE + "?height=7").body()).isEqualTo(data("{%s,%s}", alice, asOf));
        assertThat(replica.get("/v1/accounts?height=7&address=" + ALICE).body())
                .isEqualTo(data("{'items':[{%s}],%s}", alice, asOf));
        for (String height : List.of("10", B9.hash().toString(), "finalized")) {
            assertThat(replica.get("/v1/accounts/" + ALICE + "?height=" + height)
                            .at("/error/code"))
                    .isEqualTo("not_found");
        }
    }

    @Test
    void noBalanceIsGivenWhileTheStartingStateIsIncomplete() throws IOException {
        replica.gate.marks = new Finality(null, null, 10);
        replica.gate.moveTo(A7, A8, A9);
        assertThat(replica.get("/v1/accounts/" + NOBODY).at("/error/code")).isEqualTo("state_incomplete");

        replica.gate.moveTo(A7, A8, A9, A10);
        assertThat(replica.get("/v1/accounts/" + NOBODY).at("/data/balance")).isEqualTo("0");
        assertThat(replica.get("/v1/accounts?height=9&address=" + NOBODY).at("/error/code"))
                .isEqualTo("state_incomplete");
    }

    @Test
    void theMarkedBlocksAreThoseOfTheTip() throws IOException {
        assertThat(replica.get("/v1/blocks/safe").status()).isEqualTo(404);

        replica.gate.marks = new Finality(8L, 7L);
        replica.gate.moveTo(A7, A8, A9, A10);

        assertThat(replica.get("/v1/blocks/safe").body())
                .isEqualTo(replica.get("/v1/blocks/8").body());
        assertThat(replica.get("/v1/blocks/finalized").body())
                .isEqualTo(replica.get("/v1/blocks/7").body());
    }

    @Test
    void transfersKeepTheirOrderAndAreInEachPartysHistoryOnce() throws IOException {
        replica.gate.moveTo(A7, A8, Sample.WITH_LOGS);

        JsonNode items =
                replica.get("/v1/accounts/" + NOBODY + "/transactions").json().at("/data/items");

        assertThat(items).hasSize(1);
        assertThat(items.at("/0/transfers").toString().replace('"', '\''))
                .isEqualTo(
                        "[{'asset':'%s','from':'%s','to':'%s','value':'2'},{'asset':null,'from':'%s','to':'%s','value':'1'}]"
                                .formatted(BOB, ALICE, NOBODY, BOB, NOBODY));
    }

    @Test
    void aReceiptCountsItsLogsAndTheyComeInPages() throws IOException {
        replica.gate.moveTo(A7, A8, Sample.WITH_LOGS);
        String transaction =
                "/v1/transactions/" + Sample.WITH_LOGS.transactions().getFirst().hash();

        Response receipt = replica.get(transaction + "/receipt");
        Response first = replica.get(transaction + "/logs?limit=2");
        Response last = replica.get(transaction + "/logs?limit=2&cursor=" + first.at("/data/next"));

        assertThat(receipt.json().at("/data/logCount").intValue()).isEqualTo(3);
        assertThat(receipt.at("/data/ethereum/gasUsed")).isEqualTo("0x5208");
        assertThat(first.json().findValuesAsString("logIndex")).containsExactly("0x0", "0x1");
        assertThat(last.json().findValuesAsString("logIndex")).containsExactly("0x2");
        assertThat(last.json().at("/data/next").isNull()).isTrue();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "/v1/blocks/-1 | block: expected a height",
                "/v1/blocks/+1 | block: expected a height",
                "/v1/blocks/ | block: expected a height",
                "/v1/blocks/9223372036854775808 | block: expected a height",
                "/v1/blocks/0x12 | block: expected 0x and 64 hex digits",
                "/v1/transactions/<script> | transaction hash: expected 0x and 64 hex digits",
                "/v1/accounts/0x00000000000000000000000000000000000000g0 | address: character 41 is not a hex digit",
                "/v1/accounts | address: expected 1 to 100, not 0",
                "/v1/accounts?address=0x0000000000000000000000000000000000000000&address= | address 2: expected 0x",
                "/v1/accounts?address=%<script> | query string: a % is not followed",
                "/v1/blocks/8/transactions?sort=asc | query string: unknown parameter; this route takes limit, cursor, order",
                "/v1/blocks?order=up | order: expected asc or desc",
                "/v1/blocks/at | time: required",
                "/v1/transfers?kind=payment | kind: expected one of coin, creation",
                "/v1/transfers?kind=erc721 | account: required",
                "/v1/tip?<script>=1 | query string: unknown parameter; this route takes at",
                "/v1/accounts/0x0000000000000000000000000000000000000000?block=1 | query string: unknown parameter",
                "/v1/accounts/0x0000000000000000000000000000000000000000?height= | height: expected a height",
                "/v1/blocks?before=-1 | before: expected a height",
                "/v1/blocks/pending/transactions | block: expected a height",
                "/v1/blocks/8/transactions?limit=0 | limit: expected 1 to 1000",
                "/v1/blocks/8/transactions?limit=1001 | limit: expected 1 to 1000",
                "/v1/blocks/8/transactions?limit=1&limit=2 | limit: given more than once",
                "/v1/blocks/8/transactions?cursor=<script> | cursor: expected the `next` value"
            })
    void malformedQueryNamesItsCauseButNoBlockEvenWithNoTip(String target, String cause) throws IOException {
        replica.gate.mode = ManualGate.Mode.REFUSE;

        Response response = replica.get(target);

        assertThat(response.status()).isEqualTo(400);
        assertThat(response.body())
                .startsWith("{\"error\":{\"code\":\"bad_request\",\"message\":\"" + cause)
                .doesNotContain("script");
        assertThat(response.headers()).doesNotContainKeys("Ledger-Block", "Ledger-Epoch");
    }

    @Test
    void theRootLinksToTheOpenApiFileWhichIsServedWithoutATip() throws IOException {
        replica.gate.mode = Mode.REFUSE;

        Response root = replica.get("/");
        Response file = replica.get("/openapi.yaml");

        assertThat(root.headers()).containsEntry("Content-Type", "text/html; charset=utf-8");
        assertThat(root.body()).contains("href=\"openapi.yaml\"");
        assertThat(file.headers())
                .containsEntry("Content-Type", "application/yaml")
                .containsEntry("Access-Control-Allow-Origin", "*");
        assertThat(file.body()).isEqualTo(Files.readString(Path.of("docs/openapi.yaml")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1", "/v1/fleet", "/v1/receipts", "/v1/tip/", "/v1/blocks/8/uncles", "/v1/settled", "*"})
    void unknownRouteDoesNotLookLikeALedgerAnswer(String target) throws IOException {
        Response response = replica.get(target);

        assertThat(response.status()).isEqualTo(404);
        assertThat(response.body()).startsWith("{\"error\":{\"code\":\"unknown_route\"");
        assertThat(response.headers()).doesNotContainKey("Ledger-Block");
    }

    private List<String> walk(String firstPage) throws IOException {
        List<String> all = new ArrayList<>();
        String cursor = "";
        do {
            Response page = replica.get(firstPage + "&cursor=" + cursor);
            assertThat(places(page)).isNotEmpty();
            all.addAll(places(page));
            cursor = page.json().at("/data/next").stringValue(null);
        } while (cursor != null);
        return all;
    }

    private static List<String> places(Response page) {
        return page.json()
                .at("/data/items")
                .valueStream()
                .map(item -> item.get("blockHeight") + "." + item.get("index"))
                .toList();
    }

    @SuppressWarnings("AnnotateFormatMethod") // Its annotation is not on the class path.
    private static String data(String singleQuoted, Object... values) {
        return NAMED + "\"data\":"
                + String.format(Locale.ROOT, singleQuoted, values).replace('\'', '"') + "}";
    }
}
