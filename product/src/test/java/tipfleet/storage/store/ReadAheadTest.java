package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadAheadTest {
    @TempDir
    Path folder;

    /** The file is one hole, so none of it is cached at first. */
    @Test
    void aLoadedFileIsInThePageCacheToItsLastByte() throws IOException {
        assumeThat(Files.getFileStore(folder).type()).isIn("ext4", "xfs");
        Path path = folder.resolve("table");
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw");
                Arena arena = Arena.ofConfined()) {
            file.setLength((20 << 20) + 1);
            MemorySegment pages = file.getChannel().map(FileChannel.MapMode.READ_ONLY, 0, file.length(), arena);
            assertThat(pages.isLoaded()).isFalse();

            ReadAhead.load(path);

            assertThat(pages.isLoaded()).isTrue();
        }
    }

    @Test
    void aFileThatCannotBeReadIsLeftToItsReader() {
        assertThatCode(() -> ReadAhead.load(folder.resolve("missing"))).doesNotThrowAnyException();
    }
}
