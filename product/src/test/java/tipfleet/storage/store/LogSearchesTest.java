package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tipfleet.storage.store.TokenLedger.ACCOUNTS;
import static tipfleet.storage.store.TokenLedger.TOKENS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.serving.api.RpcHandler.Reply;
import tipfleet.serving.rpc.JsonRpc;
import tipfleet.serving.rpc.RpcFixture;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.RunPolicy;
import tools.jackson.databind.JsonNode;

/** Searches of logs in real stores, over blocks of both formats, against {@link TokenLedger}. */
class LogSearchesTest {
    private static final String ID = "replica-0";

    @TempDir
    Path folder;

    private final TokenLedger ledger = new TokenLedger(height -> height % 3 == 0);
    private final Random random = new Random(1);

    @AutoClose
    private StoreFleet fleet;

    /** Each field has some alternatives, or none for any value. The first is the address. */
    private record Filter(long from, long to, List<List<String>> fields) {
        boolean matches(JsonNode log) {
            long height = log.get("blockHeight").longValue();
            return height >= from
                    && height <= to
                    && log.get("topics").size() >= fields.size() - 1
                    && IntStream.range(0, fields.size())
                            .allMatch(field -> fields.get(field).isEmpty()
                                    || fields.get(field).stream()
                                            .anyMatch(log.at(field == 0 ? "/address" : "/topics/" + (field - 1))
                                                    .asString()::equalsIgnoreCase));
        }

        @Override
        public String toString() {
            return "{'fromBlock':'0x%x','toBlock':'0x%x','address':%s,'topics':%s}"
                    .formatted(
                            from,
                            to,
                            RpcFixture.JSON.valueToTree(fields.getFirst()),
                            RpcFixture.JSON.valueToTree(fields.subList(1, fields.size())));
        }
    }

    @Test
    void anyFilterFindsTheModelsLogsInTheWindowInSealedHistoryAndInTheArchive() throws IOException {
        start(FeatureLevel.THREE);
        grow(20);
        assertRandomFilters();

        Stores.evictCache(fleet.stores.get(ID));
        assertRandomFilters();
    }

    @Test
    void manyWalletsInManyTokensAreFoundByTheirTopics() throws IOException {
        start(FeatureLevel.THREE);
        grow(8);
        List<String> tokens = Stream.concat(
                        TOKENS.stream().skip(1), IntStream.range(0, 600).mapToObj(i -> new Address(7, 7, i)))
                .map(Address::toString)
                .toList();

        assertFinds(new Filter(
                5,
                12,
                List.of(
                        tokens,
                        List.of(TokenLedger.TRANSFER),
                        ACCOUNTS.stream().limit(2).map(TokenLedger::word).toList())));
    }

    @Test
    void aBlocksTransactionsAreFoundByEveryAccountThatTheyName() throws IOException {
        start(FeatureLevel.THREE);
        grow(8);
        Address account = ACCOUNTS.getLast();

        try (Snapshot snapshot = fleet.stores.get(ID).pin(fleet.chain.getLast().hash())) {
            for (Block block : ledger.blocks.stream()
                    .filter(each -> each.height() % 3 != 0)
                    .toList()) {
                Set<Integer> expected = new HashSet<>();
                ledger.transfers.stream()
                        .filter(each -> each.get("blockHeight").longValue() == block.height()
                                && List.of(
                                                each.get("from").asString(),
                                                each.get("to").asString())
                                        .contains(account.toString()))
                        .forEach(each -> expected.add(each.get("index").intValue()));
                IntStream.range(0, block.transactions().size())
                        .filter(i -> block.transactions().get(i).parties().contains(account))
                        .forEach(expected::add);

                assertThat(snapshot.transactionsNaming(block.header(), List.of(account)).stream())
                        .hasSameElementsAs(expected);
            }
        }
    }

    @Test
    void oldTopicsAreIndexedOnlyOnAnOperatorsOrderAndUntilThenAreScannedOrGiveAnError() throws IOException {
        start(FeatureLevel.TWO);
        grow(20);
        assertThat(fleet.catalog().runs(Indexes.TOPICS)).isEmpty();
        fleet.raiseLevel();
        grow(12);
        String party = TokenLedger.word(ACCOUNTS.getFirst());
        List<List<String>> fields = List.of(List.of(), List.of(), List.of(), List.of(party));
        String page = "/v1/logs?order=asc&limit=1000&topic2=" + party;

        assertThat(fleet.stores.get(ID).upkeep().unindexedBlocks()).isZero();
        assertThat(fleet.stores.get(ID).upkeep().unindexedTopicBlocks()).isEqualTo(18);
        assertThatThrownBy(() -> StoreQueries.get(fleet, ID, page))
                .isInstanceOfSatisfying(
                        NotIndexedException.class,
                        e -> assertThat(e.topicsLackTo).isEqualTo(22));
        assertThat(StoreQueries.get(fleet, ID, page + "&after=22").at("/data/items"))
                .isNotEmpty()
                .containsExactlyElementsOf(ledger.logs.stream()
                        .filter(new Filter(23, 36, fields)::matches)
                        .toList());
        assertFinds(new Filter(5, 36, fields));

        fleet.bucket.put(ArchiveKeys.INDEX_TOPICS, new byte[0], Duration.ofSeconds(1));
        fleet.rest();

        assertThat(fleet.stores.get(ID).upkeep().unindexedTopicBlocks()).isZero();
        assertThat(StoreQueries.get(fleet, ID, page).at("/data/items"))
                .containsExactlyElementsOf(ledger.logs.stream()
                        .filter(new Filter(5, 36, fields)::matches)
                        .toList());
        assertFinds(new Filter(5, 36, fields));
    }

