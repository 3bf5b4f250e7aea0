package tipfleet.lab.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.runtime.control.FleetFile;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.os.Folders;
import tipfleet.runtime.os.SetupException;

/** A folder whose coordinators have been founded, and which has no credentials. */
class FoundingIT {
    @TempDir
    Path folder;

    private FleetSettings settings;

    @BeforeEach
    void found() throws IOException {
        settings = FleetSettings.onFreePorts(folder, 1, 3);
        LocalFleet.open(settings).close();
    }

    @Test
    void aFirstStartThatWasKilledWhileFoundingIsSimplyRunAgain() throws IOException {
        Files.move(FleetFile.credentials(folder), folder.resolve("credentials.draft"));
        Folders.delete(folder.resolve("coordinator-2"));

        try (LocalFleet fleet = LocalFleet.open(settings)) {
            for (LocalNode coordinator : fleet.nodes(Role.COORDINATOR)) {
                assertThat(coordinator.data())
                        .isDirectoryContaining(file ->
                                file.toString().contains(fleet.credentials().cluster()));
            }
        }
        assertThat(FleetFile.credentials(folder)).isNotEmptyDirectory();
    }

    @Test
    void lostCredentialsNeverCostTheCoordinatorsTheirData() throws IOException {
        Folders.delete(FleetFile.credentials(folder));
        Path kept = Files.writeString(folder.resolve("coordinator-0/kept"), "data");

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> LocalFleet.open(settings))
                    .isInstanceOf(SetupException.class)
                    .hasMessageContaining("put the credentials back");
        }
        assertThat(kept).exists();
    }
}
