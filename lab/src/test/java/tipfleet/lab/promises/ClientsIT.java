package tipfleet.lab.promises;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.lab.fleet.Child;
import tipfleet.lab.fleet.Chromium;
import tipfleet.lab.promises.HandLedger.Block;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Other people's clients, through a gateway. Needs {@code chromium}, and the programs built in lab/src/test/wallets. */
@Tag("tools")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ClientsIT {
    private static final Path PROGRAMS =
            Path.of(System.getProperty("tipfleet.home", "."), "lab/src/test/wallets/target");
    private static final String GATEWAY = "gateway-0";
    private static final String EXCHANGE = HandLedger.address(1);

    /** The ledger finalizes a block that has this many above it. */
    private static final int FINALITY = 7;

    private final HandLedger ledger = new HandLedger();
    private final Random random = new Random(1);
    private Path folder;
    private UpFleet fleet;
    private Block tip;
    private long finalized;

    @BeforeAll
    void start(@TempDir Path temporary) throws IOException {
        folder = temporary;
        fleet = new UpFleet(folder.resolve("fleet"), "--replicas", 2, "--coordinators", 1, "--ledger", "none");
        publish(ledger.first(0), "?wait=tip");
        grow(FINALITY);
    }

    @AfterAll
    void stop() {
        fleet.close();
    }

    @Test
    void aClientGeneratedFromTheOpenApiFileReadsEveryQuery() throws Exception {
        publish(ledger.after(tip, 3), "?wait=tip");
        fleet.query(GATEWAY, "/v1/tip");

        try (Child client = node("generated-client.js", fleet.url(GATEWAY))) {
            assertThat(client.awaitExit(0)).contains("every query has its types");
        }
    }

    /** So many addresses take a stream of payments, a post for each block, or all of each block's payments. */
    @ParameterizedTest
    @ValueSource(ints = {100, 10_000, 10_001})
    @SuppressWarnings("try") // The watcher only has to be running.
    void aWatcherCreditsEachDepositOnceThroughForksAndRestarts(int count) throws Exception {
        Path books = folder.resolve("books-" + count + ".json");
        Path addresses = Files.write(
                folder.resolve("addresses"),
                Stream.concat(Stream.of(EXCHANGE), IntStream.range(1, count).mapToObj(i -> HandLedger.address(100 + i)))
                        .toList());
        long start = tip.height();
        try (Child watcher = node("deposits.js", fleet.url(GATEWAY), addresses, books)) {
            await().atMost(Child.PATIENCE).until(() -> Files.exists(books));
            grow(FINALITY);
            growAndFork(4);
            grow(3);
            awaitDeposits(books, start);

            fleet.kill(GATEWAY);
            fork(3);
            growAndFork(2);
            fleet.restart(GATEWAY);
            growAndFork(2);
            grow(3);
            awaitDeposits(books, start);
        }
        // The branch that it last saw is abandoned, and then buried deep in settled history.
        fork(3);
        grow(70);
        try (Child watcher = node("deposits.js", fleet.url(GATEWAY), addresses, books)) {
            growAndFork(2);
            List<String> expected = blocksAbove(start)
                    .filter(block -> block.height() <= finalized)
                    .flatMap(ClientsIT::deposits)
                    .toList();

            await().atMost(Child.PATIENCE)
                    .untilAsserted(() -> assertThat(Http.JSON.readTree(books).get("credited"))
                            .map(JsonNode::asString)
                            .isEqualTo(expected));
            assertThat(expected).hasSizeGreaterThan(50).doesNotHaveDuplicates();
            assertThat(Http.JSON.readTree(books).get("undone").intValue()).isPositive();
        }
    }

    @Test
    void aWatcherLeavesASilentStreamAndStopsAtALostLedger() throws Exception {
        Path addresses = Files.writeString(folder.resolve("addresses"), EXCHANGE + "\n");
        Path books = Files.writeString(
                folder.resolve("begun.json"),
                "{\"checkpoint\": {\"height\": %d, \"hash\": \"%s\"}}".formatted(tip.height(), tip.hash()));
        Iterator<String> streams = List.of(
                        ": and then silence\n\n",
                        "event: unavailable\ndata: {\"error\":{\"code\":\"no_replica\"}}\n\n",
                        "event: unavailable\ndata: {\"error\":{\"code\":\"ledger_lost\"}}\n\n")
                .iterator();
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    exchange.getResponseHeaders().add("Content-Type", "text/event-stream");
                    exchange.sendResponseHeaders(200, 0);
                    exchange.getResponseBody().write(streams.next().getBytes(StandardCharsets.UTF_8));
                    exchange.getResponseBody().flush();
                });
        server.start();
        try (Child watcher =
                node("deposits.js", "http://127.0.0.1:" + server.getAddress().getPort(), addresses, books)) {
            watcher.awaitExit(1);
            assertThat(watcher.output()).containsPattern("someone must look at this.*ledger_lost");
        } finally {
            server.stop(0);
        }
    }

    @Test
    void viemHearsEveryLogAndItsRemovalWhileAReplicaDies() throws Exception {
        fleet.query(GATEWAY, "/v1/tip");
        try (Child viem = node("subscriptions.js", "ws://" + fleet.url(GATEWAY).getAuthority() + "/rpc")) {
            await().atMost(Child.PATIENCE).until(() -> {
                grow(1);
                return viem.output().contains("log ") && viem.output().contains("head ");
            });
            grow(FINALITY);
            long start = tip.height() - FINALITY;

            growAndFork(3);
            fleet.kill("replica-0");
            growAndFork(3);
            fleet.restart("replica-0");
            List<String> expected = blocksAbove(start)
                    .flatMap(block -> block.transactions().stream()
                            .map(each -> block.hash() + " " + each.get("hash").asString()))
                    .toList();

            await().atMost(Child.PATIENCE)
                    .untilAsserted(() ->
                            assertThat(standing(viem.output(), start)).containsExactlyInAnyOrderElementsOf(expected));
            assertThat(viem.output()).contains("removed ");
        }
    }

    @Test
    @SuppressWarnings("try") // The browser only has to be running.
    void aBrowsersEventSourceOutlivesAnOutage() throws Exception {
        List<String> heard = new CopyOnWriteArrayList<>();
        HttpServer site = site(heard, """
                const stream = new EventSource("%s/v1/stream");
                for (const name of ["tip", "unavailable"])
                  stream.addEventListener(name, (event) => fetch(`/heard?${name}=${event.lastEventId}`));
                """.formatted(fleet.url(GATEWAY)));
        String page = "http://127.0.0.1:" + site.getAddress().getPort() + "/";
        try (Child browser = Child.start(folder, Chromium.command(folder.resolve("profile"), page))) {
            await().atMost(Child.PATIENCE).until(() -> heard.contains("tip=" + tip.height() + ":" + tip.hash()));

            fleet.ids("replica").forEach(fleet::kill);
            // The first ends the open stream, and each of the others is a reconnection that was refused.
            await().atMost(Child.PATIENCE)
                    .until(() -> heard.stream()
                                    .filter(event -> event.startsWith("unavailable"))
                                    .count()
                            >= 3);
            for (String replica : fleet.ids("replica")) {
                fleet.restart(replica);
            }
            grow(1);

            await().atMost(Child.PATIENCE).until(() -> heard.contains("tip=" + tip.height() + ":" + tip.hash()));
        } finally {
            site.stop(0);
        }
    }

    @Test
    void theGatewayPassesOnAResultInParts() throws Exception {
        Block large = ledger.after(tip, 3);
        large.transactions().forEach(payment -> ((ObjectNode) payment).put("data", "0x" + "ab".repeat(10 << 20)));
        publish(large, "?wait=tip");
        String call =
                "{'jsonrpc':'2.0','id':1,'method':'eth_getBlockByHash','params':['%s',true]}".formatted(tip.hash());

        Http reply = UpFleet.eventually(
                () -> Http.send(HttpRequest.newBuilder(fleet.url(GATEWAY).resolve("/rpc"))
                        .POST(HttpRequest.BodyPublishers.ofString(call.replace('\'', '"')))),
                response -> response.status() != 429);

        assertThat(reply.text().length()).isGreaterThan(60 << 20);
        assertThat(reply.text().split("\"transactionIndex\"", -1).length).isEqualTo(1 + 3);
        assertThat(reply.text().endsWith("}]}}")).isTrue();
        grow(1);
    }

    @Test
    void theGatewaySaysWhenTheFleetHasLostTheLedgerAndWhenItHasFoundIt() throws Exception {
        grow(20);
        Block rival = ledger.after(tip.ancestor(19));
        assertThat(fleet.offer("", rival).at("/error/code")).isEqualTo("fork_too_deep");

        await().atMost(Child.PATIENCE)
                .until(() -> fleet.query(GATEWAY, "/v1/tip").header("Ledger-Lost") != null);
        grow(1);
        await().atMost(Child.PATIENCE)
                .until(() -> fleet.query(GATEWAY, "/v1/tip").header("Ledger-Lost") == null);
    }

    /** Serves a page with that script, and collects the query strings that it sends to /heard. */
    private static HttpServer site(List<String> heard, String script) throws IOException {
        byte[] page = ("<!doctype html><script>" + script + "</script>").getBytes(UTF_8);
        HttpServer site = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        site.createContext("/", exchange -> {
            try (exchange) {
                heard.add(String.valueOf(exchange.getRequestURI().getQuery()));
                exchange.getResponseHeaders().set("Content-Type", "text/html");
                exchange.sendResponseHeaders(200, page.length);
                exchange.getResponseBody().write(page);
            }
        });
        site.start();
        return site;
    }

    /** The logs above that height which were sent and not removed. None may be sent twice, or removed unsent. */
    private Set<String> standing(String output, long start) {
        Set<String> logs = new HashSet<>();
        for (String line : output.substring(0, output.lastIndexOf('\n')).lines().toList()) {
            String[] words = line.split(" ", 2);
            if (!words[0].equals("head")
                    && ledger.find(words[1].split(" ", -1)[0]).height() > start) {
                assertThat(words[0].equals("log") ? logs.add(words[1]) : logs.remove(words[1]))
                        .as(line)
                        .isTrue();
            }
        }
        return logs;
    }

    private static Stream<String> deposits(Block block) {
        List<String> ids = new ArrayList<>();
        for (JsonNode payment : block.transactions()) {
            if (payment.get("status").asString().equals("success")) {
                String hash = payment.get("hash").asString();
                if (payment.get("to").asString("").equals(EXCHANGE)
                        && !payment.get("value").asString().equals("0")) {
                    ids.add(hash);
                }
                if (payment.at("/transfers/0/to").asString().equals(EXCHANGE)) {
                    ids.add(hash + "/0");
                }
            }
        }
        return ids.stream();
    }

    private Stream<Block> blocksAbove(long height) {
        return tip.chain().takeWhile(block -> block.height() > height).toList().reversed().stream();
    }

    /** Waits until the books have each deposit of the tip's chain, pending or credited, and no other. */
    private void awaitDeposits(Path books, long start) {
        List<String> expected = blocksAbove(start).flatMap(ClientsIT::deposits).toList();
        await().atMost(Child.PATIENCE).pollInterval(Duration.ofMillis(20)).untilAsserted(() -> {
            JsonNode kept = Http.JSON.readTree(books);
            assertThat(Stream.concat(
                            kept.get("credited").valueStream().map(JsonNode::asString),
                            kept.get("pending").findValuesAsString("id").stream()))
                    .containsExactlyElementsOf(expected);
        });
    }

    private void growAndFork(int times) {
        for (int i = 0; i < times; i++) {
            grow(2);
            fork(1 + random.nextInt(FINALITY - 1));
        }
    }

    private void grow(int blocks) {
        for (int i = 0; i < blocks; i++) {
            publish(ledger.after(tip), "?wait=tip");
        }
    }

    /** Replaces the newest blocks with as many others, which mostly repeat their payments. */
    private void fork(int depth) {
        tip = tip.ancestor(depth);
        for (int i = 1; i <= depth; i++) {
            publish(ledger.after(tip), i < depth ? "?head=false" : "?wait=tip");
        }
    }

    /** Gives each payment a log, and a token transfer whose recipient depends on its sender. */
    private void publish(Block block, String query) {
        block.json().putObject("ethereum");
        for (JsonNode payment : block.transactions()) {
            String from = payment.get("from").asString();
            ((ObjectNode) payment)
                    .putArray("transfers")
                    .addObject()
                    .put("asset", HandLedger.address(9))
                    .put("from", HandLedger.address(8))
                    .put("to", from)
                    .put("value", "1");
            ((ObjectNode) payment)
                    .putObject("ethereum")
                    .putArray("logs")
                    .addObject()
                    .put("address", from)
                    .put("data", "0x")
                    .put("logIndex", "0x0")
                    .putArray("topics");
        }
        finalized = Math.max(finalized, block.height() - FINALITY);
        Http reply = fleet.offer(query + "&finalized=" + finalized, block);
        assertThat(reply.status()).as(reply.text()).isEqualTo(202);
        tip = block;
    }

    private Child node(String program, Object... arguments) throws IOException {
        List<String> command =
                new ArrayList<>(List.of("node", PROGRAMS.resolve(program).toString()));
        Stream.of(arguments).map(String::valueOf).forEach(command::add);
        return Child.start(folder, new ProcessBuilder(command));
    }
}
