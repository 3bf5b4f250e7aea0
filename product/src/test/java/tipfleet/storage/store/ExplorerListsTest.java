package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tipfleet.storage.store.TokenLedger.ACCOUNTS;
import static tipfleet.storage.store.TokenLedger.TOKENS;

import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.ImportedPast;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.serving.api.Bodies;
import tipfleet.serving.api.Route;
import tipfleet.serving.etherscan.Etherscan;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.rpc.JsonRpc;
import tipfleet.serving.rpc.RpcFixture;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.RunPolicy;
import tools.jackson.databind.JsonNode;

/** The lists that need the newer indexes, from real stores, against {@link TokenLedger}. */
class ExplorerListsTest {
    private static final String ID = "replica-0";
    private static final String COUNT = "/v1/accounts/" + ACCOUNTS.getFirst() + "/transactions/count";

    @TempDir
    Path folder;

    private final TokenLedger ledger = new TokenLedger(height -> height % 3 == 0);
    private final Random random = new Random(1);

    @AutoClose
    private StoreFleet fleet;

    @Test
    void theyEqualTheModelOverSealedMergedAndEvictedHistoryInAFleetOfEight() throws IOException {
        start(8).raiseLevel();
        grow(2);
        assertAllLists();
        grow(80);
        assertMerged(Indexes.EVENTS);
        assertMerged(Indexes.ASSETS);
        assertThat(catalog().runs(Indexes.EVENTS.base())).isNotEmpty();
        assertAllLists();

        fleet.stores.values().forEach(Stores::evictCache);
        assertAllLists();

        // No run of counts is longer than the chain above it.
        grow(45);
        assertMerged(Indexes.TOTALS);
        ACCOUNTS.forEach(this::assertCount);
        fleet.stores.values().forEach(Stores::evictCache);
        ACCOUNTS.forEach(this::assertCount);
    }

    @Test
    void aCursorOfAssetsKeepsToItsHistoryWhenAnImportAddsOlderBlocks() throws IOException {
        start(1).raiseLevel();
        fleet.skippedTasks.add("merge");
        grow(12);
        for (String order : List.of("asc", "desc")) {
            String assets = "/v1/accounts/" + ACCOUNTS.getFirst() + "/assets?order=" + order;
            fleet.past = new ImportedPast(8, 11, 0);
            List<JsonNode> before = pages(assets);
            String cursor = get(assets + "&limit=2").get("next").stringValue();

            fleet.past = new ImportedPast(5, 11, 0);
            JsonNode rest = get(assets + "&cursor=" + cursor);

            assertThat(pages(assets)).isNotEqualTo(before);
            assertThat(rest.get("items")).containsExactlyElementsOf(before.subList(2, before.size()));
            assertThat(rest.get("historyFrom").intValue()).isEqualTo(8);
        }
    }

