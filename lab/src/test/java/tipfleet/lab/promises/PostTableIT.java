package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.lab.promises.HandLedger.Block;
import tipfleet.protocol.chain.FeatureLevel;

/** One table of posts and results, which must hold whether a fork is within the window or needs a rewind, and through any feeds. */
class PostTableIT {
    /** How the fleet is told that a fork is deep. */
    enum Notice {
        NONE,
        PARAMETER,
        PERMIT
    }

    /** In its query, HEAD and ORDER stand for those of the head that the fork replaces. */
    private record Row(String what, Object block, String query, String result) {}

    private static final HandLedger LEDGER = new HandLedger();
    private static final String STAGE = "head=false&after=HEAD";
    private static final String END = "head=true&after=HEAD&afterOrder=ORDER";

    private static UpFleet fleet;
    private static int posts;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        fleet = new UpFleet(
                folder.resolve("fleet"), "--ledger", "none", "--replicas", 1, "--coordinators", 1, "--feeds", 2);
        fleet.publishAndAwaitTip(LEDGER.first(7));
        fleet.awaitView(fleet.leader(), view -> view.path("featureLevel").asInt() == FeatureLevel.SUPPORTED);
    }

    @AfterAll
    static void stop() {
        fleet.close();
    }

    private static List<Row> table(Block base, Block old, List<Block> fork) {
        Block first = fork.getFirst();
        Block second = fork.get(1);
        Block end = fork.getLast();
        String aboveSafe = "&finalized=" + first.height();
        Stream<Row> begin = Stream.of(
                new Row(
                        "a wrong height",
                        first.json().deepCopy().put("height", first.height() + 1),
                        STAGE,
                        "bad_request"),
                new Row("a mark above the block", first, STAGE + "&safe=" + second.height(), "bad_request"),
                new Row("the first block", first, STAGE + "&safe=" + base.height(), "staged"),
                new Row("its repeat", first, STAGE, "staged"),
                new Row("its repeat with other marks", first, STAGE + "&safe=" + first.height(), "staged"),
                new Row("other content under its hash", changed(first), STAGE, "conflicting_block"),
                new Row(
                        "its child at a wrong height",
                        second.json().deepCopy().put("height", first.height()),
                        STAGE,
                        "bad_request"),
                new Row("finalized above the parent's safe", second, STAGE + aboveSafe, "bad_request"),
                new Row("a served block", old.ancestor(3), STAGE, "tip"),
                new Row("other content under a served hash", changed(old.ancestor(3)), STAGE, "conflicting_block"));
        Stream<Row> middle = fork.subList(1, fork.size() - 1).stream()
                .map(block -> new Row("a further block", block, STAGE, "staged"));
        Stream<Row> finish = Stream.of(
                new Row("the end, after another head", end, END.replace("HEAD", base.hash()), "head_moved"),
                new Row(
                        "the end with other content, at an old order",
                        changed(end),
                        END.replace("ORDER", "1"),
                        "head_moved"),
                new Row("the end, with finalized above safe", end, END + aboveSafe, "bad_request"),
                new Row("the end", end, END + "&wait=tip", "tip"),
                new Row("the end again", end, END, "tip"),
                new Row("the end with other content", changed(end), END, "conflicting_block"),
                new Row("the first block, late", first, STAGE, "tip"),
                new Row("the old head, late", old, END, "abandoned"),
                new Row("the old head's child, late", LEDGER.after(old), END, "head_moved"));
        return Stream.of(begin, middle, finish).flatMap(rows -> rows).toList();
    }

    @ParameterizedTest
    @CsvSource({"5,NONE,1", "5,NONE,2", "50,PARAMETER,1", "50,PARAMETER,2", "50,PERMIT,1", "50,PERMIT,2"})
    void everyPostHasTheResultInTheTable(int depth, Notice notice, int feeds) {
        Block base = fleet.publishBranch(LEDGER, LEDGER.find(ledger().at("/head/hash")), 1);
        Block old = fleet.publishBranch(LEDGER, base, depth);
        List<Block> fork = Stream.iterate(LEDGER.after(base), LEDGER::after)
                .limit(depth + 1)
                .toList();
        String order = ledger().at("/headOrder");
        if (notice == Notice.PERMIT) {
            assertThat(send(fleet.leader(), "/v1/rewind", "{\"to\": \"" + base.hash() + "\"}")
                            .status())
                    .isEqualTo(200);
        }

        SoftAssertions.assertSoftly(results -> {
            for (Row row : table(base, old, fork)) {
                String query = row.query().replace("HEAD", old.hash()).replace("ORDER", order);
                Http reply = send(
                        fleet.ids("feed").get(posts++ % feeds),
                        "/v1/blocks?" + query + (notice == Notice.PARAMETER ? "&rewind=true" : ""),
                        row.block());
                results.assertThat(reply.at(reply.status() == 202 ? "/status" : "/error/code"))
                        .as("%s: %s", row.what(), reply.text())
                        .isEqualTo(row.result());
            }
            Http safe = fleet.query("replica-0", "/v1/blocks/safe");
            results.assertThat(safe.at("/block/hash"))
                    .as("the tip")
                    .isEqualTo(fork.getLast().hash());
            results.assertThat(safe.at("/data/hash")).as("safe").isEqualTo(base.hash());
            results.assertThat(fleet.awaitView(fleet.leader(), _ -> true)
                            .path("alarms")
                            .toString())
                    .doesNotContain("fork");
        });
    }

    private static Object changed(Block block) {
        return block.json().deepCopy().put("time", 1);
    }

    private static Http ledger() {
        return UpFleet.eventually(
                () -> Http.send(fleet.authorized(fleet.feed(), "/v1/ledger")), reply -> reply.status() == 200);
    }

    private static Http send(String node, String path, Object body) {
        return UpFleet.eventually(
                () -> Http.send(fleet.authorized(node, path)
                        .header("Content-Type", "application/json")
                        .POST(HttpRequest.BodyPublishers.ofString(body.toString()))),
                reply -> reply.status() != 429 && reply.status() != 503);
    }
}
