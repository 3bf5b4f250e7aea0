package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.promises.HandLedger.Block;

/** The way on from a fork deeper than the window, as docs/operations.md gives it. */
@Tag("long")
class DeepForkIT {
    private final HandLedger ledger = new HandLedger();

    @TempDir
    private Path folder;

    @Test
    void theOldFleetServesOnAndRaisesAnAlarmWhileANewOneTakesTheNewBranch() throws Exception {
        try (UpFleet old = smallFleet("old");
                UpFleet fresh = smallFleet("new")) {
            Block first = ledger.first(7);
            old.publish(first);
            Block shared = old.publishBranch(ledger, first, 3);
            Block deadTip = old.publishBranch(ledger, shared, 20);
            Block rival = ledger.after(shared, 3);

            assertThat(old.offer("", rival).at("/error/code")).isEqualTo("fork_too_deep");
            old.awaitView(old.leader(), view -> view.path("alarms").toString().contains("fork_too_deep"));

            Path chain = Files.writeString(
                    folder.resolve("chain"),
                    old.export("--chain", shared.hash()).out());
            Launcher.Result published = Launcher.run("publish", "--dir", fresh.directory(), "--wait", chain);
            assertThat(published.status()).as(published.err()).isZero();
            fresh.publishAndAwaitTip(rival);

            for (Question question : List.of(Question.tip(), Question.history(HandLedger.address(1), 100))) {
                assertThat(question.problemWith(fresh.query("replica-0", question.path()), rival))
                        .isEmpty();
                assertThat(question.problemWith(old.query("replica-0", question.path()), deadTip))
                        .isEmpty();
            }
        }
    }

    private UpFleet smallFleet(String name) throws IOException {
        return new UpFleet(folder.resolve(name), "--replicas", 1, "--coordinators", 1, "--ledger", "none");
    }
}
