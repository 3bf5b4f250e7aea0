package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.runtime.os.Folders;

/** {@code tipfleet restore} on an archive whose catalogs and records are not of one time. Every coordinator disk is lost. */
class RestoreIT {
    private GoldenFleet golden;
    private UpFleet fleet;
    private Path archive;

    @BeforeEach
    void start(@TempDir Path directory) throws Exception {
        golden = GoldenFleet.unpack("0.5.0", directory);
        archive = golden.folder().resolve("archive");
        // This start is only to learn the nodes' commands.
        fleet = new UpFleet(golden.folder(), "--replicas", 2, "--ledger", "none");
        fleet.ids().forEach(fleet::kill);
        for (String node : fleet.ids()) {
            Folders.delete(fleet.data(node));
        }
        Folders.delete(archive);
        GoldenFleet.unpack("0.5.0", directory);
    }

    @AfterEach
    void stop() {
        fleet.close();
    }

    @Test
    void catalogsThatAreLaterThanTheRecordsStayIfTheReplicasKnowTheirBlocks() throws Exception {
        List<Path> records = files("records");
        for (Path newer : records.subList(0, records.size() - 1)) {
            Files.delete(newer);
        }
        List<Path> catalogs = files("catalogs");
        for (Path older : catalogs.subList(1, catalogs.size())) {
            Files.delete(older);
        }
        for (String replica : fleet.ids("replica")) {
            fleet.restart(replica);
            UpFleet.eventually(() -> Http.get(fleet.url(replica).resolve("/health/live")), _ -> true);
        }

        Launcher.Result restore = restore();

        assertThat(restore.status()).as(restore.err()).isZero();
        assertThat(fleet.query("replica-0", "/v1/tip").json().at("/block/hash"))
                .isEqualTo(golden.blocks().getLast().path("hash"));
        assertThat(catalogs.getFirst()).exists();
    }

    @Test
    void aCopyThatLacksTheOrderOfItsBlocksIsRefused() throws Exception {
        Folders.delete(archive.resolve("catalogs"));

        Launcher.Result restore = restore();

        assertThat(restore.status()).isOne();
        assertThat(restore.err()).contains("lacks entry 0 of the settled log");
    }

    private Launcher.Result restore() throws Exception {
        for (String coordinator : fleet.ids("coordinator")) {
            fleet.wipe(coordinator);
            fleet.restart(coordinator);
        }
        fleet.awaitTheCallForARestore();
        return fleet.run("restore", "--force");
    }

    /** Newest first. */
    private List<Path> files(String folder) throws IOException {
        try (Stream<Path> all = Files.walk(archive.resolve(folder))) {
            return all.filter(Files::isRegularFile).sorted().toList();
        }
    }
}
