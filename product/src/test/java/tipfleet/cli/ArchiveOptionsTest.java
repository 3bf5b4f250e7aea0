package tipfleet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.runtime.control.FleetFile;
import tipfleet.runtime.control.Role;
import tipfleet.storage.archive.ArchiveLocation;

class ArchiveOptionsTest {
    @TempDir
    Path folder;

    @Test
    void aFleetThatHasLeftTheArchiveInItsFolderIsNotGivenIt() throws IOException {
        Path fleet = fleetWith(folder.resolve("larger-disk"));

        assertThat(ArchiveOptions.ofFleet(fleet)).contains(ArchiveLocation.folder(folder.resolve("larger-disk")));
    }

    @Test
    void theArchiveInAFleetsFolderMovesWithIt() throws IOException {
        Path moved = Files.move(fleetWith(folder.resolve("fleet/archive")), folder.resolve("moved"));

        assertThat(ArchiveOptions.ofFleet(moved)).contains(ArchiveLocation.folder(moved.resolve("archive")));
    }

    private Path fleetWith(Path archive) throws IOException {
        Path fleet = Files.createDirectories(folder.resolve("fleet/archive")).getParent();
        FleetFile.Node node = new FleetFile.Node(
                "coordinator-0",
                Role.COORDINATOR,
                null,
                1,
                URI.create("http://127.0.0.1:7100"),
                fleet.resolve("coordinator-0").toString(),
                List.of("java", "coordinator", "--archive", archive.toString()));
        new FleetFile(FleetFile.VERSION, "token", List.of(node)).write(fleet);
        return fleet;
    }
}
