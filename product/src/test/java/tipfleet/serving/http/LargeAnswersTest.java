package tipfleet.serving.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tipfleet.serving.api.Sample.A7;
import static tipfleet.serving.api.Sample.A8;

import java.io.IOException;
import java.io.InputStream;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.runtime.net.Mappers;
import tipfleet.runtime.net.Transport;
import tipfleet.serving.api.Sample;
import tipfleet.serving.rpc.JsonRpc;
import tools.jackson.databind.JsonNode;

/** Answers that are compressed, or too large to make in one piece. */
class LargeAnswersTest {
    private static final int TRANSACTIONS = 2_000;

    /** 30 MB of logs, one to a transaction, each with its transaction's index as its own. */
    private static final Block HEAVY = heavy();

    private static final Block B8 = Sample.block(8, 0xb8, A7.hash(), 0, 0);

    @AutoClose
    private final TestServer replica = new TestServer();

    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @AfterEach
    void hangUp() {
        client.shutdownNow();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            eth_getLogs          | {}            | /result              | logIndex
            eth_getBlockReceipts | "latest"      | /result              | transactionIndex
            eth_getBlockByNumber | "latest",true | /result/transactions | transactionIndex
            """)
    void allOfOneBlockCanBeHadWhateverItsSize(String method, String params, String list, String index)
            throws Exception {
        replica.gate.moveTo(A7, A8, HEAVY);

        HttpResponse<InputStream> plain = post(call(method, params), "identity");
        byte[] body = plain.body().readAllBytes();

        assertThat(plain.headers().firstValue("Ledger-Block")).contains("9:" + HEAVY.hash());
        assertThat(body.length).isGreaterThan(30_000_000);
        assertThat(Mappers.JSON.readTree(body).at(list))
                .map(item -> Integer.decode(item.get(index).stringValue()))
                .isEqualTo(IntStream.range(0, TRANSACTIONS).boxed().toList());
        assertThat(new GZIPInputStream(post(call(method, params), "gzip").body()).readAllBytes())
                .isEqualTo(body);
    }

    @Test
    void aResultKeepsToItsBlockWhenTheTipMovesOn() throws Exception {
        replica.gate.moveTo(A7, A8, HEAVY);
        InputStream body = post(call("eth_getLogs", "{}"), "identity").body();

        replica.gate.moveTo(A7, A8, HEAVY, Sample.block(10, 1, HEAVY.hash(), 0, 0));

        assertThat(Mappers.JSON.readTree(body).get("result")).hasSize(TRANSACTIONS);
    }

    @Test
    void aResultWhoseBlockIsAbandonedMidwayIsFinished() throws Exception {
        replica.gate.moveTo(A7, A8, HEAVY);
        byte[] whole = post(call("eth_getLogs", "{}"), "identity").body().readAllBytes();
        InputStream body = post(call("eth_getLogs", "{}"), "identity").body();

        replica.gate.moveTo(A7, B8);

        assertThat(Arrays.equals(body.readAllBytes(), whole)).isTrue();
    }

    @Test
    void aResultWhoseAbandonedBlockIsGoneIsCutAndHttpShowsIt() throws Exception {
        Duration minute = Duration.ofMinutes(1);
        var hasty = new QueryLimits(9, 1 << 20, 64 << 20, minute, Duration.ofMillis(400), minute);
        try (TestServer forked = new TestServer(hasty, new JsonRpc())) {
            forked.gate.moveTo(A7, A8, HEAVY);
            Wire begun = forked.connect().send(Wire.post("/rpc", call("eth_getLogs", "{}")));
            assertThat(begun.readHead().status()).isEqualTo(200);

            forked.gate.moveTo(A7, B8);
            forked.gate.stored.remove(HEAVY.hash());

            assertThat(new String(begun.rest(), UTF_8).endsWith("\r\n0\r\n\r\n"))
                    .as("has its last chunk")
                    .isFalse();
            assertThat(forked.metrics()).contains("unfinished_result");
        }
    }

    @Test
    void aResultThatCannotBeFinishedCannotPassForWhole() throws Exception {
        replica.gate.moveTo(A7, A8, Sample.logged(9, 1, A8.hash(), 17 << 20, 49 << 20));
        String call = call("eth_getLogs", "{}");
        Wire old = replica.connect().send(Wire.post("/rpc", call).replace("HTTP/1.1", "HTTP/1.0"));

        assertThat(old.readHead().status()).isEqualTo(200);
        assertThatThrownBy(old::rest).isInstanceOf(SocketException.class);
        assertThatThrownBy(post(call, "identity").body()::readAllBytes).isInstanceOf(IOException.class);
        assertThat(replica.metrics()).contains("unfinished_result");
    }

    @Test
    void overHttp10AResultWhoseServerDiesCannotPassForWhole() throws Exception {
        TestServer dying = new TestServer();
        dying.gate.moveTo(A7, A8, HEAVY);
        try (Wire old = dying.connect()) {
            old.send(Wire.post("/rpc", call("eth_getLogs", "{}")).replace("HTTP/1.1", "HTTP/1.0"));
            assertThat(old.readHead().status()).isEqualTo(200);

            // This closes the sockets as the end of the process would, with no last word from the server.
            Transport.stop(dying.loops);

            assertThatThrownBy(old::rest).isInstanceOf(SocketException.class);
        }
    }

    @Test
    void overHttp10AWholeResultEndsWithoutAReset() throws Exception {
        replica.gate.moveTo(A7, A8, HEAVY);
        Wire old = replica.connect()
                .send(Wire.post("/rpc", call("eth_getLogs", "{}")).replace("HTTP/1.1", "HTTP/1.0"));
        old.readHead();

        assertThat(Mappers.JSON.readTree(old.rest()).get("result").size()).isEqualTo(TRANSACTIONS);
    }

    @Test
    void aLargeTransactionMayFollowOthersThatNearlyFillAPart() throws Exception {
        replica.gate.moveTo(A7, A8, Sample.logged(9, 1, A8.hash(), 15 << 20, 36 << 20));

        assertThat(post(call("eth_getLogs", "{}"), "identity").body().readAllBytes().length)
                .isGreaterThan(51 << 20);
    }

    @Test
    void withNoRoomALargeResultIsRefusedAndThoseThatHaveBegunArriveWhole() throws Exception {
        replica.gate.moveTo(A7, A8, HEAVY);
        List<HttpResponse<InputStream>> responses = new ArrayList<>();
        for (int i = 0; i < 9; i++) {
            responses.add(post(call("eth_getLogs", "{}"), "identity"));
        }
        Wire another = replica.connect("127.0.0.2").send(Wire.post("/rpc", call("eth_getLogs", "{}")));

        assertThat(another.readHead().status()).isEqualTo(200);
        // Each has a part of just over 16 MiB, so the 128 MiB have room for seven.
        assertThat(responses)
                .map(HttpResponse::statusCode)
                .containsExactly(200, 200, 200, 200, 200, 200, 200, 429, 429);
        for (HttpResponse<InputStream> response : responses.subList(0, 7)) {
            assertThat(Mappers.JSON.readTree(response.body()).get("result")).hasSize(TRANSACTIONS);
        }
        assertThat(post(call("eth_getLogs", "{}"), "identity").statusCode()).isEqualTo(200);
    }

    @Test
    void aClientThatHasClosedItsSideGetsEveryPartHoweverLateItReads() throws Exception {
        replica.gate.moveTo(A7, A8, HEAVY);
        post(call("eth_getLogs", "{}"), "identity").body().close();
        Wire wire = replica.connect().send(Wire.post("/rpc", call("eth_getLogs", "{}")));
        assertThat(wire.readHead().status()).isEqualTo(200);

        wire.socket.shutdownOutput();
        Thread.sleep(1700);

        String body = new String(wire.rest(), UTF_8);
        assertThat(body.length()).isGreaterThan(30_000_000);
        assertThat(body.substring(body.length() - 10)).isEqualTo("}]}\r\n0\r\n\r\n");
    }

    @Test
    void aBatchOfAThousandSearchesIsAnswered() throws Exception {
        replica.gate.moveTo(A7, A8, Sample.WITH_LOGS);
        String filter = "{'address':'%s','topics':[],'fromBlock':'0x7','toBlock':'0x9'}".formatted(Sample.BOB);
        String search = call("eth_getLogs", filter.replace('\'', '"') + " ".repeat(200));

        JsonNode replies =
                Mappers.JSON.readTree(post("[" + String.join(",", Collections.nCopies(1_000, search)) + "]", "identity")
                        .body());

        assertThat(replies).hasSize(1_000).allMatch(reply -> reply.get("result").size() == 3);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            gzip                    | true
            br;q=1.0, GZIP ; q=0.05 | true
            gzip;q=0                | false
            gzip;q=0.000, deflate   | false
            x-gzipped               | false
            """)
    void aLargePageIsCompressedOnRequestAndASmallOneNever(String accepted, boolean compressed) throws Exception {
        replica.gate.moveTo(Sample.block(0, 1, Sample.hash(0), 25, 10_000));
        String page = "/v1/blocks/0/transactions";

        HttpResponse<InputStream> response = send(HttpRequest.newBuilder(url(page)), accepted);
        InputStream body = compressed ? new GZIPInputStream(response.body()) : response.body();

        assertThat(response.headers().firstValue("Content-Encoding").isPresent())
                .isEqualTo(compressed);
        assertThat(new String(body.readAllBytes(), UTF_8))
                .isEqualTo(replica.get(page).body());
        assertThat(replica.get("/v1/tip", "Accept-Encoding: " + accepted).headers())
                .doesNotContainKey("Content-Encoding");
    }

