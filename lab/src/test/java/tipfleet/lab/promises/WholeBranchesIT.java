package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.promises.HandLedger.Block;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The last sentence of P2, on real processes. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WholeBranchesIT {
    private static final int DEPTH = 6;

    private final HandLedger ledger = new HandLedger();
    private final JsonNode payment = new HandLedger().first(1).transactions().getFirst();
    private UpFleet fleet;
    private volatile boolean watching = true;

    @Test
    void aPaymentInTheNewestBlockOfBothBranchesIsNeverMissing(@TempDir Path directory) throws Exception {
        try (var running = new UpFleet(
                directory.resolve("fleet"),
                "--replicas",
                2,
                "--coordinators",
                1,
                "--ledger",
                "none",
                "--disk-budget",
                "200MB")) {
            fleet = running;
            Block forkPoint = ledger.first(100);
            forkPoint.json().putArray("transactions");
            fleet.publish(forkPoint);
            List<Block> old = branchEndingInThePayment(forkPoint, DEPTH);
            old.forEach(fleet::publish);
            fleet.publishAndAwaitTip(old.getLast());
            FutureTask<Set<String>> watcher = new FutureTask<>(this::watchThePayment);
            Thread.ofPlatform().daemon().start(watcher);

            // A branch that is never finished holds nothing up: the old one goes on growing beside it.
            List<Block> unfinished = branchEndingInThePayment(forkPoint, DEPTH).subList(0, DEPTH - 1);
            unfinished.forEach(this::stage);
            Block grown = ledger.after(old.getLast(), 0);
            fleet.publishAndAwaitTip(grown);
            assertThat(fleet.query(
                                    "replica-0",
                                    "/v1/blocks/" + unfinished.getLast().hash())
                            .status())
                    .isEqualTo(404);

            // Replicas have ample time to import each half of this one, which is also lower than the tip.
            List<Block> byHand = branchEndingInThePayment(forkPoint, DEPTH);
            for (Block block : byHand) {
                stage(block);
                Thread.sleep(150);
            }
            assertThat(fleet.offer("?after=" + old.getLast().hash(), byHand.getLast())
                            .at("/error/code"))
                    .isEqualTo("head_moved");
            assertThat(fleet.offer("?wait=tip&after=" + grown.hash(), byHand.getLast())
                            .at("/status"))
                    .isEqualTo("tip");

            List<Block> byCommand = branchEndingInThePayment(forkPoint, DEPTH + 1);
            assertThat(publish(directory, byCommand).out()).contains("staged 101:", "accepted 107:", "tip 107:");
            Launcher.Result late = publish(directory, byHand);
            assertThat(late.out()).contains("abandoned 106:").doesNotContain("tip 106:");

            // Each takes over half of the room for a run on the head, which is a tenth of the budget. A fork has no
            // such limit.
            Block rival = withData(ledger.after(forkPoint, 0), 11_000_000);
            stage(rival);
            stage(withData(ledger.after(rival, 0), 11_000_000));
            Block large = withData(ledger.after(byCommand.getLast(), 0), 11_000_000);
            stage(large);
            assertThat(fleet.offer("?head=false", withData(ledger.after(large, 0), 11_000_000))
                            .at("/error/code"))
                    .isEqualTo("too_many_staged");

            watching = false;
            assertThat(watcher.get())
                    .contains(byHand.getLast().hash(), byCommand.getLast().hash())
                    .isSubsetOf(
                            old.getLast().hash(),
                            grown.hash(),
                            byHand.getLast().hash(),
                            byCommand.getLast().hash());
        }
    }

    private List<Block> branchEndingInThePayment(Block forkPoint, int length) {
        List<Block> branch = new ArrayList<>();
        Stream.iterate(ledger.after(forkPoint, 0), block -> ledger.after(block, 0))
                .limit(length)
                .forEachOrdered(branch::add);
        branch.getLast().json().putArray("transactions").add(payment);
        return branch;
    }

    private Block withData(Block block, int bytes) {
        block.json()
                .putArray("transactions")
                .add(((ObjectNode) payment.deepCopy()).put("data", "0x" + "00".repeat(bytes)));
        return block;
    }

    private void stage(Block block) {
        assertThat(fleet.offer("?head=false", block).at("/status")).isEqualTo("staged");
    }

    private Launcher.Result publish(Path directory, List<Block> branch) throws Exception {
        Path file = Files.write(
                directory.resolve("branch.json"),
                branch.stream().map(Block::toString).toList());
        return fleet.run("publish", "--wait", file);
    }

    /** Returns the tips that it saw. */
    private Set<String> watchThePayment() throws Exception {
        Set<String> tips = new HashSet<>();
        while (watching) {
            for (URI replica : fleet.replicas()) {
                Http answer = Http.get(replica.resolve(
                        "/v1/transactions/" + payment.path("hash").asString()));
                if (answer.status() != 503) {
                    assertThat(answer.status()).as(answer.text()).isEqualTo(200);
                    tips.add(answer.at("/block/hash"));
                }
            }
        }
        return tips;
    }
}
