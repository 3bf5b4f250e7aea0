package tipfleet.serving.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.api.Sample.A10;
import static tipfleet.serving.api.Sample.A7;
import static tipfleet.serving.api.Sample.A8;
import static tipfleet.serving.api.Sample.A9;
import static tipfleet.serving.api.Sample.ALICE;
import static tipfleet.serving.api.Sample.B9;
import static tipfleet.serving.api.Sample.BOB;
import static tipfleet.serving.api.Sample.WITH_LOGS;

import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.serving.gateway.TestGateway;
import tipfleet.serving.http.TestServer;
import tipfleet.serving.http.Wire;
import tipfleet.serving.http.Wire.Response;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.query.ChainView;
import tipfleet.serving.rpc.RpcFixture;
import tipfleet.storage.store.Snapshot;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Queries with {@code at=}, and the names of blocks, at a replica and through its gateway. */
class AtTest {
    private static final String COUNT = "/v1/accounts/" + ALICE + "/transactions/count";

    @AutoClose
    private final TestServer replica = new TestServer();

    static String at(String target, Object block) {
        return target + (target.contains("?") ? "&" : "?") + "at=" + block;
    }

    private static BlockName name(Block block) {
        return BlockName.of(block.header());
    }

    @Test
    void everyRouteGivesWhatItGaveWhileThatBlockWasTheTip() throws IOException {
        List<Block> chain = List.of(A7, A8, WITH_LOGS, Sample.block(10, 0xca, WITH_LOGS.hash(), 3, 2));
        String paid = "/v1/transactions/" + WITH_LOGS.transactions().getFirst().hash();
        List<String> targets = List.of(
                "/v1/tip",
                "/v1/blocks",
                "/v1/blocks?order=asc&limit=2",
                "/v1/blocks/9",
                "/v1/blocks/" + WITH_LOGS.hash(),
                "/v1/blocks/latest",
                "/v1/blocks/at?time=1800000019",
                "/v1/blocks/at?time=1800000017&closest=after",
                "/v1/blocks/9/transactions",
                "/v1/blocks/latest/transactions",
                "/v1/blocks/9/payments",
                "/v1/blocks/latest/payments",
                "/v1/transactions",
                paid,
                paid + "/receipt",
                paid + "/logs",
                paid + "/transfers",
                "/v1/accounts/" + ALICE,
                "/v1/accounts?address=" + ALICE,
                "/v1/accounts/" + ALICE + "/transactions?limit=4",
                COUNT,
                "/v1/accounts/" + ALICE + "/assets",
                "/v1/transfers?account=" + ALICE,
                "/v1/logs?address=" + BOB);
        Map<String, Response> then = new LinkedHashMap<>();
        for (int length = 1; length <= chain.size(); length++) {
            replica.gate.moveTo(chain.subList(0, length).toArray(Block[]::new));
            for (String target : targets) {
                then.put(at(target, name(chain.get(length - 1))), replica.get(target));
            }
        }

        try (TestGateway gateway = TestGateway.inFrontOf(replica)) {
            // The third round comes from the caches, which must keep the blocks apart.
            for (int round = 0; round < 3; round++) {
                for (var each : then.entrySet()) {
                    assertSame(replica.get(each.getKey()), each.getValue(), each.getKey());
                    assertSame(get(gateway, each.getKey()), each.getValue(), each.getKey());
                }
            }
            assertThat(gateway.metric("cache_hits_total")).isPositive();
        }
    }

    private static void assertSame(Response now, Response then, String target) {
        assertThat(now.status()).as(target).isEqualTo(then.status());
        assertThat(now.at("/block/height")).as(target).isEqualTo("10");
        assertThat(now.json().at("/error/code"))
                .as(target)
                .isEqualTo(then.json().at("/error/code"));
        if (then.json().get("data") instanceof ObjectNode data) {
            assertThat(now.json().get("data"))
                    .as(target)
                    .isEqualTo(data.set("asOf", then.json().get("block")));
        }
    }

    @Test
    void theHeightDecidesBeforeTheHash() throws IOException {
        Block[] chain = Sample.longChain(1, 20);
        replica.gate.moveTo(chain);
        Hash other = B9.hash();
        Map<Object, String> outcomes = Map.of(
                name(chain[21]),
                "200 ",
                name(chain[6]),
                "200 ",
                name(chain[5]),
                "409 block_too_old",
                "12:" + other,
                "409 block_too_old",
                "13:" + other,
                "409 block_abandoned",
                "28:" + chain[20].hash(),
                "409 block_abandoned",
                "29:" + chain[21].hash(),
                "503 ahead_of_tip",
                Long.MAX_VALUE + ":" + other,
                "503 ahead_of_tip");

        try (TestGateway gateway = TestGateway.inFrontOf(replica)) {
            for (var each : outcomes.entrySet()) {
                String target = at(COUNT, each.getKey());
                assertThat(outcome(replica.get(target))).as(target).isEqualTo(each.getValue());
                assertThat(outcome(get(gateway, target))).as(target).isEqualTo(each.getValue());
            }
        }
    }

    @Test
    void aBlockBelowTheFleetsFirstIsNotCalledAbandoned() throws IOException {
        assertThat(outcome(replica.get(at(COUNT, "6:" + A7.parent())))).isEqualTo("404 before_first_block");
    }

