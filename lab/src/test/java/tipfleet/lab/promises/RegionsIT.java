package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.lab.promises.UpFleet.eventually;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.net.http.WebSocketHandshakeException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.promises.HandLedger.Block;

/** Two fleets of one ledger. A client moves from east to west with {@code Ledger-After}. Each test leaves both at the ledger's head. */
class RegionsIT {
    private static final List<String> FRONTS = List.of("gateway-0", "replica-0");
    private static final HandLedger LEDGER = new HandLedger();
    private static UpFleet east;
    private static UpFleet west;
    private static Block head;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        east = new UpFleet(folder.resolve("east"), "--ledger", "none", "--replicas", 1, "--coordinators", 1);
        west = new UpFleet(folder.resolve("west"), "--ledger", "none", "--replicas", 1, "--coordinators", 1);
        head = LEDGER.first(1);
        List.of(east, west).forEach(fleet -> fleet.publishAndAwaitTip(head));
        // Checked here, since a test's finalized mark would let it pass too.
        assertAnswered("0:" + head.json().path("parent").stringValue(), head);
    }

    @AfterAll
    static void stop() {
        east.close();
        west.close();
    }

    @Test
    void everyInterfaceOfAFleetThatIsBehindRefusesUntilItHasTheBlock() throws Exception {
        head = LEDGER.after(head);
        String seen = servedInTheEast(head);

        assertRefused(seen);
        for (String front : FRONTS) {
            assertThat(eventually(
                                    () -> rpc(front, seen),
                                    reply -> reply.status() == 200
                                            || reply.text().contains("ahead_of_tip"))
                            .status())
                    .isEqualTo(429);
            assertThat(firstEventId(front, seen)).isNull();
            assertThat(handshakeStatus(front, seen)).isEqualTo(503);
        }

        west.publish(head);

        assertAnswered(seen, head);
        for (String front : FRONTS) {
            assertThat(eventually(() -> rpc(front, seen), reply -> reply.status() == 200)
                            .header("Ledger-Block"))
                    .isEqualTo(name(head));
            eventually(() -> "" + firstEventId(front, seen), id -> id.endsWith(name(head)));
            eventually(() -> handshakeStatus(front, seen), status -> status == 101);
        }
    }

    @Test
    void aLongerBranchThatWasAbandonedIsNotNewerAndAShorterOneThatReplacedItIs() {
        Block longer = LEDGER.after(LEDGER.after(head));
        List.of(east, west).forEach(fleet -> fleet.publish(longer.parent()));
        west.publishAndAwaitTip(longer);
        String abandoned = servedInTheEast(longer);
        head = LEDGER.after(head);

        assertRefused(servedInTheEast(head));

        west.publishAndAwaitTip(head);
        assertAnswered(name(head), head);
        // The ledger could still return to it by a rewind.
        extendBoth(17);
        assertRefused(abandoned);
        finalizeBoth(longer.height());
        assertAnswered(abandoned, head);
    }

    @Test
    void aClientThatHasNotMovedIsAnsweredAsSoonAsAForkHasTakenItsBlock() {
        Block abandoned = LEDGER.after(head);
        west.publishAndAwaitTip(abandoned);
        String token = west.query("gateway-0", "/v1/tip").header("Ledger-Token");
        extendBoth(2);

        for (String front : FRONTS) {
            assertThat(untilDecided(front, token).header("Ledger-Block")).isEqualTo(name(head));
            eventually(() -> handshakeStatus(front, token), status -> status == 101);
        }
        assertRefused(name(abandoned));
    }

    @Test
    void everyAnswerThatNamesABlockHasTheFleetsToken() {
        String token = west.query("gateway-0", "/v1/tip").header("Ledger-Token");
        List<String> paths = List.of(
                "/v1/tip",
                "/v1/blocks/999999",
                "/v1/stream",
                "/api?module=account&action=balance&address=0x" + "11".repeat(20),
                "/api?module=proxy&action=eth_blockNumber");

        assertThat(east.query("gateway-0", "/v1/tip").header("Ledger-Token")).isNotEqualTo(token);
        for (String front : FRONTS) {
            for (String path : paths) {
                assertThat(eventually(() -> tokenInHeadOf(front, path), Optional::isPresent))
                        .as(path)
                        .contains(token);
            }
            assertThat(eventually(() -> rpc(front, token), reply -> reply.status() == 200)
                            .header("Ledger-Token"))
                    .isEqualTo(token);
        }
    }

    /** The heads are A, B, A. The west is still at the first A when the client comes with the second. */
    @Test
    void aClientThatMovesWithATokenOfTheTipDoesNotGetTheRivalThatItHasLeft() {
        Block rival = LEDGER.after(head);
        head = LEDGER.after(head);
        west.publishAndAwaitTip(head);
        east.publishAndAwaitTip(rival);
        String token = servedInTheEast(head);

        for (String front : FRONTS) {
            assertThat(untilDecided(front, token).header("Ledger-Token")).isEqualTo(token);
            assertThat(untilDecided(front, name(head)).header("Ledger-Token")).isEqualTo(name(head));
        }
        west.publishAndAwaitTip(rival);
        assertRefused(token);
        extendBoth(1);
        assertAnswered(token, head);
    }

    @Test
    void aFleetThatHasNotHeardOfAReturnDoesNotAnswerFromTheRival() {
        Block rival = LEDGER.after(head);
        head = LEDGER.after(head);
        west.publishAndAwaitTip(head);
        assertAnswered(name(head), head);
        west.publishAndAwaitTip(rival);
        String seen = servedInTheEast(head);

        assertRefused(seen);
        extendBoth(1);
        assertAnswered(seen, head);
    }

    @Test
    void aBlockThatThisFleetOnlyStagedCountsOnceItsHeightIsFinalized() {
        Block rival = LEDGER.after(head);
        String seen = servedInTheEast(rival);
        assertThat(west.offer("?head=false", rival).status()).isEqualTo(202);

        extendBoth(17);
        assertRefused(seen);
        finalizeBoth(rival.height());
        assertAnswered(seen, head);
    }

    @Test
    void aMalformedHeaderIsABadRequest() throws Exception {
        for (String text : List.of("", "7", head.hash(), "-1:" + head.hash(), name(head) + ", " + name(head))) {
            Http reply = Http.send(request("gateway-0", "/v1/tip", text));

            assertThat(reply.status()).as(text).isEqualTo(400);
            assertThat(reply.text()).contains("Ledger-After");
        }
    }

    private static void extendBoth(int blocks) {
        for (int i = 0; i < blocks; i++) {
            head = LEDGER.after(head);
            List.of(east, west).forEach(fleet -> fleet.publishAndAwaitTip(head));
        }
    }

    private static void finalizeBoth(long height) {
        head = LEDGER.after(head);
        for (UpFleet fleet : List.of(east, west)) {
            assertThat(fleet.offer("?wait=tip&finalized=" + height, head).status())
                    .isLessThan(300);
        }
    }

    private static String servedInTheEast(Block block) {
        east.publishAndAwaitTip(block);
        return east.query("gateway-0", "/v1/tip").header("Ledger-Token");
    }

    private static void assertRefused(String seen) {
        for (String front : FRONTS) {
            Http reply = untilDecided(front, seen);
            assertThat(reply.status()).as(reply.text()).isEqualTo(503);
        }
    }

    private static Http untilDecided(String front, String seen) {
        return eventually(
                () -> Http.send(request(front, "/v1/tip", seen)),
                any -> any.status() != 503 || any.text().contains("ahead_of_tip"));
    }

    private static void assertAnswered(String seen, Block tip) {
        for (String front : FRONTS) {
            Http reply = eventually(() -> Http.send(request(front, "/v1/tip", seen)), any -> any.status() != 503);
            assertThat(reply.header("Ledger-Block")).isEqualTo(name(tip));
            assertThat(reply.text()).isEqualTo(west.query(front, "/v1/tip").text());
        }
    }

    private static Http rpc(String front, String seen) throws IOException, InterruptedException {
        return Http.send(request(front, "/rpc", seen)
                .POST(HttpRequest.BodyPublishers.ofString(
                        "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"eth_blockNumber\"}")));
    }

    private static Optional<String> tokenInHeadOf(String front, String path) throws IOException, InterruptedException {
        HttpRequest request =
                HttpRequest.newBuilder(west.url(front).resolve(path)).build();
        HttpResponse<InputStream> response = Http.CLIENT.send(request, HttpResponse.BodyHandlers.ofInputStream());
        response.body().close();
        return response.headers().firstValue("Ledger-Token");
    }

    private static String firstEventId(String front, String seen) throws IOException, InterruptedException {
        try (Stream<String> lines = Http.CLIENT
                .send(request(front, "/v1/stream", seen).build(), HttpResponse.BodyHandlers.ofLines())
                .body()) {
            return lines.filter(line -> line.startsWith("id:")).findFirst().orElse(null);
        }
    }

    private static int handshakeStatus(String front, String seen) throws InterruptedException {
        URI url = URI.create("ws://" + west.url(front).getAuthority() + "/rpc");
        try {
            Http.CLIENT
                    .newWebSocketBuilder()
                    .header("Ledger-After", seen)
                    .buildAsync(url, new WebSocket.Listener() {})
                    .get()
                    .abort();
            return 101;
        } catch (ExecutionException e) {
            return ((WebSocketHandshakeException) e.getCause()).getResponse().statusCode();
        }
    }

    private static HttpRequest.Builder request(String front, String path, String seen) {
        return HttpRequest.newBuilder(west.url(front).resolve(path)).header("Ledger-After", seen);
    }

    private static String name(Block block) {
        return block.height() + ":" + block.hash();
    }
}
