package tipfleet.lab.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.synthetic.Derived;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.Payments;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

class AnswerCheckerTest {
    private static final int BLOCKS = 120;
    private static final LedgerSettings SETTINGS = LedgerSettings.of(11, 6_000, Duration.ofSeconds(2))
            .withForkPercent(30)
            .withAccounts(400);
    private static final Derived NAMES = new Derived(SETTINGS.seed());
    private static final Query BUSY_HISTORY = new Query.History(NAMES.address(0), 3, null);

    private final PlainLedger plain = new PlainLedger(SETTINGS, BLOCKS);
    private final Random random = new Random(1);
    private AnswerChecker checker;

    @AutoClose
    private LedgerModel model;

    /** The first half of the blocks come from the file that an earlier model left, and the rest are generated. */
    @BeforeEach
    void openModel(@TempDir Path folder) throws IOException {
        try (var earlier = new LedgerModel(SETTINGS, folder.resolve("model"))) {
            earlier.block(BLOCKS / 2);
        }
        model = new LedgerModel(SETTINGS, folder.resolve("model"));
        checker = new AnswerChecker(model);
    }

    @Test
    void theModelAgreesWithAPlainScanAtEveryBlockOfEveryBranch() {
        var nextPages = new ArrayDeque<Query>();
        var seen = new HashSet<String>();
        for (int tip = 0; tip < 2 * BLOCKS; tip++) {
            var queries = new ArrayList<>(nextPages.stream().limit(20).toList());
            nextPages.clear();
            for (int i = 0; i < 8; i++) {
                queries.addAll(0, oneOfEachKind(tip % BLOCKS));
            }
            for (Query query : queries) {
                PlainLedger.Answer answer = plain.answer(query.path(), plain.block(tip % BLOCKS));
                Comparison verdict = check(query, tip % BLOCKS, answer.status(), answer.bytes());
                assertThat(verdict).as("%s at %d", query.path(), tip).isInstanceOf(Comparison.Right.class);
                if (verdict instanceof Comparison.Right(var next) && next != null) {
                    nextPages.push(next);
                }
                seen.add(query.getClass().getSimpleName() + " " + answer.status());
            }
        }

        assertThat(seen)
                .contains("Transaction 200", "Transaction 404", "BlockByHash 200", "BlockByHash 404")
                .contains("BlockByHeight 404", "History 200", "History 409", "BlockTransactions 409");
    }

    @Test
    void aQueryAtARecentBlockMustGetThatBlocksDataUnderTheTipsName() {
        var seen = new HashSet<String>();
        for (int sequence = 0; sequence <= 50; sequence++) {
            Block block = plain.block(sequence);
            long behind = plain.block(50).height() - block.height();
            boolean onChain =
                    plain.answer("/v1/blocks/" + block.hash(), plain.block(50)).status() == 200;
            String code = behind >= 16 ? "block_too_old" : onChain ? "" : "block_abandoned";
            seen.add(code);
            for (Query query : oneOfEachKind(sequence)) {
                Query pinned = new Query.At(query, model.block(sequence));
                PlainLedger.Answer now = plain.answer(query.path(), plain.block(50));
                PlainLedger.Answer then = plain.answer(query.path(), block);
                ObjectNode body = then.body();
                if (!code.isEmpty()) {
                    body.remove("data");
                    body.putObject("error").put("code", code).put("message", "any");
                } else if (body.has("data")) {
                    data(body).set("asOf", body.get("block"));
                }
                body.set("block", now.body().get("block"));

                assertThat(check(pinned, 50, code.isEmpty() ? then.status() : 409, then.bytes()))
                        .as(pinned.path())
                        .isInstanceOf(Comparison.Right.class);
                if (now.status() == 200) {
                    assertThat(check(pinned, 50, 200, now.bytes()))
                            .as("a server that ignores at")
                            .isInstanceOf(Comparison.Wrong.class);
                }
            }
        }
        assertThat(seen).hasSize(3);
    }

    @Test
    void anyChangedByteOutsideTheCursorAndTheMessageIsCaught() {
        var queries = new ArrayList<>(oneOfEachKind(50));
        queries.add(new Query.BlockByHeight(9999));
        for (Query query : queries) {
            PlainLedger.Answer answer = plain.answer(query.path(), plain.block(50));
            String body = answer.body().toString();
            String free = answer.body()
                    .at("/data/next")
                    .stringValue(answer.body().at("/error/message").stringValue(""));
            int freeAt = body.lastIndexOf(free);
            for (int at = 0; at < body.length(); at++) {
                byte[] changed = answer.bytes();
                changed[at] ^= 1;
                if (at < freeAt || at >= freeAt + free.length()) {
                    assertThat(check(query, 50, answer.status(), changed))
                            .as(() -> new String(changed, UTF_8))
                            .isInstanceOf(Comparison.Wrong.class);
                }
            }
        }
    }

