package tipfleet.lab.promises;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.lab.promises.HandLedger.address;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.promises.HandLedger.Block;
import tipfleet.lab.record.Reply;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The routes, statuses and files of the outside contract. The tests share one fleet, and each leaves it whole. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ContractIT {
    private static final int FORK_WINDOW = 16;
    private static final int AHEAD_OF_TIP = 64;

    private HandLedger ledger;
    private UpFleet fleet;
    private Block tip;

    @BeforeAll
    void up(@TempDir Path directory) throws IOException {
        ledger = new HandLedger();
        fleet = new UpFleet(directory.resolve("fleet"), "--replicas", 2, "--coordinators", 1, "--ledger", "none");
        tip = ledger.first(7);
        fleet.publish(tip);
        grow(tip, FORK_WINDOW + 4);
    }

    @AfterAll
    void down() {
        fleet.close();
    }

    @Test
    void fleetJsonIsPrivateAndNamesEachNodesJvmDataAndCommand() throws IOException {
        assertThat(Files.getPosixFilePermissions(fleet.directory().resolve("fleet.json")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThat(fleet.ids("replica")).containsExactly("replica-0", "replica-1");
        for (String id : fleet.ids()) {
            JsonNode node = fleet.node(id);
            assertThat(ProcessHandle.of(node.path("pid").asLong())
                            .orElseThrow()
                            .info()
                            .command())
                    .hasValueSatisfying(command -> assertThat(command).endsWith("/java"));
            assertThat(Path.of(node.at("/command/0").asString())).isAbsolute();
            assertThat(fleet.data(id)).isAbsolute().isDirectory();
            assertThat(fleet.url(id)).hasHost("127.0.0.1");
        }
    }

    @Test
    void upPrintsAStatusLinkThatHasTheToken() {
        String token = Http.JSON
                .readTree(fleet.directory().resolve("fleet.json"))
                .path("token")
                .asString();

        UpFleet.eventually(
                () -> Files.readString(fleet.output()),
                output -> output.contains(fleet.url("coordinator-0") + "/#token=" + token + "\n"));
    }

    @Test
    void theCoordinatorShowsTheFleetOnlyToWhoHasTheToken() throws Exception {
        JsonNode view = fleet.awaitView(
                "coordinator-0",
                seen -> seen.at("/tip/hash").asString("").equals(tip.hash())
                        && seen.path("replicas").findValuesAsString("state").equals(List.of("serving", "serving")));

        assertThat(view.path("leader").asString()).isEqualTo("coordinator-0");
        assertThat(view.at("/tip/height").asLong()).isEqualTo(tip.height());
        assertThat(Http.get(fleet.url("coordinator-0").resolve("/v1/fleet")).status())
                .isEqualTo(401);
    }

    @Test
    void aBlockWithAWrongTokenOrAMalformedFieldIsRefusedAndLeavesNoTrace() throws Exception {
        Block block = ledger.after(tip, 2);
        HttpRequest.Builder stranger = fleet.authorized(fleet.feed(), "/v1/blocks")
                .setHeader("Authorization", "Bearer wrong")
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(block.toString()));

        assertThat(Http.send(stranger).status()).isEqualTo(401);
        assertThat(fleet.post("", block.toString().substring(0, 200)).status()).isEqualTo(400);
        assertMalformed(block, "parent", json -> json.remove("parent"));
        assertMalformed(block, "height", json -> json.put("height", -1));
        assertMalformed(block, "hash", json -> json.put("hash", "0x12"));
        assertMalformed(block, "value", json -> first(json, "transactions").put("value", "1" + "0".repeat(78)));
        assertMalformed(block, "status", json -> first(json, "transactions").put("status", "maybe"));
        assertMalformed(block, "balance", json -> first(json, "accounts").put("balance", "-1"));
        assertMalformed(
                block, "transaction", json -> ((ArrayNode) json.get("transactions")).add(first(json, "transactions")));
        assertMalformed(block, "account", json -> ((ArrayNode) json.get("accounts")).add(first(json, "accounts")));
        assertThat(fleet.offer("", changed(block, json -> json.put("height", tip.height() + 2)))
                        .status())
                .isIn(400, 409);

        serve(block);
    }

    @Test
    void conflictsAreNamedAndTheFleetServesOn() {
        assertConflict(ledger.after(ledger.after(tip)), "unknown_parent");
        assertConflict(changed(tip, json -> json.put("time", 1)), "conflicting_block");

        Block oldest = tip.chain().toList().getLast();
        assertConflict(changed(oldest, json -> json.put("time", 1)), "conflicting_block");
        fleet.publish(oldest);
        assertThat(query("/v1/tip").at("/data/hash")).isEqualTo(tip.hash());
    }

    @Test
    void aForkPastTheWindowRaisesAnAlarmAndCanGoOnInANewFleet(@TempDir Path directory) throws Exception {
        Block common = tip.ancestor(FORK_WINDOW + 1);
        Block fork = ledger.after(common);
        assertConflict(fork, "fork_too_deep");
        fleet.awaitView("coordinator-0", view -> view.path("alarms").toString().contains("fork"));
        assertThat(query("/v1/tip").at("/data/hash")).isEqualTo(tip.hash());

        Path chain = Files.writeString(
                directory.resolve("chain.json"),
                fleet.export("--chain", common.hash()).out());
        try (var next =
                new UpFleet(directory.resolve("next"), "--replicas", 1, "--coordinators", 1, "--ledger", "none")) {
            Launcher.Result published = Launcher.run("publish", "--dir", next.directory(), chain);
            assertThat(published.status()).as(published.err()).isZero();
            next.publishAndAwaitTip(fork);

            Question history = Question.history(address(0), 100);
            assertThat(history.problemWith(next.query("replica-0", history.path()), fork))
                    .isEmpty();
        }
    }

    @Test
    void aRequestOverTheSizeLimitIsRefusedBeforeItsBodyIsSent() throws IOException {
        URI feed = fleet.url(fleet.feed());
        String authorization = fleet.authorized(fleet.feed(), "/")
                .build()
                .headers()
                .firstValue("Authorization")
                .orElseThrow();
        try (Socket socket = new Socket(feed.getHost(), feed.getPort())) {
            socket.setSoTimeout((int) Http.PATIENCE.toMillis());
            socket.getOutputStream()
                    .write(("POST /v1/blocks HTTP/1.1\r\nHost: feed\r\nAuthorization: " + authorization
                                    + "\r\nContent-Type: application/json\r\nContent-Length: 300000000\r\n\r\n")
                            .getBytes(US_ASCII));

            assertThat(new String(socket.getInputStream().readNBytes(12), US_ASCII))
                    .isEqualTo("HTTP/1.1 413");
        }
    }

    @Test
    void whileTheTipIsHeldTheFeedPushesBackYetTakesAForkAndTheFleetCatchesUp() throws Exception {
        Block held = tip;
        Block head = tip;
        Block fork;
        // With one of two replicas paused and the other's imports stalled, nobody gets a new block.
        fleet.kill("replica-0");
        fleet.restart("replica-0", "--drills");
        query("/v1/tip");
        fleet.stallImports("replica-0", Duration.ofMinutes(10));
        fleet.pause("replica-1");
        try {
            for (int i = 0; i < AHEAD_OF_TIP; i++) {
                head = ledger.after(head);
                fleet.publish(head);
            }
            assertThat(fleet.post("", ledger.after(head).toString()).status()).isEqualTo(429);
            fork = ledger.after(head.ancestor(6));
            fleet.publish(fork);
            assertThat(query("/v1/tip").at("/data/hash")).isEqualTo(held.hash());
        } finally {
            fleet.stallImports("replica-0", Duration.ZERO);
            fleet.resume("replica-1");
        }
        grow(fork, 1);

        assertThat(fleet.query("replica-1", "/v1/blocks/" + fork.hash()).status())
                .isEqualTo(200);
    }

    @Test
    void contentIsComparedAfterParsingAndHexIsWrittenInLowerCase() throws Exception {
        Block block = ledger.after(tip, 4);
        String shouted = shout(block.json().toPrettyString().replaceAll(",\\s*\"data\" : \"0x\"", ""));

        assertThat(fleet.offer("?wait=tip", shouted).status()).isEqualTo(202);
        serve(block);
        String payment = block.transactions().getFirst().path("hash").asString();
        for (Question question : List.of(
                Question.block(block.hash()),
                Question.blockTransactions(block.hash(), 100),
                Question.transaction(payment),
                Question.history(address(1), 5))) {
            assertThat(question.problemWith(query(shout(question.path())), tip)).isEmpty();
        }
        assertThat(Http.JSON.readTree(fleet.export(shout(block.hash())).out())).isEqualTo(block.json());
    }

    @Test
    void aMalformedQueryNamesNoBlock() {
        String history = "/v1/accounts/" + address(0) + "/transactions";
        for (String path : List.of(
                "/v1/blocks/-1",
                "/v1/blocks/0x12",
                "/v1/blocks/" + "9".repeat(30) + "x",
                "/v1/transactions/" + address(0),
                "/v1/accounts/0xzz",
                "/v1/accounts",
                Question.accounts(Collections.nCopies(101, address(0))).path(),
                history + "?limit=0",
                history + "?limit=1001",
                history + "?cursor=nonsense")) {
            Http response = query(path);
            assertThat(response.status()).as(path).isEqualTo(400);
            assertThat(response.at("/error/code")).isEqualTo("bad_request");
            assertThat(response.json().has("block")).isFalse();
            assertThat(response.header("Ledger-Block")).isNull();
        }
    }

    @Test
    void theLimitsOfQueriesAreTheContracts() {
        serve(ledger.after(tip, 30));
        Question hundred = Question.accounts(Collections.nCopies(100, address(2)));

        assertThat(hundred.problemWith(query(hundred.path()), tip)).isEmpty();
        assertThat(query("/v1/blocks/" + tip.height() + "/transactions").json().at("/data/items"))
                .hasSize(25);
        assertThat(walk("/v1/blocks/" + tip.hash() + "/transactions?limit=7", null, () -> {}))
                .isEqualTo(hashes(tip.transactions()));
    }

    @Test
    void aCursorWalksHistoryOnAnyReplicaWhileTheLedgerGrowsAndForksAboveIt() {
        Block start = tip;
        List<String> expected = hashes(Question.wholeHistory(start, address(0)));
        String path = Question.history(address(0), 9).path();
        Http firstPage = query(path);

        List<String> walked = new ArrayList<>(hashes(firstPage.json().at("/data/items")));
        walked.addAll(walk(path, firstPage.at("/data/next"), () -> grow(start, 2)));

        assertThat(walked).hasSizeGreaterThan(9).isEqualTo(expected);
    }

    @Test
    void aCursorIntoAnAbandonedBlockIsAConflictUntilItsBranchReturns() throws Exception {
        Block abandoned = serve(ledger.after(tip, 12));
        String path = Question.history(address(0), 1).path();
        String secondPage = path + "&cursor=" + query(path).at("/data/next");
        JsonNode expected = query(secondPage).json().path("data");

        serve(ledger.after(abandoned.parent(), 12));
        Http conflict = query(secondPage);
        assertThat(conflict.status()).isEqualTo(409);
        assertThat(conflict.at("/error/code")).isEqualTo("cursor_abandoned");
        assertThat(conflict.reply()).isInstanceOf(Reply.Answer.class);
        assertThat(query("/v1/blocks/" + abandoned.hash()).status()).isEqualTo(404);
        assertThat(Http.JSON.readTree(fleet.export(abandoned.hash()).out())).isEqualTo(abandoned.json());

        serve(ledger.after(abandoned));
        assertThat(query(secondPage).json().path("data")).isEqualTo(expected);
    }

    @Test
    void aWholeJsonRpcBatchIsAnsweredFromTheTip() throws Exception {
        String call = "{\"jsonrpc\":\"2.0\",\"id\":%d,\"method\":\"eth_blockNumber\"}";
        Http batch = UpFleet.eventually(
                () -> Http.send(HttpRequest.newBuilder(fleet.url("replica-1").resolve("/rpc"))
                        .header("Content-Type", "application/json")
                        .POST(HttpRequest.BodyPublishers.ofString(
                                "[" + call.formatted(1) + "," + call.formatted(2) + "]"))),
                response -> response.status() != 429);

        assertThat(batch.json()).hasSize(2).allSatisfy(reply -> {
            assertThat(reply.propertyNames()).containsExactly("jsonrpc", "id", "result");
            assertThat(reply.path("result").asString()).isEqualTo("0x" + Long.toHexString(tip.height()));
        });
    }

    @Test
    void exportingABlockThatNeverWasFailsAndPrintsNoBlock() throws Exception {
        Launcher.Result result = fleet.export(HandLedger.paymentHash(1));

        assertThat(result.status()).isNotZero();
        assertThat(result.out()).isEmpty();
        assertThat(result.err()).isNotBlank().doesNotContain("Exception");
    }

    /** Follows cursors to the last page, taking the replicas in turn. */
    private List<String> walk(String path, String firstCursor, Runnable betweenPages) {
        List<String> items = new ArrayList<>();
        String cursor = firstCursor;
        for (int page = 0; page == 0 || cursor != null; page++) {
            betweenPages.run();
            JsonNode data = fleet.query("replica-" + page % 2, cursor == null ? path : path + "&cursor=" + cursor)
                    .json()
                    .required("data");
            items.addAll(hashes(data.path("items")));
            cursor = data.required("next").isNull() ? null : data.path("next").asString();
        }
        return items;
    }

    private static List<String> hashes(Iterable<JsonNode> transactions) {
        List<String> hashes = new ArrayList<>();
        transactions.forEach(transaction -> hashes.add(transaction.path("hash").asString()));
        return hashes;
    }

    private void assertMalformed(Block block, String field, Consumer<ObjectNode> change) {
        Http response = fleet.offer("", changed(block, change));
        assertThat(response.status()).as(field).isEqualTo(400);
        assertThat(response.at("/error/message")).contains(field);
    }

    private void assertConflict(Object block, String code) {
        Http response = fleet.offer("", block);
        assertThat(response.status()).as(code).isEqualTo(409);
        assertThat(response.at("/error/code")).isEqualTo(code);
    }

    private static ObjectNode changed(Block block, Consumer<ObjectNode> change) {
        ObjectNode json = block.json().deepCopy();
        change.accept(json);
        return json;
    }

    private static ObjectNode first(ObjectNode json, String list) {
        return (ObjectNode) json.get(list).get(0);
    }

    private static String shout(String text) {
        return Pattern.compile("(?<=0x)[0-9a-f]+")
                .matcher(text)
                .replaceAll(hex -> hex.group().toUpperCase(Locale.ROOT));
    }

    private Http query(String path) {
        return fleet.query("replica-0", path);
    }

    private void grow(Block from, int length) {
        tip = fleet.publishBranch(ledger, from, length);
    }

    private Block serve(Block block) {
        fleet.publishAndAwaitTip(block);
        tip = block;
        return block;
    }
}