    @Test
    void aKeyThatIsInMostOfALargeBlockIsListedExactly() throws IOException {
        start(1).raiseLevel();
        grow(1);
        fleet.repost(ledger.next(4_000));
        fleet.grow(1);
        assertTransfers(ACCOUNTS.getFirst(), null);

        grow(8);
        ACCOUNTS.forEach(this::assertCount);
        assertTransfers(ACCOUNTS.getFirst(), null);
        String history = "/v1/accounts/" + ACCOUNTS.getFirst() + "/transactions?";
        assertThat(pages(history + "order=asc"))
                .hasSize(get(COUNT).get("count").intValue())
                .isEqualTo(pages(history).reversed());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void olderHistoryIsRefusedUntilItIsFilledInAndWhatCouldBeScannedStillIs(int replicas) throws IOException {
        start(replicas);
        grow(22);
        fleet.skippedTasks.add("backfill");
        fleet.raiseLevel();
        grow(11);

        for (String target : List.of(
                COUNT,
                "/v1/accounts/" + ACCOUNTS.getLast() + "/assets",
                "/v1/logs?limit=1000&address=" + TOKENS.getLast(),
                "/v1/transfers?order=asc&account=" + ACCOUNTS.getFirst())) {
            assertThatThrownBy(() -> get(target)).as(target).isInstanceOf(NotIndexedException.class);
        }
        assertThat(get("/v1/transfers?after=27&account=" + ACCOUNTS.getFirst()).get("items"))
                .isNotEmpty();
        var list = (Route.Query<?>) Etherscan.route(
                HttpMethod.GET,
                "/api?module=account&action=txlist&startblock=5&address=" + ACCOUNTS.getLast(),
                Bytes.EMPTY);
        assertThat(StoreQueries.read(
                                fleet,
                                ID,
                                at -> list.answer(at.newView(), "", new Bodies())
                                        .body())
                        .get("result"))
                .as("txlist, which needs no transfer")
                .isNotEmpty();
        assertRpcLogs();
        assertThat(fleet.stores.get(ID).upkeep().unindexedBlocks()).isBetween(15L, 22L);

        // The first piece's replica may be any, so all but one leave their turns to it.
        fleet.stores.keySet().stream().filter(id -> !id.equals(ID)).forEach(fleet.stuck::add);
        fleet.skippedTasks.clear();
        fleet.rest();
        assertThat(catalog().runs(Indexes.EVENTS).getFirst().run().first()).isEqualTo(5);
        fleet.stuck.clear();
        fleet.rest();
        assertAllLists();
        grow(20);
        assertAllLists();
    }

    @Test
    void aCountIsRightWhenItsOwnerHasMergedMoreThanThisReplicaKnows() throws IOException {
        start(8).raiseLevel();
        fleet.skippedTasks.add("refill");
        for (int round = 0; round < 3; round++) {
            // It then has only its newest run, and that segment is not the owners' newest.
            grow(3);
            Stores.evictCache(fleet.stores.get(ID));
            grow(3);
            fleet.stuck.add(ID);
            grow(3);

            ACCOUNTS.forEach(this::assertCount);
            fleet.stuck.clear();
        }
    }

    @Test
    void countsOfTheLevelBeforeAreRefusedUntilTheyAreMadeAgainAndHistoriesAreNot() throws IOException {
        start(1).raiseLevel(FeatureLevel.ONE);
        grow(20);
        assertThat(catalog().runs(Indexes.COUNTS)).isNotEmpty();
        fleet.skippedTasks.add("backfill");
        fleet.raiseLevel();
        grow(7);

        assertThatThrownBy(() -> get(COUNT)).isInstanceOf(NotIndexedException.class);
        ACCOUNTS.forEach(this::assertHistory);

        fleet.skippedTasks.clear();
        fleet.rest();
        ACCOUNTS.forEach(this::assertCount);
    }

    private void assertMerged(Index kind) throws IOException {
        assertThat(catalog().runs(kind).getFirst().run().last())
                .as(kind + " is merged")
                .isGreaterThan(50);
    }

    private StoreFleet start(int replicas) throws IOException {
        fleet = new StoreFleet(folder, 3, replicas, 1L << 32, new RunPolicy(3, 0, 2, 48 << 10, 2, 1));
        fleet.found(1);
        return fleet;
    }

    private void grow(int blocks) throws IOException {
        IntStream.range(0, blocks).forEach(_ -> fleet.repost(ledger.next(random.nextInt(12))));
        fleet.grow(blocks);
        fleet.rest();
    }

    private Catalog catalog() throws IOException {
        return new ArchivedCatalogs(fleet.archive).read();
    }

    private void assertAllLists() {
        for (Address account : ACCOUNTS) {
            assertTransfers(account, null);
            assertTransfers(account, TOKENS.getFirst());
            assertKinds(account, null);
            assertCount(account);
            assertHistory(account);
            assertList(
                    "/v1/accounts/" + account + "/assets?",
                    transfers(account, null)
                            .filter(each -> each.get("asset").isString())
                            .sorted(Comparator.comparingInt((JsonNode each) ->
                                            each.get("blockHeight").intValue())
                                    .thenComparing(each -> each.get("asset").asString()))
                            .map(each -> RpcFixture.json("{'asset':" + each.get("asset") + "}"))
                            .distinct());
            String party = TokenLedger.word(account);
            assertList(
                    "/v1/logs?address=%s&topic0=%s&topic2=%s".formatted(TOKENS.getFirst(), TokenLedger.TRANSFER, party),
                    ledger.logs.stream()
                            .filter(log -> is(log, "/address", TOKENS.getFirst())
                                    && is(log, "/topics/0", TokenLedger.TRANSFER)
                                    && is(log, "/topics/2", party)));
        }
        for (Address token : TOKENS) {
            assertTransfers(null, token);
            assertList("/v1/logs?address=" + token, ledger.logs.stream().filter(log -> is(log, "/address", token)));
        }
        ledger.blocks.reversed().stream()
                .limit(10)
                .flatMap(block -> block.transactions().stream())
                .forEach(each -> assertTransfersOf(each.hash()));
        assertKinds(null, TOKENS.getFirst());
        assertKinds(ACCOUNTS.getFirst(), TOKENS.getFirst());
        assertRpcLogs();
    }

    private void assertTransfersOf(Hash transaction) {
        String target = "/v1/transactions/" + transaction + "/transfers?";
        List<JsonNode> expected = ledger.transfers.stream()
                .filter(each -> is(each, "/transactionHash", transaction))
                .toList();
        assertThat(get(target).get("items")).containsExactlyElementsOf(expected);
        assertThat(pages(target + "order=desc")).isEqualTo(expected.reversed());
    }

    private void assertCount(Address account) {
        assertThat(get("/v1/accounts/" + account + "/transactions/count")
                        .get("count")
                        .longValue())
                .isEqualTo(history(account).size());
        // These stores seal all but the newest few blocks, so most of the 16 lie within a run.
        for (Block block : ledger.blocks.reversed().stream().limit(16).toList()) {
            String at = "?at=" + BlockName.of(block.header());
            Set<String> known = ledger.blocks.stream()
                    .filter(each -> each.height() <= block.height())
                    .flatMap(each -> each.transactions().stream())
                    .map(each -> each.hash().toString())
                    .collect(Collectors.toSet());
            assertThat(get("/v1/accounts/" + account + "/transactions/count" + at)
                            .get("count")
                            .longValue())
                    .as(at)
                    .isEqualTo(history(account).stream().filter(known::contains).count());
        }
    }

    @Test
    void aRecentBlockGivesTheSameAnswersOnceItIsSealedAndAfterARewindOrAnEviction() throws IOException {
        start(3).raiseLevel();
        grow(20);
        fleet.repost(ledger.next(2_000));
        fleet.grow(1);
        List<String> targets = ACCOUNTS.stream()
                .flatMap(account -> Stream.of(
                                "/v1/accounts/%s/transactions/count?",
                                "/v1/accounts/%s/transactions?", "/v1/accounts/%s/assets?", "/v1/transfers?account=%s&")
                        .map(target -> target.formatted(account)))
                .toList();
        Map<String, JsonNode> then = new HashMap<>();
        for (int block = 0; block < 8; block++) {
            grow(1);
            String at = "at=" + BlockName.of(fleet.chain.getLast().header());
            targets.forEach(target -> then.put(target + at, get(target)));
        }
        Runnable check = () -> then.forEach(
                (target, data) -> assertThat((JsonNode) get(target).asObject().without("asOf"))
                        .as(target)
                        .isEqualTo(data));

        grow(8);
        check.run();
        grow(20);
        fleet.rewindTo(30);
        fleet.rest();
        check.run();
        fleet.stores.values().forEach(Stores::evictCache);
        check.run();
    }

    private List<String> history(Address account) {
        Set<String> moved = transfers(account, null)
                .map(each -> each.get("transactionHash").asString())
                .collect(Collectors.toSet());
        return ledger.blocks.stream()
                .flatMap(block -> block.transactions().stream())
                .filter(each -> account.equals(each.from())
                        || account.equals(each.to())
                        || moved.contains(each.hash().toString()))
                .map(each -> each.hash().toString())
                .toList();
    }

    private void assertHistory(Address account) {
        String target = "/v1/accounts/" + account + "/transactions?";
        assertThat(pages(target + "order=asc"))
                .map(each -> each.get("hash").asString())
                .isEqualTo(history(account));
        assertThat(pages(target))
                .map(each -> each.get("hash").asString())
                .isEqualTo(history(account).reversed());
    }

    private void assertRpcLogs() {
        List<Address> two = List.of(TOKENS.get(1), TOKENS.get(2));
        Bytes call = RpcFixture.bytes(RpcFixture.request(
                "eth_getLogs",
                "{'fromBlock':'earliest','address':['%s','%s']}".formatted(two.getFirst(), two.getLast())));
        JsonNode reply = StoreQueries.read(
                fleet,
                ID,
                at -> ByteBuffer.wrap(new JsonRpc().answer(call.array(), at).body()));

        Function<JsonNode, String> summary =
                log -> "" + log.get("transactionHash") + log.get("topics") + log.get("data");
        assertThat(reply.required("result").valueStream().map(summary))
                .isEqualTo(ledger.logs.stream()
                        .filter(log -> two.stream().anyMatch(token -> is(log, "/address", token)))
                        .map(summary)
                        .toList());
    }

    private void assertTransfers(Address account, Address asset) {
        assertList(
                "/v1/transfers?account=" + Objects.toString(account, "") + "&asset=" + Objects.toString(asset, ""),
                transfers(account, asset));
    }

    private void assertKinds(Address account, Address asset) {
        for (String kind : List.of("coin", "creation", "token", "wrap", "unwrap", "erc721", "erc1155")) {
            assertList(
                    "/v1/transfers?kind=%s&account=%s&asset=%s"
                            .formatted(kind, Objects.toString(account, ""), Objects.toString(asset, "")),
                    transfers(account, asset).filter(each -> is(each, "/kind", kind)));
        }
    }

    private Stream<JsonNode> transfers(Address account, Address asset) {
        return ledger.transfers.stream()
                .filter(each -> (is(each, "/from", account) || is(each, "/to", account)) && is(each, "/asset", asset));
    }

    private static boolean is(JsonNode item, String pointer, Object wanted) {
        return wanted == null || item.at(pointer).asString("").equalsIgnoreCase(wanted.toString());
    }

    private void assertList(String target, Stream<JsonNode> oldestFirst) {
        List<JsonNode> expected = oldestFirst.toList();
        assertThat(pages(target + "&order=asc")).as(target).isEqualTo(expected);
        assertThat(pages(target)).as(target).isEqualTo(expected.reversed());
    }

    private List<JsonNode> pages(String target) {
        List<JsonNode> items = new ArrayList<>();
        for (String cursor = ""; cursor != null; ) {
            JsonNode page = get(target + "&limit=" + (1 + random.nextInt(Math.min(1_000, 3 + items.size() / 4)))
                    + "&cursor=" + cursor);
            page.get("items").forEach(items::add);
            cursor = page.get("next").stringValue(null);
        }
        return items;
    }

    private JsonNode get(String target) {
        return StoreQueries.get(fleet, ID, target).required("data");
    }
}
