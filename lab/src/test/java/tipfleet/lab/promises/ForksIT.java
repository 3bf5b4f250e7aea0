package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.lab.check.PromiseResult.Promise.P1;
import static tipfleet.lab.check.PromiseResult.Promise.P2;
import static tipfleet.lab.check.PromiseResult.Promise.SERVICE;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.check.CheckReport;
import tipfleet.lab.check.PromiseResult;
import tipfleet.lab.promises.HandLedger.Block;
import tipfleet.lab.record.Publication;
import tipfleet.lab.record.Reply;

/** P1 to P3 on real processes, with blocks posted one at a time through every kind of fork. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ForksIT {
    private static final int DEEPEST_FORK = 6;
    private static final int LOOKS_AT_EACH_TIP = 30;
    private static final int BUSY_READS = 200;

    private final HandLedger ledger = new HandLedger();

    private UpFleet fleet;
    private Readers readers;

    @Test
    void everyAnswerIsTheTipsThroughEveryKindOfForkAndNoneComesWithoutAQuorum(@TempDir Path directory)
            throws Exception {
        try (var running = new UpFleet(directory.resolve("fleet"), "--replicas", 3, "--ledger", "none");
                var reading = new Readers(directory.resolve("record"), running.replicas(), ledger)) {
            fleet = running;
            readers = reading;
            assertAllRefuse();

            Block tip = serve(ledger.first(100));
            fleet.ids("replica").forEach(replica -> fleet.query(replica, "/v1/tip"));
            readers.start();
            serve(ledger.after(tip));
            tip = grow(serve(ledger.first(100)), DEEPEST_FORK + 1);
            tip = forkAtEveryDepth(tip);
            tip = returnToAnAbandonedBranch(tip);
            tip = flipBetweenBranchesWithoutWaiting(tip);
            CheckReport report = readers.stopAndCheck();

            assertThat(report.anyBroken()).as(report.toString()).isFalse();
            assertThat(report.with(PromiseResult.Status.KEPT)).contains(P1, P2, SERVICE);
            loseTheQuorumUnderAStream(tip);
        }
    }

    @Test
    void aBusyReplicaTakesNoLeaseByDefaultAndAnswersNothingThatArrivesAfterTheCut(@TempDir Path directory)
            throws Exception {
        try (var running = new UpFleet(directory.resolve("fleet"), "--replicas", 3, "--ledger", "none");
                var reading = new Readers(directory.resolve("record"), running.replicas(), ledger)) {
            fleet = running;
            readers = reading;
            Block first = ledger.first(100);
            fleet.publish(first);
            fleet.ids("replica").forEach(replica -> fleet.query(replica, "/v1/tip"));
            readers.start();
            serve(ledger.after(first), LOOKS_AT_EACH_TIP);
            for (int read = 0; read < BUSY_READS; read++) {
                fleet.query("gateway-0", "/v1/tip");
                fleet.query("replica-0", "/v1/tip");
            }

            pauseTheFollowers();

            assertThat(Http.get(fleet.url("gateway-0").resolve("/v1/tip")).reply())
                    .isInstanceOf(Reply.Refusal.class);
            assertAllRefuse();
        }
    }

    /** The new branch ends lower than the old, level with it, and higher. */
    private Block forkAtEveryDepth(Block from) {
        Block tip = from;
        for (int depth = 1; depth <= DEEPEST_FORK; depth++) {
            for (int length = Math.max(1, depth - 1); length <= depth + 1; length++) {
                tip = grow(tip.ancestor(depth), length);
            }
        }
        return tip;
    }

    private Block returnToAnAbandonedBranch(Block abandoned) {
        Block rival = grow(abandoned.ancestor(3), 4);
        fleet.publish(abandoned);
        readers.awaitAnswers(LOOKS_AT_EACH_TIP);
        assertThat(tipOn("replica-0"))
                .as("posting a known block never moves the head")
                .isEqualTo(rival.hash());
        return grow(abandoned, 1);
    }

    private Block flipBetweenBranchesWithoutWaiting(Block tip) {
        Block[] branches = {tip, tip.ancestor(2), tip.ancestor(DEEPEST_FORK)};
        for (int turn = 0; turn < 15; turn++) {
            branches[turn % 3] = post(ledger.after(branches[turn % 3]));
        }
        return grow(branches[1], 1);
    }

    private void loseTheQuorumUnderAStream(Block tip) throws IOException, InterruptedException {
        var request = HttpRequest.newBuilder(fleet.url("replica-0").resolve("/v1/stream"))
                .build();
        try (Stream<String> stream =
                Http.CLIENT.send(request, HttpResponse.BodyHandlers.ofLines()).body()) {
            Iterator<String> lines = stream.iterator();
            skipTo(lines, tip.hash());
            Block sibling = ledger.after(tip.parent());
            fleet.offer("?head=true", sibling);
            skipTo(lines, "event: fork");
            assertThat(tipOn("replica-1"))
                    .as("a query after an event is no older")
                    .isEqualTo(sibling.hash());

            List<String> followers = pauseTheFollowers();

            assertAllRefuse();
            skipTo(lines, "event: unavailable");

            for (String follower : followers) {
                fleet.resume(follower);
            }
            assertThat(fleet.ids("replica")).allMatch(replica -> tipOn(replica).equals(sibling.hash()));
        }
    }

    private List<String> pauseTheFollowers() throws IOException, InterruptedException {
        String leader = fleet.leader();
        List<String> followers = fleet.ids("coordinator").stream()
                .filter(id -> !id.equals(leader))
                .toList();
        for (String follower : followers) {
            fleet.pause(follower);
        }
        return followers;
    }

    private static void skipTo(Iterator<String> lines, String text) {
        String line = "";
        while (!line.contains(text)) {
            assertThat(lines).as("the stream goes on to '%s'", text).hasNext();
            line = lines.next();
        }
    }

    private void assertAllRefuse() throws IOException, InterruptedException {
        for (URI replica : fleet.replicas()) {
            assertThat(Http.get(replica.resolve("/v1/tip")).reply()).isInstanceOf(Reply.Refusal.class);
            assertThat(Http.get(replica.resolve("/v1/blocks/0")).reply()).isInstanceOf(Reply.Refusal.class);
            assertThat(Http.get(replica.resolve("/health/ready")).status()).isEqualTo(503);
            assertThat(Http.get(replica.resolve("/health/live")).status()).isEqualTo(200);
        }
    }

    /** Posts a branch in a burst, as a ledger does, and waits for its end to be the tip. */
    private Block grow(Block from, int length) {
        Block block = from;
        for (int i = 1; i < length; i++) {
            block = post(ledger.after(block));
        }
        return serve(ledger.after(block), LOOKS_AT_EACH_TIP);
    }

    private Block serve(Block block) {
        return serve(block, 0);
    }

    private Block serve(Block block, int looks) {
        fleet.publishAndAwaitTip(post(block));
        assertThat(tipOn("replica-" + block.height() % 3)).isEqualTo(block.hash());
        readers.awaitAnswers(looks);
        return block;
    }

    private Block post(Block block) {
        readers.note(block, Publication.Stage.OFFERED);
        fleet.publish(block);
        readers.note(block, Publication.Stage.ACCEPTED);
        return block;
    }

    private String tipOn(String replica) {
        return fleet.query(replica, "/v1/tip").at("/block/hash");
    }
}
