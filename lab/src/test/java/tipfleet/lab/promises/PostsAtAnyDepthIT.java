package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The same posts have the same results in a fork within the window and in a deep one, through one feed and through two in turn. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PostsAtAnyDepthIT {
    private final HandLedger ledger = new HandLedger();

    private UpFleet fleet;
    private HandLedger.Block tip;
    private int feeds;
    private int turn;

    @BeforeAll
    void start(@TempDir Path folder) throws IOException {
        fleet = new UpFleet(
                folder.resolve("fleet"), "--ledger", "none", "--replicas", 1, "--coordinators", 1, "--feeds", 2);
        tip = ledger.first(7);
        fleet.publishAndAwaitTip(tip);
    }

    @AfterAll
    void stop() {
        fleet.close();
    }

    @BeforeEach
    void useOneFeed() {
        feeds = 1;
    }

    @ParameterizedTest
    @CsvSource({"5, 1", "5, 2", "50, 1", "50, 2"})
    void aStagedForkGetsTheSameAnswers(int depth, int feedCount) throws Exception {
        List<HandLedger.Block> branch = rivalOfNext(depth, depth + 1);
        var left = tip;
        var end = branch.getLast();
        var middle = branch.get(depth - 2);
        feeds = feedCount;
        String kind = "?rewind=" + (depth > 16);
        String staged = kind + "&head=false&after=" + left.hash();
        for (var block : branch) {
            boolean marked = block.equals(middle) || block.equals(end);
            assertThat(post(staged + (marked ? "&safe=" + block.height() : ""), block))
                    .isEqualTo("staged");
        }
        assertThat(post(staged, middle)).isEqualTo("staged");
        assertThat(post(staged, middle.json().deepCopy().put("time", 1))).isEqualTo("conflicting_block");
        assertThat(post(kind + "&afterOrder=1&after=" + left.hash(), end)).isEqualTo("head_moved");
        for (var block : branch.subList(1, 3)) {
            loseInArchive(block.hash());
        }

        assertThat(post(kind + namingTheHead(), end)).isEqualTo("accepted");

        awaitTip(end);
        assertThat(query("/v1/blocks/safe")).isEqualTo(end.hash());
        assertThat(post("?wait=tip", end)).isEqualTo("tip");
        assertThat(List.of(post("", end), post("", branch.getFirst()), post("", left)))
                .containsExactly("tip", "tip", "abandoned");
        tip = fleet.publishBranch(ledger, end.parent(), 1);
        assertThat(query("/v1/blocks/safe")).isEqualTo(middle.hash());
    }

    @Test
    void aPermitTakesPlainPostsOfItsOwnBaseOnlyThroughAnyFeed() throws Exception {
        List<HandLedger.Block> deeper = rivalOfNext(2, 1);
        List<HandLedger.Block> branch = rivalOfNext(20, 2);
        feeds = 2;
        assertThat(fleet.run("rewind", "--to", branch.getFirst().parent().hash())
                        .status())
                .isZero();

        assertThat(post("", deeper.getFirst())).isEqualTo("fork_too_deep");
        try (Socket slow = new Socket(
                InetAddress.getLoopbackAddress(), fleet.url(fleet.feed()).getPort())) {
            String token = fleet.authorized(fleet.feed(), "/")
                    .build()
                    .headers()
                    .firstValue("Authorization")
                    .orElseThrow();
            String start =
                    "POST /v1/blocks HTTP/1.1\r\nHost: feed\r\nContent-Type: application/json\r\nContent-Length: 99999\r\nAuthorization: "
                            + token + "\r\n\r\n{";
            slow.getOutputStream().write(start.getBytes(StandardCharsets.UTF_8));
            UpFleet.eventually(
                    () -> {
                        slow.getOutputStream().write(' ');
                        return fleet.post("", branch.getLast().toString()).status();
                    },
                    status -> status == 429);
        }
        assertThat(post("?head=false", branch.getFirst())).isEqualTo("staged");
        assertThat(post("", branch.getLast())).isEqualTo("accepted");
        awaitTip(branch.getLast());
    }

    @Test
    void aPermitTakesNoBranchThatTheLedgerHasLeft() throws Exception {
        var left = rivalOfNext(20, 1).getFirst();
        var wanted = ledger.after(left.parent());
        feeds = 2;
        turn = 0;
        for (var end : List.of(left, wanted)) {
            assertThat(post("?rewind=true" + namingTheHead(), end)).isEqualTo("fork_too_deep");
        }

        String slower = fleet.ids("feed").getLast();
        fleet.pause(slower);
        int status = fleet.run("rewind", "--to", left.parent().hash()).status();
        Thread.sleep(Duration.ofSeconds(1));
        fleet.resume(slower);

        assertThat(status).isZero();
        awaitTip(wanted);
    }

    @Test
    void aServedBlockThatTheArchiveHasLostComesFromAReplica() throws Exception {
        List<HandLedger.Block> branch = rivalOfNext(30, 1);
        String old = tip.ancestor(28).hash();
        UpFleet.eventually(() -> files(fleet.data(fleet.feed()), old), List::isEmpty);
        loseInArchive(old);

        assertThat(post("?rewind=true&current=true" + namingTheHead(), branch.getLast()))
                .isEqualTo("accepted");
        awaitTip(branch.getLast());
    }

    @Test
    void rivalEndsAreBothCheckedAndNeitherCommitsWithoutAPost() throws Exception {
        List<HandLedger.Block> branch = rivalOfNext(20, 3);
        post("?rewind=true&head=false&after=" + tip.hash(), branch.getFirst());
        Path archive = fleet.directory().resolve("archive");
        Files.createDirectories(archive.resolve("rewinds"));
        loseInArchive("rewinds");
        String ending = "?rewind=true&current=true" + namingTheHead();

        // The first check waits at a pipe that stands in for an empty mark.
        Path mark;
        try (Stream<Path> marks = Files.walk(archive.resolve("staged"))) {
            mark = marks.filter(file -> Files.isRegularFile(file)
                            && file.toString().contains(branch.getFirst().hash().substring(6)))
                    .findFirst()
                    .orElseThrow();
        }
        Files.delete(mark);
        assertThat(new ProcessBuilder("mkfifo", mark.toString()).start().waitFor())
                .isZero();
        for (var end : branch.subList(1, 3)) {
            assertThat(fleet.post(ending, end.toString()).at("/error/code")).isEqualTo("checking_branch");
        }
        try (var _ = Files.newOutputStream(mark)) {
            Files.delete(mark);
        }

        UpFleet.eventually(() -> files(archive, "rewinds"), plansAndSpares -> plansAndSpares.size() == 4);
        assertThat(Http.send(fleet.authorized(fleet.feed(), "/v1/ledger")).at("/head/hash"))
                .isEqualTo(tip.hash());
        assertThat(post(ending, branch.getLast())).isEqualTo("accepted");
        awaitTip(branch.getLast());
    }

    @Test
    void anEndThatOvertakesItsParentMayBeRepeated() throws Exception {
        List<HandLedger.Block> branch = rivalOfNext(20, 2);
        String ending = "?rewind=true&current=true" + namingTheHead();

        assertThat(fleet.post(ending, branch.getLast().toString()).status()).isEqualTo(503);
        assertThat(post("?rewind=true&head=false&after=" + tip.hash(), branch.getFirst()))
                .isEqualTo("staged");
        assertThat(post(ending, branch.getLast())).isEqualTo("accepted");
        awaitTip(branch.getLast());
    }

    @Test
    void aRewindOutlastsTheLossOfItsPlanAndBranchAndTakesNoReportMeanwhile() throws Exception {
        List<HandLedger.Block> branch = rivalOfNext(20, 21);
        for (var block : branch) {
            post("?rewind=true&head=false&after=" + tip.hash(), block);
        }
        fleet.pause("replica-0");
        assertThat(post("?rewind=true" + namingTheHead(), branch.getLast())).isEqualTo("accepted");
        fleet.kill("coordinator-0");
        for (var block : branch) {
            loseInArchive(block.hash());
        }
        loseInArchive("rewinds");
        fleet.restart("coordinator-0");

        String report =
                "{\"head\": \"%s\", \"lost\": true}".formatted(branch.getLast().hash());
        UpFleet.eventually(() -> send(fleet.feed(), "/v1/ledger/head", report).at("/error/code"), "rewinding"::equals);
        fleet.resume("replica-0");
        awaitTip(branch.getLast());
    }

    /** Serves that many more blocks, and returns a branch that would replace them. */
    private List<HandLedger.Block> rivalOfNext(int depth, int length) {
        var shared = tip;
        tip = fleet.publishBranch(ledger, shared, depth);
        return Stream.iterate(shared, ledger::after).skip(1).limit(length).toList();
    }

    private String namingTheHead() throws Exception {
        return "&after=" + tip.hash() + "&afterOrder="
                + Http.send(fleet.authorized(fleet.feed(), "/v1/ledger")).at("/headOrder");
    }

    /** The receipt's status, or the code of a final refusal. */
    private String post(String query, Object block) {
        String feed = fleet.ids("feed").get(turn++ % feeds);
        Http reply =
                UpFleet.eventually(() -> send(feed, "/v1/blocks" + query, block), answer -> answer.status() != 503);
        return reply.at(reply.status() == 202 ? "/status" : "/error/code");
    }

    private Http send(String feed, String path, Object body) throws IOException, InterruptedException {
        return Http.send(fleet.authorized(feed, path)
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(body.toString())));
    }

    private String query(String path) {
        return fleet.query("replica-0", path).at("/data/hash");
    }

    private void awaitTip(HandLedger.Block block) {
        UpFleet.eventually(() -> query("/v1/tip"), block.hash()::equals);
        tip = block;
    }

    private void loseInArchive(String name) throws IOException {
        for (Path file : UpFleet.eventually(() -> files(fleet.directory().resolve("archive"), name), _ -> true)) {
            Files.deleteIfExists(file);
        }
    }

    /** The block files and plans whose paths have that name. */
    private static List<Path> files(Path root, String name) throws IOException {
        try (Stream<Path> all = Files.walk(root.resolve(name.startsWith("0x") ? "blocks" : name))) {
            return all.filter(
                            file -> Files.isRegularFile(file) && file.toString().contains(name.substring(6)))
                    .toList();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }
}
