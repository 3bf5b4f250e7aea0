package tipfleet.serving.etherscan;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.api.Sample.A7;
import static tipfleet.serving.api.Sample.ALICE;
import static tipfleet.serving.api.Sample.BOB;
import static tipfleet.serving.api.Sample.NOBODY;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.protocol.ledger.Transfer;
import tipfleet.serving.api.Sample;
import tipfleet.serving.http.TestServer;
import tools.jackson.databind.JsonNode;

/** A numbered page is the same whatever its replica remembers of earlier ones. */
class NumberedPageTest {
    private static final String LIST = "/api?module=account&startblock=7&address=" + ALICE;

    @AutoClose
    private final TestServer replica = new TestServer();

    private final Random random = new Random(1);

    @ParameterizedTest
    @CsvSource({"txlist,asc", "txlist,desc", "tokentx,asc", "tokentx,desc"})
    void pagesInAnyOrderArePartsOfTheWholeListAcrossNewBlocksForksAndRewinds(String action, String sort)
            throws IOException {
        Block first = mixed(7, 1, A7.parent());
        Block second = mixed(8, 2, first.hash());
        Block third = mixed(9, 3, second.hash());
        Block rival = mixed(8, 4, first.hash());
        List<List<Block>> chains = List.of(
                List.of(first, second),
                List.of(first, second, third),
                List.of(first, rival, mixed(9, 5, rival.hash())),
                List.of(first),
                List.of(first, rival),
                List.of(first, second, third));

        for (List<Block> chain : chains) {
            replica.gate.moveTo(chain.toArray(Block[]::new));
            for (String end : List.of("8", "latest")) {
                String list = LIST + "&action=" + action + "&sort=" + sort + "&endblock=" + end;
                List<JsonNode> whole = rowsAtANewReplica(list, chain);
                assertThat(whole).hasSizeGreaterThan(500);
                for (int i = 0; i < 12; i++) {
                    int size = List.of(1, 70, 500, 1_300).get(random.nextInt(4));
                    int from = random.nextInt(whole.size() / size + 2) * size;

                    assertThat(rows(replica, list + "&offset=" + size + "&page=" + (from / size + 1)))
                            .isEqualTo(whole.stream().skip(from).limit(size).toList());
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"asc,latest", "desc,7"})
    void theNextPageReadsOnlyItsOwnRowsEvenAfterANewBlock(String sort, String end) throws IOException {
        Block large = Sample.block(7, 1, A7.parent(), 3_500, 0);
        String list = LIST + "&action=txlist&offset=10&sort=" + sort + "&endblock=" + end;
        replica.gate.moveTo(large);
        assertThat(rows(replica, list + "&page=250")).hasSize(10);

        AtomicInteger reads = new AtomicInteger();
        replica.gate.moveTo(large, Sample.block(8, 2, large.hash(), 3, 0)).duringRead = reads::incrementAndGet;

        assertThat(rows(replica, list + "&page=251")).hasSize(10);
        assertThat(reads).hasValueLessThan(50);
    }

    @ParameterizedTest
    @CsvSource({"asc", "desc"})
    void aSmallPageThatPassesHiddenItemsReadsLittle(String sort) throws IOException {
        AtomicInteger reads = new AtomicInteger();
        replica.gate.moveTo(mixed(7, 1, A7.parent())).duringRead = reads::incrementAndGet;

        assertThat(rows(replica, LIST + "&action=txlist&offset=20&page=1&sort=" + sort))
                .hasSize(20);
        assertThat(reads).hasValueLessThan(200);
    }

    @Test
    void rememberedStepsCountAgainstTheLimitOnReading() throws IOException {
        // A step ends after 256 of these rows, and the ninth passes 128 MiB.
        replica.gate.moveTo(Sample.block(7, 1, A7.parent(), 2_500, 64 << 10));
        String list = LIST + "&action=txlist&offset=1&page=";
        String tooFar = replica.get(list + 2_100).body();

        assertThat(tooFar).contains(Envelopes.SMALLER);
        assertThat(rows(replica, list + 2_000)).hasSize(1);
        assertThat(replica.get(list + 2_100).body()).isEqualTo(tooFar);
    }

    private static List<JsonNode> rowsAtANewReplica(String list, List<Block> chain) throws IOException {
        try (TestServer fresh = new TestServer()) {
            fresh.gate.moveTo(chain.toArray(Block[]::new));
            return rows(fresh, list);
        }
    }

    private static List<JsonNode> rows(TestServer server, String page) throws IOException {
        return new ArrayList<>(server.get(page).json().get("result").asArray().elements());
    }

    /** Its transactions have up to three transfers. Some fail or are another's, so that each list hides some of its items. */
    private Block mixed(long height, int name, Hash parent) {
        List<Transaction> transactions = IntStream.range(0, 1_100)
                .mapToObj(i -> new Transaction(
                        new Hash(-1, name, 0, i),
                        random.nextInt(5) == 0 ? NOBODY : ALICE,
                        BOB,
                        Amount.of(i),
                        Amount.ZERO,
                        i,
                        random.nextInt(5) > 0,
                        Bytes.EMPTY,
                        Bytes.EMPTY,
                        IntStream.range(0, random.nextInt(4))
                                .mapToObj(value -> new Transfer(BOB, ALICE, NOBODY, Amount.of(value)))
                                .toList()))
                .toList();
        return new Block(height, Sample.hash(name), parent, 0, transactions, List.of(), Bytes.EMPTY);
    }
}
