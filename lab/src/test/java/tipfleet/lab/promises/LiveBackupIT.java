package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.promises.HandLedger.Block;

/** A whole site comes back from a copy that was made while its archive was being written. */
@Tag("tools")
class LiveBackupIT {
    /** A segment of tiny blocks, and the fork window. */
    private static final int ENOUGH_TO_SEAL = 280;

    private static final String REPLICA = "replica-0";

    private final HandLedger ledger = new HandLedger();
    private UpFleet fleet;
    private ArchiveFolder archive;
    private Path live;
    private Path copy;
    private Block tip;

    @BeforeEach
    void start(@TempDir Path directory) throws IOException {
        fleet = new UpFleet(directory.resolve("fleet"), "--replicas", 1, "--coordinators", 1, "--ledger", "none");
        archive = new ArchiveFolder(fleet);
        live = fleet.directory().resolve("archive");
        copy = directory.resolve("copy");
        tip = ledger.first(0);
        fleet.publishAndAwaitTip(tip);
        growUntilSealed();
    }

    @AfterEach
    void stop() {
        fleet.close();
    }

    @Test
    void aCopyWhoseCatalogsAreLaterThanItsRecordGoesOnWithAnotherLedger() throws Exception {
        Block recorded = tip;
        run("rclone", "copy", live.resolve("records"), copy.resolve("records"));
        growUntilSealed();
        run("rclone", "copy", "--exclude", "/{records,.drafts}/**", live, copy);

        restoreFromTheCopy();

        assertServes(recorded);
        tip = recorded;
        growUntilSealed();
        archive.awaitBlocks(tip);
        fleet.kill(REPLICA);
        fleet.wipe(REPLICA);
        fleet.restart(REPLICA);
        assertServes(tip);
    }

    @Test
    void theBackupScriptCopiesALiveArchiveTwice() throws Exception {
        run("etc/backup-archive", live, copy);
        growUntilSealed();
        Block before = tip;
        var backup = CompletableFuture.runAsync(() -> run("etc/backup-archive", live, copy));
        growUntilSealed();
        backup.join();

        restoreFromTheCopy();

        Block served = ledger.find(
                fleet.query(REPLICA, "/v1/tip").json().at("/block/hash").asString());
        assertThat(served.height()).isGreaterThanOrEqualTo(before.height());
        assertServes(served);
        assertThat(copy.resolve("hold")).doesNotExist();
    }

    @Test
    void aBackupThatTakesTheArchivesPlaceGetsNoRecordUntilARestoreClaimsIt() throws Exception {
        run("etc/backup-archive", live, copy);
        tip = fleet.publishBranch(ledger, tip, 3);
        List<String> backedUp = records(copy);
        Files.move(live, live.resolveSibling("lost"));
        Files.move(copy, live);

        tip = ledger.after(tip);
        fleet.publishAndAwaitTip(tip);

        fleet.awaitView("coordinator-0", view -> view.path("alarms").toString().contains("tipfleet restore"));
        assertThat(records(live)).isEqualTo(backedUp);

        Launcher.Result restore = fleet.run("restore");

        assertThat(restore.out()).as(restore.err()).contains("Restored");
        archive.awaitBlocks(tip);
        UpFleet.eventually(() -> records(live), now -> !now.equals(backedUp));
        assertThat(fleet.run("restore").out()).contains("Nothing to restore");
    }

    private static List<String> records(Path place) throws IOException {
        try (Stream<Path> files = Files.list(place.resolve("records"))) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        }
    }

    private void growUntilSealed() {
        List<Path> before = archive.catalogs();
        for (int blocks = 0; blocks < ENOUGH_TO_SEAL; blocks += 10) {
            tip = fleet.publishBranch(ledger, tip, 10);
        }
        UpFleet.eventually(archive::catalogs, catalogs -> !before.containsAll(catalogs));
    }

    private void restoreFromTheCopy() throws IOException, InterruptedException {
        assertThat(live.resolve("hold")).doesNotExist();
        fleet.ids().forEach(fleet::kill);
        archive.empty();
        run("rclone", "copy", copy, live);
        for (String node : fleet.ids()) {
            if (!node.startsWith("gateway")) {
                fleet.wipe(node);
                fleet.restart(node, builder -> builder.command().remove("--create"));
            }
        }
        fleet.awaitTheCallForARestore();
        Launcher.Result restore = fleet.run("restore", "--force");
        assertThat(restore.out()).as(restore.err()).contains("Restored");
    }

    private void assertServes(Block block) {
        assertThat(fleet.query(REPLICA, "/v1/tip").json().at("/block/hash").asString())
                .isEqualTo(block.hash());
        block.chain().forEach(each -> {
            String payment = each.transactions().getFirst().path("hash").asString();
            assertThat(fleet.query(REPLICA, "/v1/transactions/" + payment).text())
                    .contains(each.hash());
        });
    }

    private static void run(Object... words) {
        ProcessBuilder command =
                new ProcessBuilder(List.of(words).stream().map(Object::toString).toList());
        command.environment().put("UPLOAD_SECONDS", "3");
        try {
            Launcher.Result result = Launcher.run(command);
            assertThat(result.status()).as(result.err()).isZero();
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
