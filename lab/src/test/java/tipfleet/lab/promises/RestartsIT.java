package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.lab.promises.HandLedger.address;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.promises.HandLedger.Block;

/** P1 and P5 across restarts by each node's own {@code command}: with its data as it was, empty, and old. */
class RestartsIT {
    private static final int PAST_THE_FORK_WINDOW = 20;

    private final HandLedger ledger = new HandLedger();

    private UpFleet fleet;
    private Block tip;

    @Test
    void noTipIsLostAndNoAnswerChangesWhateverDiskANodeComesBackWith(@TempDir Path directory) throws Exception {
        try (var running = new UpFleet(directory.resolve("fleet"), "--replicas", 3, "--ledger", "none")) {
            fleet = running;
            tip = ledger.first(0);
            fleet.publishAndAwaitTip(tip);
            Block abandoned = grow(tip, 2);
            grow(abandoned.parent(), 2);

            List<String> killed = carryOnAfterAReplicaAndThenTheLeaderAreKilled();
            List<Path> oldDisks = List.of(fleet.copyData(killed.get(0)), fleet.copyData(killed.get(1)));
            restart(killed);
            grow(tip, PAST_THE_FORK_WINDOW);
            List<String> before = answersOf("replica-1");

            killed.forEach(fleet::kill);
            fleet.restoreData(killed.get(0), oldDisks.get(0));
            fleet.restoreData(killed.get(1), oldDisks.get(1));
            restart(killed);
            assertThat(answersOf(killed.get(0))).isEqualTo(before);

            wipeAndRestart(List.of("replica-0", fleet.feed(), fleet.leader()));
            wipeAndRestart(List.of("replica-1"));
            wipeAndRestart(List.of("replica-2"));
            assertThat(answersOf("replica-2")).isEqualTo(before);

            fleet.ids().forEach(fleet::kill);
            fleet.stop();
            fleet.up();
            assertThat(fleet.ids("replica"))
                    .allSatisfy(replica -> assertThat(answersOf(replica)).isEqualTo(before));
            assertThat(Http.JSON.readTree(fleet.export(abandoned.hash()).out())).isEqualTo(abandoned.json());
            grow(tip, 1);

            fleet.stop();
            assertThat(fleet.ids()).noneMatch(fleet::isRunning);
        }
    }

    /** Only the two disks that go back ever had the later tips. The replica that is likeliest to be heard knows none. */
    @Test
    void twoOldCoordinatorDisksAndALaggingThirdGetTheirTipsBackFromTheReplicas(@TempDir Path directory)
            throws Exception {
        try (var running = new UpFleet(directory.resolve("fleet"), "--replicas", 3, "--ledger", "none")) {
            fleet = running;
            tip = ledger.first(0);
            fleet.publishAndAwaitTip(tip);
            fleet.ids("replica").forEach(this::answersOf);
            List<String> coordinators = fleet.ids("coordinator");
            awaitReady(coordinators);
            List<String> restored = coordinators.subList(1, 3);
            fleet.kill(coordinators.getFirst());
            List<Path> oldDisks = List.of(fleet.copyData(restored.get(0)), fleet.copyData(restored.get(1)));
            fleet.kill("replica-0");
            Block abandoned = grow(tip, 2);
            grow(abandoned.parent(), PAST_THE_FORK_WINDOW);
            List<String> before = answersOf("replica-1");

            restored.forEach(fleet::kill);
            fleet.restoreData(restored.get(0), oldDisks.get(0));
            fleet.restoreData(restored.get(1), oldDisks.get(1));
            fleet.restart("replica-0");
            for (String coordinator : coordinators) {
                fleet.restart(coordinator);
            }

            assertThat(fleet.ids("replica"))
                    .allSatisfy(replica -> assertThat(answersOf(replica)).isEqualTo(before));
            assertThat(Http.JSON.readTree(fleet.export(abandoned.hash()).out())).isEqualTo(abandoned.json());
            grow(tip, 1);
        }
    }

    private List<String> carryOnAfterAReplicaAndThenTheLeaderAreKilled() {
        fleet.ids("replica").forEach(this::answersOf);
        String leader = fleet.leader();
        fleet.kill("replica-0");
        grow(tip, 1);
        fleet.kill(leader);
        grow(tip.parent(), 2);
        assertThat(answersOf("replica-1")).isEqualTo(answersOf("replica-2"));
        fleet.awaitView(
                fleet.leader(),
                view -> view.path("replicas")
                        .valueStream()
                        .anyMatch(replica -> replica.path("id").asString().equals("replica-0")
                                && replica.path("state").asString().equals("gone")));
        return List.of("replica-0", leader);
    }

    private void wipeAndRestart(List<String> nodes) throws IOException, InterruptedException {
        for (String node : nodes) {
            fleet.kill(node);
            fleet.wipe(node);
        }
        restart(nodes);
    }

    private void restart(List<String> nodes) throws IOException {
        for (String node : nodes) {
            fleet.restart(node);
        }
        awaitReady(nodes);
    }

    private void awaitReady(List<String> nodes) {
        for (String node : nodes) {
            UpFleet.eventually(
                    () -> Http.get(fleet.url(node).resolve("/health/ready")).status(), status -> status == 200);
        }
    }

    /** The replica's exact responses to questions about the whole ledger, each of which must be right. */
    private List<String> answersOf(String replica) {
        List<Question> questions = new ArrayList<>(List.of(Question.tip()));
        for (int account = 0; account <= HandLedger.ACCOUNTS; account++) {
            questions.addAll(List.of(Question.account(address(account)), Question.history(address(account), 20)));
        }
        for (int payment = 0; payment <= ledger.payments(); payment++) {
            questions.add(Question.transaction(HandLedger.paymentHash(payment)));
        }
        for (int block = 1; block <= ledger.blockCount(); block++) {
            questions.add(Question.blockTransactions(HandLedger.blockHash(block), 2));
        }
        List<String> answers = new ArrayList<>();
        for (Question question : questions) {
            Http response = fleet.query(replica, question.path());
            assertThat(response.at("/block/hash")).isEqualTo(tip.hash());
            assertThat(question.problemWith(response, tip)).isEmpty();
            answers.add(response.toString());
        }
        return answers;
    }

    private Block grow(Block from, int length) {
        tip = fleet.publishBranch(ledger, from, length);
        return tip;
    }
}
