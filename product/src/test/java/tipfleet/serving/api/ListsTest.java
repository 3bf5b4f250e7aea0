package tipfleet.serving.api;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.api.Sample.A7;
import static tipfleet.serving.api.Sample.A8;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.serving.gateway.TestGateway;
import tipfleet.serving.http.TestServer;
import tipfleet.serving.rpc.RpcFixture;
import tools.jackson.databind.JsonNode;

class ListsTest {
    @AutoClose
    private final TestServer replica = new TestServer();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 1_000})
    void eachListIsTheSameInBothOrders(int limit) throws IOException {
        replica.gate.moveTo(A7, A8, Sample.WITH_LOGS);
        String history = "/v1/accounts/" + Sample.BOB + "/transactions?";
        Map<String, Integer> sizes = Map.of(
                "/v1/blocks?",
                3,
                "/v1/blocks?after=7&before=9",
                1,
                "/v1/blocks/8/transactions?",
                3,
                "/v1/transactions?",
                7,
                "/v1/transactions?before=9",
                6,
                "/v1/transactions?after=" + Long.MAX_VALUE,
                0,
                "/v1/transactions/" + Sample.hash(0x10) + "/logs?",
                3,
                history,
                5,
                history + "after=7",
                3);

        for (var list : sizes.entrySet()) {
            assertThat(all(list.getKey() + "&order=asc&limit=" + limit))
                    .as(list.getKey())
                    .hasSize(list.getValue())
                    .doesNotHaveDuplicates()
                    .isEqualTo(all(list.getKey() + "&order=desc&limit=" + limit).reversed());
        }
        assertThat(all("/v1/transactions?").getFirst().get("blockHeight").intValue())
                .isEqualTo(9);
    }

    @Test
    void aCursorDoesNotWorkInTheOtherOrder() throws IOException {
        String cursor = replica.get("/v1/blocks?limit=1").at("/data/next");

        assertThat(replica.get("/v1/blocks?order=asc&cursor=" + cursor).status())
                .isEqualTo(400);
    }

    @Test
    void theChainsTransactionsArePagedAcrossAnyNumberOfEmptyBlocks() throws IOException {
        replica.gate.moveTo(LongStream.range(0, 2_500)
                .mapToObj(height -> at(height, 0, height % 2_499 == 0 ? A7.transactions() : List.of()))
                .toArray(Block[]::new));

        assertThat(replica.get("/v1/transactions").json().at("/data/items")).hasSize(3);
        assertNextNames("/v1/transactions", 2_499, 0);
        assertNextNames("/v1/transactions?order=asc", 0, 2);
        assertThat(all("/v1/transactions?"))
                .hasSize(6)
                .isEqualTo(all("/v1/transactions?order=asc").reversed());
    }

    @Test
    void aHeavyBlockIsPagedBackwardsWithinTheLimitOfBytes() throws IOException {
        replica.gate.moveTo(Sample.block(7, 1, Sample.hash(0), 5, 6 << 20));

        JsonNode page =
                replica.get("/v1/blocks/7/transactions?order=desc").json().get("data");

        assertThat(page.findValuesAsString("index")).containsExactly("4", "3", "2");
        assertThat(page.get("next").isString()).isTrue();
    }

    @Test
    void theBlockAtEachTimeIsFound() throws IOException {
        long[] times = {10, 10, 12, 13, 13, 13, 14, 50, 51, 51, 90};
        replica.gate.moveTo(IntStream.range(0, times.length)
                .mapToObj(i -> at(i, times[i], List.of()))
                .toArray(Block[]::new));

        for (long time : LongStream.range(8, 93).toArray()) {
            long upTo = LongStream.of(times).filter(each -> each <= time).count();
            long below = LongStream.of(times).filter(each -> each < time).count();
            assertThat(heightAt("time=" + time)).isEqualTo(upTo - 1);
            assertThat(heightAt("closest=after&time=" + time)).isEqualTo(below == times.length ? -1 : below);
        }
    }

    @Test
    void aLargeBlocksPaymentsComeWholeThroughAGatewayEachTime() throws Exception {
        replica.gate.moveTo(A7, Sample.block(8, 1, A7.hash(), 2 * 16_384 + 10, 100));
        try (TestGateway gateway = TestGateway.inFrontOf(replica);
                HttpClient client = HttpClient.newHttpClient()) {
            var request = HttpRequest.newBuilder(
                            URI.create("http://127.0.0.1:" + gateway.port() + "/v1/blocks/8/payments"))
                    .build();
            for (int i = 0; i < 4; i++) {
                var response = client.send(request, HttpResponse.BodyHandlers.ofString());

                assertThat(response.headers().firstValue("Transfer-Encoding")).contains("chunked");
                // The second transaction fails, and the third has no recipient.
                assertThat(RpcFixture.JSON
                                .readTree(response.body())
                                .at("/data/items")
                                .findValuesAsString("index"))
                        .isEqualTo(IntStream.range(0, 2 * 16_384 + 10)
                                .filter(index -> index == 0 || index > 2)
                                .mapToObj(Integer::toString)
                                .toList());
            }
        }
    }

    @Test
    void aSearchThatFindsLittleEndsItsPagesEarlyAndMissesNothing() throws IOException {

        List<Transaction> transactions = IntStream.range(0, 5_000)
                .mapToObj(i -> new Transaction(
                        new Hash(2, 0, 0, i),
                        Sample.ALICE,
                        Sample.BOB,
                        Amount.ZERO,
                        Amount.ZERO,
                        i,
                        true,
                        Bytes.EMPTY,
                        RpcFixture.bytes("{'logs':[{'address':'%s','topics':['%s','%s']}]}"
                                .formatted(Sample.BOB, Sample.hash(i % 2_400 == 0 ? 1 : 2), Sample.hash(3)))))
                .toList();
        replica.gate.moveTo(new Block(7, A7.hash(), A7.parent(), 0, transactions, List.of(), RpcFixture.bytes("{}")));
        String target = "/v1/logs?address=%s&topic0=%s&topic1=%s".formatted(Sample.BOB, Sample.hash(1), Sample.hash(3));

        assertThat(replica.get(target).json().at("/data/items")).hasSize(1);
        assertThat(all(target)).map(item -> item.get("index").intValue()).containsExactly(4_800, 2_400, 0);
        assertNextNames(target, 7, 4_800);
    }

    /** A cursor below the last item would outlast a fork that removes that item. */
    private void assertNextNames(String target, long height, int index) throws IOException {
        var next = ByteBuffer.wrap(
                Base64.getUrlDecoder().decode(replica.get(target).at("/data/next")));
        assertThat(next.getLong(1)).isEqualTo(height);
        assertThat(next.getInt(1 + Long.BYTES + Hash.BYTES)).isEqualTo(index);
    }

    private long heightAt(String query) throws IOException {
        return replica.get("/v1/blocks/at?" + query).json().at("/data/height").asLong(-1);
    }

    private static Block at(long height, long time, List<Transaction> transactions) {
        return new Block(
                height,
                new Hash(1, 0, 0, height),
                new Hash(1, 0, 0, height - 1),
                time,
                transactions,
                List.of(),
                Bytes.EMPTY);
    }

    private List<JsonNode> all(String target) throws IOException {
        List<JsonNode> items = new ArrayList<>();
        for (String cursor = ""; cursor != null; ) {
            JsonNode page = replica.get(target + "&cursor=" + cursor).json().required("data");
            page.get("items").forEach(items::add);
            cursor = page.get("next").stringValue(null);
        }
        return items;
    }
}