    @Test
    void atIsNeverIgnored() throws IOException {
        String block = name(A8).toString();
        for (String target : List.of(
                at(COUNT, ""),
                at(COUNT, 8),
                at(COUNT, A8.hash()),
                at(at(COUNT, block), block),
                at("/v1/stream", block),
                at("/v1/accounts/" + ALICE + "?height=8", block),
                at("/v1/accounts?height=latest&address=" + ALICE, block))) {
            assertThat(outcome(replica.get(target))).as(target).isEqualTo("400 bad_request");
        }
        assertThat(replica.get("/v1/tip?%61t=8%3A" + A8.hash()).at("/data/height"))
                .isEqualTo("8");
    }

    @Test
    void tokenBalancesGetTheSameVerdictsWithoutAskingANode() throws IOException {
        String balances = "/v1/accounts/" + ALICE + "/balances?asset=" + BOB;

        assertThat(outcome(replica.get(at(balances, name(B9))))).isEqualTo("409 block_abandoned");
        assertThat(outcome(replica.get(at(balances, name(A10))))).isEqualTo("503 ahead_of_tip");
        assertThat(outcome(replica.get(at(balances, name(A8))))).isEqualTo("503 no_upstream");
    }

    @Test
    void aLargeAnswerIsFinishedAfterItsBlockHasGrownTooOld() throws IOException {
        Block[] chain = Sample.longChain(1, 20);
        chain[1] = Sample.block(8, 0xa8, A7.hash(), 20_000, 0);
        var query = (Route.Query<?>) Router.route(HttpMethod.GET, at("/v1/blocks/latest/payments", name(A8)));

        Turn first = Turn.of(query.answer(view(Arrays.copyOf(chain, 3)), "", new Bodies()));
        Answer last = query.answer(view(chain), first.position(), new Bodies());

        JsonNode whole = RpcFixture.JSON.readTree(UTF_8.decode(first.bytes()).toString() + UTF_8.decode(last.body()));
        assertThat(whole.at("/block/height").intValue()).isEqualTo(9);
        assertThat(whole.at("/data/asOf/height").intValue()).isEqualTo(8);
        assertThat(whole.at("/data/items")).hasSize(19_998);
    }

    @Test
    void aNameGivesWhatItsBlocksHashGives() throws IOException {
        ChainView chain = view(A7, A8, A9, A10);
        Map<String, Block> named = Map.of("latest", A10, "safe", A9, "finalized", A8, "earliest", A7);
        for (String target : List.of(
                "/v1/blocks/%s",
                "/v1/blocks/%s/transactions?limit=2",
                "/v1/blocks/%s/payments",
                "/v1/accounts/" + ALICE + "?height=%s",
                "/v1/accounts?height=%s&address=" + ALICE)) {
            named.forEach((word, block) -> assertThat(ask(target.replace("%s", word), chain))
                    .contains("\"data\"")
                    .isEqualTo(ask(target.replace("%s", block.hash().toString()), chain)));
        }
        assertThat(ask(at("/v1/blocks/finalized", name(A9)), chain)).contains("\"data\":{\"height\":8");
        assertThat(ask(at("/v1/blocks/safe", name(A8)), chain)).contains("not_found");
    }

    @Test
    void theNextPageOfTheLatestBlockKeepsToThatBlock() throws IOException {
        String cursor = replica.get("/v1/blocks/latest/transactions?limit=2").at("/data/next");
        String next = "/v1/blocks/latest/transactions?cursor=" + cursor;

        replica.gate.moveTo(A7, A8, A9, A10);
        assertThat(replica.get(next).json().findValuesAsString("blockHeight")).containsExactly("9");
        replica.gate.moveTo(A7, A8, B9);
        assertThat(outcome(replica.get(next))).isEqualTo("409 cursor_abandoned");
    }

    @Test
    void jsonRpcIsServedAtTheRootToo() throws IOException {
        String call = "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"eth_blockNumber\"}";
        try (TestGateway gateway = TestGateway.inFrontOf(replica)) {
            for (String target : List.of("/", "/?lost=serve")) {
                assertThat(gateway.send(Wire.post(target, call)).at("/result")).isEqualTo("0x9");
                assertThat(replica.connect()
                                .send(Wire.post(target, call))
                                .read()
                                .at("/result"))
                        .isEqualTo("0x9");
            }
        }
        assertThat(replica.get("/", OpenApiTest.UPGRADE).status()).isEqualTo(101);
    }

    private static Snapshot pinned(Block... chain) {
        Snapshot snapshot = new ListSnapshot(List.of(chain));
        snapshot.tryRetain();
        return snapshot;
    }

    private static ChainView view(Block... chain) {
        return new ChainView(pinned(chain), new Finality(9L, 8L), 0, FeatureLevel.SUPPORTED);
    }

    private static String ask(String target, ChainView chain) {
        var query = (Route.Query<?>) Router.route(HttpMethod.GET, target);
        return UTF_8.decode(query.answer(chain, "", new Bodies()).body()).toString();
    }

    private static Response get(TestGateway gateway, String target) throws IOException {
        return gateway.send("GET " + target + " HTTP/1.1\r\nHost: test\r\n\r\n");
    }

    private static String outcome(Response response) {
        return response.status() + " " + response.json().at("/error/code").asString("");
    }
}
