package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.promises.HandLedger.Block;
import tipfleet.runtime.os.Folders;

/** A restore from an earlier backup undoes an import, but not in the folder of a replica that was away. */
class UndoneImportIT {
    private final HandLedger ledger = new HandLedger();

    @TempDir
    private Path folder;

    @Test
    void aFolderThatReturnsAfterTheCorrectedImportGivesTheCorrectedBalances() throws Exception {
        List<Block> past =
                Stream.iterate(ledger.first(1_000), ledger::after).limit(40).toList();
        Block first = ledger.after(past.getLast(), 20);
        Block second = ledger.after(first);
        Block third = ledger.after(second);
        Path archive = folder.resolve("archive");
        Path copy = folder.resolve("copy");
        String balance = "/v1/accounts/" + HandLedger.address(1) + "?height=1020";
        try (UpFleet fleet = new UpFleet(
                folder.resolve("fleet"),
                "--archive",
                archive,
                "--replicas",
                2,
                "--coordinators",
                1,
                "--ledger",
                "none")) {
            fleet.publishAndAwaitTip(first);
            assertThat(Launcher.run("backup", archive, copy).status()).isZero();
            importPast(
                    fleet,
                    past.stream().map(block -> block.toString().replaceAll("\"balance\":\"\\d+", "\"balance\":\"777")));
            fleet.publishAndAwaitTip(second);
            assertThat(answerAt(fleet, "replica-1", balance, second).at("/data/balance"))
                    .isEqualTo("777");
            fleet.ids().forEach(fleet::kill);
            Path oldFolder = fleet.copyData("replica-1");

            Folders.delete(archive);
            Files.move(copy, archive);
            fleet.restoreFromTheArchive();
            fleet.kill("replica-1");
            fleet.publishAndAwaitTip(second);
            importPast(fleet, past.stream().map(Block::toString));
            fleet.publishAndAwaitTip(third);
            fleet.restoreData("replica-1", oldFolder);
            fleet.restart("replica-1");

            assertThat(answerAt(fleet, "replica-1", balance, third).at("/data/balance"))
                    .isEqualTo(answerAt(fleet, "replica-0", balance, third).at("/data/balance"))
                    .isNotEqualTo("777");
        }
    }

    private void importPast(UpFleet fleet, Stream<String> lines) throws Exception {
        Launcher.Result result =
                fleet.run("import", "--trust-marks", Files.write(folder.resolve("past"), lines.toList()));
        assertThat(result.status()).as(result.err()).isZero();
    }

    private static Http answerAt(UpFleet fleet, String replica, String path, Block tip) {
        return UpFleet.eventually(
                () -> fleet.query(replica, path), reply -> tip.hash().equals(reply.at("/block/hash")));
    }
}
