package tipfleet.serving.api;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.api.WatchedLedger.account;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.serving.admission.ManualGate.Mode;
import tipfleet.serving.gateway.TestGateway;
import tipfleet.serving.http.TestServer;
import tipfleet.serving.http.Wire;
import tipfleet.serving.query.BlockName;

class WatchTest {
    @AutoClose
    private final TestServer replica = new TestServer();

    @AutoClose
    private final TestGateway gateway = TestGateway.inFrontOf(replica);

    private final List<Watcher> watchers = new ArrayList<>();
    private WatchedLedger ledger = new WatchedLedger(0);
    private Block tip;

    @AfterEach
    void closeWatchers() throws IOException {
        for (Watcher watcher : watchers) {
            watcher.close();
        }
    }

    /** Huge blocks take more than one turn, and fill the sockets of those who are not reading. Without them, the tip often jumps far. */
    @ParameterizedTest
    @CsvSource({"1,false", "2,false", "3,false", "4,false", "5,true", "6,true"})
    void noMatchingBlockIsSkippedOrRepeatedThroughForksReturnsAndReconnections(long seed, boolean huge)
            throws IOException {
        Random random = new Random(seed);
        ledger = new WatchedLedger(seed);
        moveTo(ledger.after(null, 3, 2));
        for (int count : List.of(1, 1, 2, 5, 60, 100)) {
            connect(watch(random.ints(count, 0, WatchedLedger.ACCOUNTS)), random);
        }
        connect(watch(IntStream.of(0, 1)), random);
        List<Block> left = new ArrayList<>(List.of(tip));

        for (int step = 0; step < (huge ? 12 : 30); step++) {
            List<Block> chain = ledger.chainTo(tip);
            left.add(tip);
            Block next = switch (random.nextInt(6)) {
                case 0 -> chain.get(Math.max(0, chain.size() - 2 - random.nextInt(6)));
                case 1 -> left.get(random.nextInt(left.size()));
                default -> tip;
            };
            for (int blocks = !huge && random.nextInt(5) == 0 ? 17 + random.nextInt(10) : 1; blocks > 0; blocks--) {
                next = huge && step % 4 == 1
                        ? ledger.after(next, 150, 300)
                        : ledger.after(next, random.nextInt(random.nextInt(8) == 0 ? 60 : 6), 2);
            }
            moveTo(next);
            for (Watcher watcher : watchers) {
                switch (random.nextInt(4)) {
                    case 0 -> connect(watcher, random);
                    case 1 -> catchUp(watcher, random);
                    case 2 -> {
                        if (!watcher.hasReached(tip) && !watcher.read()) {
                            connect(watcher, random);
                        }
                    }
                    default -> {}
                }
            }
        }

        for (Watcher watcher : watchers) {
            catchUp(watcher, random);
        }
        assertThat(watchers.getLast().payments).isGreaterThan(2);
        assertThat(watchers.getLast().forks).isPositive();
    }

    /** The second crowd has more accounts than one call lists. */
    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void aCrowdOfWatchersCostsAReplicaAFewCallsAtEachTip(int accountsEach) throws IOException {
        Random random = new Random(1);
        moveTo(ledger.after(null, 3, 2));
        int crowd = 520;
        for (int number = 0; number < crowd; number++) {
            Watcher watcher =
                    watch(IntStream.iterate(number, each -> each + crowd).limit(accountsEach));
            assertThat(watcher.reconnect(gateway.port(), true)).isTrue();
        }
        double before = turnsAtReplica();

        for (int block = 0; block < 5; block++) {
            moveTo(ledger.after(tip, 200, 2));
            for (Watcher watcher : watchers) {
                catchUp(watcher, random);
            }
        }

        assertThat(turnsAtReplica() - before).isPositive().isLessThan(crowd);
    }