    private static String call(String method, String params) {
        return "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"" + method + "\",\"params\":[" + params + "]}";
    }

    private URI url(String path) {
        return URI.create("http://127.0.0.1:" + replica.server.port() + path);
    }

    private HttpResponse<InputStream> post(String body, String accepted) throws IOException, InterruptedException {
        return send(HttpRequest.newBuilder(url("/rpc")).POST(HttpRequest.BodyPublishers.ofString(body)), accepted);
    }

    private HttpResponse<InputStream> send(HttpRequest.Builder request, String accepted)
            throws IOException, InterruptedException {
        return client.send(
                request.header("Accept-Encoding", accepted).build(), HttpResponse.BodyHandlers.ofInputStream());
    }

    private static Block heavy() {
        Bytes data = Bytes.wrap(new byte[7_500]);
        List<Transaction> transactions = IntStream.range(0, TRANSACTIONS)
                .mapToObj(i -> {
                    String logs = "{\"logs\":[{\"data\":\"%s\",\"logIndex\":\"0x%x\"}]}".formatted(data, i);
                    return new Transaction(
                            new Hash(0, 0, 0, i),
                            Sample.ALICE,
                            null,
                            Amount.ZERO,
                            Amount.ZERO,
                            i,
                            true,
                            data,
                            Bytes.wrap(logs.getBytes(UTF_8)));
                })
                .toList();
        return new Block(9, Sample.hash(0xd9), A8.hash(), 0, transactions, List.of(), Bytes.wrap("{}".getBytes(UTF_8)));
    }
}
