package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.runtime.os.DurableFiles;

class PageCacheTest {
    @TempDir
    Path folder;

    @Test
    void aDroppedFileLeavesMemoryAndKeepsItsBytes() throws IOException {
        assumeThat(Files.getFileStore(folder).type()).isIn("ext4", "xfs");
        Path path = folder.resolve("block");
        byte[] bytes = new byte[1 << 20];
        bytes[bytes.length - 1] = 7;
        DurableFiles.write(path, bytes);

        PageCache.drop(path);

        try (FileChannel file = FileChannel.open(path);
                Arena arena = Arena.ofConfined()) {
            assertThat(file.map(FileChannel.MapMode.READ_ONLY, bytes.length - 1, 1, arena)
                            .isLoaded())
                    .isFalse();
        }
        assertThat(path).hasBinaryContent(bytes);
    }

    @Test
    void aFileThatIsGoneIsLeftToItsReader() {
        assertThatCode(() -> PageCache.fetch(folder.resolve("missing"), 0, 1)).doesNotThrowAnyException();
        assertThatCode(() -> PageCache.drop(folder.resolve("missing"))).doesNotThrowAnyException();
    }
}