    /** The second leaves each watcher behind by more than a crowd goes through together. */
    @ParameterizedTest
    @ValueSource(ints = {100, 1_100})
    void aCrowdThatFallsBehindMissesNothing(int blocks) throws IOException {
        Random random = new Random(1);
        moveTo(ledger.after(null, 3, 2));
        for (int first : List.of(4, 64)) {
            assertThat(watch(IntStream.range(first, first + 60)).reconnect(gateway.port(), true))
                    .isTrue();
        }
        Block next = tip;
        for (int i = 0; i < blocks; i++) {
            next = ledger.after(next, i % 20 == 0 ? 5 : 0, 1);
        }

        moveTo(next);

        for (Watcher watcher : watchers) {
            catchUp(watcher, random);
            assertThat(watcher.payments).isGreaterThan(blocks / 50);
        }
    }

    @Test
    void anEventOfSeveralTurnsIsFinishedThoughAForkTakesItsBlock() throws IOException {
        Block first = ledger.after(null, 3, 2);
        moveTo(ledger.after(first, 600, 400));
        Watcher watcher = new Watcher(ledger, accounts(IntStream.range(0, 100)), first);
        watchers.add(watcher);
        assertThat(watcher.reconnect(replica.server.port(), true)).isTrue();

        moveTo(ledger.after(first, 50, 2));

        while (!watcher.hasReached(tip)) {
            assertThat(watcher.read()).isTrue();
        }
        assertThat(List.of(watcher.payments, watcher.forks)).containsExactly(2, 1);
    }

    @Test
    void aBlockOfSeveralTurnsEndsWithTheIdThatQuietWatchersGet() throws IOException {
        moveTo(ledger.after(null, 600, 400));

        Wire stream = open(WatchedLedger.query(accounts(IntStream.range(0, 100))));

        assertThat(stream.fields()).containsEntry("event", "payments");
        assertThat(stream.fields())
                .containsEntry("id", BlockName.of(tip.header()).toString());
    }

    @Test
    void aRefusalInsideAnEventCutsItSoThatNoClientTakesIt() throws IOException {
        moveTo(ledger.after(null, 600, 400));
        Wire stream = open(WatchedLedger.query(accounts(IntStream.range(0, 100))));

        replica.gate.mode = Mode.REFUSE;

        String sent = new String(stream.rest(), StandardCharsets.US_ASCII);
        assertThat(sent.lines().map(line -> line.substring(0, Math.min(15, line.length()))))
                .containsExactly("event: payments", "data: {\"block\":");
    }

    @Test
    void aStreamWithNoAfterAndNoPaymentGivesAnEventWhoseIdItCanReconnectWith() throws IOException {
        moveTo(ledger.after(null, 0, 0));

        Map<String, String> fields = open("account=" + account(1)).fields();

        assertThat(fields)
                .containsEntry("id", BlockName.of(tip.header()).toString())
                .containsEntry("event", "searched")
                .containsKey("data");
    }

