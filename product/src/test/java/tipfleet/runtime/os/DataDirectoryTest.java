package tipfleet.runtime.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
    @TempDir
    Path folder;

    @Test
    void aFolderInUseIsRefused() {
        try (DataDirectory _ = DataDirectory.open(folder, "a", "replica")) {
            assertThatThrownBy(() -> DataDirectory.open(folder, "a", "replica")).hasMessageContaining("in use");
        }
    }

    @Test
    void aFolderOfAnotherClusterOrOwnerIsRefusedAndStillOpensForItsOwn() {
        DataDirectory.open(folder, "a", "replica").close();

        assertThatThrownBy(() -> DataDirectory.open(folder, "b", "replica")).hasMessageContaining("another cluster");
        assertThatThrownBy(() -> DataDirectory.open(folder, "a", "feed")).hasMessageContaining("another owner");
        DataDirectory.open(folder, "a", "replica").close();
    }

    @Test
    void aFolderOfOtherFilesIsLeftAlone() throws IOException {
        Files.writeString(folder.resolve("thesis.txt"), "years of work");

        assertThatThrownBy(() -> DataDirectory.open(folder, "a", "replica")).hasMessageContaining("other files");
        assertThat(folder.toFile().list()).containsExactly("thesis.txt");
    }
}