    @Test
    void aLimitThatOnlyTheIndexedSearchReachesNamesNoBlock() throws IOException {
        start(FeatureLevel.TWO);
        String party = TokenLedger.word(ACCOUNTS.getFirst());
        String otherEvent =
                "{'logs':[{'address':'%s','topics':['%s','%s']}]}".formatted(TOKENS.getFirst(), party, party);
        Bytes data = Bytes.wrap(new byte[4 << 20]);
        Block empty = ledger.next(0);
        var large = new Transaction(
                empty.hash(),
                ACCOUNTS.getFirst(),
                null,
                Amount.ZERO,
                Amount.ZERO,
                0,
                true,
                data,
                RpcFixture.bytes(otherEvent));
        fleet.repost(new Block(5, empty.hash(), empty.parent(), 5, List.of(large), List.of(), empty.ethereum()));
        fleet.grow(1);
        grow(12);
        fleet.raiseLevel();
        grow(1);
        Filter filter = new Filter(5, 6, List.of(List.of(), List.of(party.replace("0x0", "0xe")), List.of(party)));
        String call = RpcFixture.request("eth_getLogs", filter.toString());
        String batch = "[" + String.join(",", Collections.nCopies(40, call)) + "]";
        Reply scanned = ask(batch);

        fleet.bucket.put(ArchiveKeys.INDEX_TOPICS, new byte[0], Duration.ofSeconds(1));
        fleet.rest();
        Reply indexed = ask(batch);

        assertThat(scanned.namesBlock()).isTrue();
        assertThat(scanned.body()).asString().doesNotContain("error");
        assertThat(indexed.body()).asString().contains("-32003");
        assertThat(indexed.namesBlock()).isFalse();
        assertThat(indexed.body()).asString().doesNotContain("result");
        assertThat(ask(call).namesBlock()).isTrue();
    }

    private Reply ask(String request) {
        AtomicReference<Reply> reply = new AtomicReference<>();
        StoreQueries.read(fleet, ID, at -> {
            reply.set(new JsonRpc().answer(RpcFixture.bytes(request).array(), at));
            return ByteBuffer.wrap(reply.get().body());
        });
        return reply.get();
    }

    private void assertRandomFilters() {
        for (int i = 0; i < 150; i++) {
            List<List<String>> fields = new ArrayList<>();
            for (int field = 0, count = 1 + random.nextInt(5); field < count; field++) {
                String pointer = field == 0 ? "/address" : "/topics/" + (field - 1);
                fields.add(random.ints(random.nextInt(3), 0, ledger.logs.size())
                        .mapToObj(place -> ledger.logs.get(place).at(pointer).asString(""))
                        .filter(text -> text.length() > 40)
                        .toList());
            }
            long from = random.nextLong(5, 25);
            assertFinds(new Filter(from, random.nextBoolean() ? from : random.nextLong(from, 25), fields));
        }
    }

    private void assertFinds(Filter filter) {
        JsonNode reply = RpcFixture.JSON.readTree(
                ask(RpcFixture.request("eth_getLogs", filter.toString())).body());
        Function<JsonNode, String> summary =
                log -> "" + log.get("transactionHash") + log.get("topics") + log.get("data");

        assertThat(reply.required("result").valueStream().map(summary))
                .as(filter.toString())
                .isEqualTo(ledger.logs.stream()
                        .filter(filter::matches)
                        .map(summary)
                        .toList());
    }

    private void start(int level) throws IOException {
        fleet = new StoreFleet(folder, 3, 1, 1L << 32, new RunPolicy(3, 0, 2, 48 << 10, 2, 1));
        fleet.found(1);
        fleet.raiseLevel(level);
    }

    private void grow(int blocks) throws IOException {
        IntStream.range(0, blocks).forEach(_ -> fleet.repost(ledger.next(random.nextInt(60))));
        fleet.grow(blocks);
        fleet.rest();
    }
}