    @Test
    void afterAForkWithNoKnownAncestorEveryMatchingBlockComes() throws IOException {
        Block first = ledger.after(null, 30, 2);
        moveTo(ledger.after(first, 30, 2));

        Wire stream = open("account=" + account(1) + "&after=6:" + Sample.hash(1));

        assertThat(stream.event().get("data")).contains("\"tooOld\":true");
        assertThat(stream.event())
                .containsEntry("id", BlockName.of(first.header()).toString());
        assertThat(stream.event())
                .containsEntry("id", BlockName.of(tip.header()).toString());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 7, 10_000})
    void postGivesTheItemsOfItsAccountsAndOfNoEarlierPost(int count) throws IOException {
        moveTo(ledger.after(null, 200, 3));
        String target = "/v1/blocks/" + tip.hash() + "/payments";

        for (int first : List.of(0, 0, 0, 5)) {
            Set<Address> accounts = accounts(IntStream.range(first, first + count));
            Wire.Response answer = gateway.send(Wire.post(target, WatchedLedger.body(accounts)));

            assertThat(answer.json().at("/data/items").toString()).isEqualTo(ledger.expected(tip, accounts));
        }
    }

    @Test
    void postFindsAnOldBlocksPaymentBehindManyTransactionsThatPayNothing() throws IOException {
        Set<Address> accounts = Set.of(account(WatchedLedger.ACCOUNTS));
        Block old = ledger.paying(account(WatchedLedger.ACCOUNTS), 1_100);
        Block next = old;
        for (int i = 0; i < 20; i++) {
            next = ledger.after(next, 0, 0);
        }
        moveTo(next);

        Wire.Response answer =
                gateway.send(Wire.post("/v1/blocks/" + old.hash() + "/payments", WatchedLedger.body(accounts)));

        assertThat(answer.json().at("/data/items").toString()).isEqualTo(ledger.expected(old, accounts));
    }

    @Test
    void postIsAnsweredInFullThoughItHasTheTagOfAnEarlierPost() throws IOException {
        moveTo(ledger.after(null, 200, 3));
        String target = "/v1/blocks/" + tip.hash() + "/payments";
        String body = WatchedLedger.body(Set.of(account(1)));
        String tag = gateway.send(Wire.post(target, WatchedLedger.body(Set.of())))
                .headers()
                .get("ETag");

        Wire.Response answer = gateway.send(
                Wire.request("POST", target, "If-None-Match: " + tag, "Content-Length: " + body.length()) + body);

        assertThat(answer.status()).isEqualTo(200);
        assertThat(answer.json().at("/data/items").toString()).isEqualTo(ledger.expected(tip, Set.of(account(1))));
    }

    @Test
    void mistakesGet400AndTheMessageNamesTheField() throws IOException {
        String one = "account=" + account(1);
        String tooMany = WatchedLedger.query(accounts(IntStream.range(0, 101)));
        for (String query : List.of("account=", "account=0x12", one + "&blocks=all", tooMany)) {
            assertThat(replica.get("/v1/stream?" + query).at("/error/message")).startsWith("account: ");
        }
        for (String body : List.of(
                "",
                "[]",
                "{}",
                "{\"accounts\":[1]}",
                "{\"accounts\":[\"<b>\"]}",
                "{\"accounts\":[[]]}",
                "{\"accounts\":[],\"b\":1}",
                "{\"accounts\":[]} <b>",
                "{\"accounts\":[",
                WatchedLedger.body(accounts(IntStream.range(0, 10_001))))) {
            Wire.Response answer = gateway.send(Wire.post("/v1/blocks/8/payments", body));

            assertThat(answer.status()).isEqualTo(400);
            assertThat(answer.at("/error/message")).contains("accounts").doesNotContain("<b>");
        }
    }

    private double turnsAtReplica() {
        return replica.metrics()
                .lines()
                .filter(line -> line.startsWith("tipfleet_query_responses_total{") && line.contains("\"stream\""))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    private static Set<Address> accounts(IntStream numbers) {
        return numbers.mapToObj(WatchedLedger::account).collect(Collectors.toSet());
    }

    private Watcher watch(IntStream numbers) {
        watchers.add(new Watcher(ledger, accounts(numbers), tip));
        return watchers.getLast();
    }

    private Wire open(String query) throws IOException {
        Wire wire = replica.connect().send(Wire.request("GET", "/v1/stream?" + query));
        assertThat(wire.readHead().status()).isEqualTo(200);
        return wire;
    }

    private void connect(Watcher watcher, Random random) throws IOException {
        int port = random.nextBoolean() ? gateway.port() : replica.server.port();
        boolean _ = watcher.reconnect(port, random.nextBoolean());
    }

    private void catchUp(Watcher watcher, Random random) throws IOException {
        for (int tries = 0; !watcher.hasReached(tip); ) {
            if (!watcher.read()) {
                assertThat(tries++).isLessThan(20);
                connect(watcher, random);
            }
        }
    }

    private void moveTo(Block block) {
        tip = block;
        replica.gate.moveTo(ledger.chainTo(block).toArray(Block[]::new));
        replica.server.tipChanged();
    }
}