    @Test
    void aTrueAnswerFromAnotherBlockIsWrong() {
        ObjectNode older = plain.answer(BUSY_HISTORY.path(), plain.block(20)).body();

        assertThat(checkEdited(body -> body.set("data", older.get("data")))).isInstanceOf(Comparison.Wrong.class);
    }

    @Test
    void theVerdictSaysWhatDiffers() {
        assertThat(checkEdited(body -> items(body).remove(1)))
                .isEqualTo(new Comparison.Wrong("body.data.items has 2 items, not 3"));
        assertThat(checkEdited(body -> ((ObjectNode) items(body).get(2)).remove("status")))
                .isEqualTo(new Comparison.Wrong("body.data.items[2].status is missing, not \"success\""));
        assertThat(checkEdited(body -> data(body).putNull("next"))).isInstanceOf(Comparison.Wrong.class);
        assertThat(checkEdited(body -> data(body).put("next", "a&b")))
                .isEqualTo(new Comparison.Wrong("the cursor is not URL-safe"));
        assertThat(check(BUSY_HISTORY, 50, 404, new byte[0]))
                .isEqualTo(new Comparison.Wrong("the status is 404, not 200"));
        assertThat(check(BUSY_HISTORY, 50, 200, new byte[0])).isInstanceOf(Comparison.Wrong.class);
    }

    @Test
    void membersMayBeAddedAndReordered() {
        Comparison verdict = checkEdited(body -> {
            body.set("block", body.remove("block"));
            data(body).put("note", "new in this version");
        });

        assertThat(verdict).isEqualTo(checkEdited(body -> {})).isInstanceOf(Comparison.Right.class);
    }

    @Test
    void aFleetThatHasSaidWhereHistoryBeginsMustGoOnSayingIt() {
        for (int tip : List.of(48, 49)) {
            assertThat(checkEdited(_ -> {})).isInstanceOf(Comparison.Right.class);
            PlainLedger.Answer answer = plain.answer(BUSY_HISTORY.path(), plain.block(tip));
            data(answer.body()).put("historyFrom", 1);
            assertThat(check(BUSY_HISTORY, tip, 200, answer.bytes())).isInstanceOf(Comparison.Right.class);
        }

        assertThat(checkEdited(_ -> {})).isEqualTo(new Comparison.Wrong("body.data.historyFrom is missing, not 1"));
    }

    @Test
    void blocksOfAnotherLedgerAreUnknown() {
        Hash foreign = new PlainLedger(SETTINGS.withForkPercent(31), 1).block(0).hash();

        assertThat(model.block(foreign)).isNull();
        assertThat(model.block(plain.block(7).hash()).header())
                .isEqualTo(plain.block(7).header());
    }

    private Comparison checkEdited(Consumer<ObjectNode> edit) {
        PlainLedger.Answer answer = plain.answer(BUSY_HISTORY.path(), plain.block(50));
        edit.accept(answer.body());
        return check(BUSY_HISTORY, 50, answer.status(), answer.bytes());
    }

    private Comparison check(Query query, int tip, int status, byte[] body) {
        return checker.check(query, model.block(tip), status, body, body.length);
    }

    private static ObjectNode data(ObjectNode body) {
        return (ObjectNode) body.get("data");
    }

    private static ArrayNode items(ObjectNode body) {
        return (ArrayNode) data(body).get("items");
    }

    /** Asks about blocks around the tip, on whatever branch, and about ids and accounts that may never have existed. */
    private List<Query> oneOfEachKind(int tip) {
        int sequence = Math.clamp(tip + 3 - random.nextInt(15), 0, BLOCKS - 1);
        Block near = plain.block(sequence);
        return List.of(
                new Query.Tip(),
                new Query.BlockByHeight(near.height() - 1),
                new Query.BlockByHash(near.hash()),
                new Query.BlockTransactions(near.height(), random.nextInt(1, 6), null),
                new Query.Transaction(near.transactions().getFirst().hash()),
                new Query.Transaction(NAMES.paymentHash(Payments.idOf(sequence, random.nextInt(20)))),
                new Query.Balance(near.accounts().getLast().address()),
                new Query.Balances(List.of(anyAddress(), new Address(1, 2, 3), anyAddress())),
                new Query.History(near.transactions().getLast().from(), random.nextInt(1, 6), null),
                new Query.History(anyAddress(), Query.DEFAULT_LIMIT, null));
    }

    private Address anyAddress() {
        return NAMES.address(random.nextInt(SETTINGS.accounts() + 10));
    }
}
