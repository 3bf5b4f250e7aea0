package tipfleet.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.runtime.os.DurableFiles;

/** The layer must notice each sync that is left out, or the tests that use it prove nothing. */
class CrashableDiskTest {
    private CrashableDisk disk;
    private Path folder;

    @BeforeEach
    void create(@TempDir Path temporary) throws IOException {
        folder = temporary;
        disk = new CrashableDisk(folder);
    }

    @Test
    void syncedFileInAFolderThatWasNotSyncedIsLost() throws IOException {
        DurableFiles.sync(Files.writeString(disk.root().resolve("file"), "text"));
        disk.crash();

        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void syncedNameOfAFileThatWasNotSyncedIsEmpty() throws IOException {
        Files.writeString(disk.root().resolve("file"), "text");
        DurableFiles.sync(disk.root());
        disk.crash();

        assertThat(folder.resolve("file")).isEmptyFile();
    }

    @Test
    void deletionThatWasNotSyncedIsUndone() throws IOException {
        DurableFiles.write(disk.root().resolve("file"), new byte[] {1});
        Files.delete(disk.root().resolve("file"));
        disk.crash();

        assertThat(folder.resolve("file")).hasBinaryContent(new byte[] {1});
    }

    @Test
    void codeFromBeforeACrashCanChangeNothing() throws IOException {
        Path old = disk.root();
        disk.crash();

        assertThatThrownBy(() -> Files.writeString(old.resolve("file"), "late")).isInstanceOf(IOException.class);
    }
}
