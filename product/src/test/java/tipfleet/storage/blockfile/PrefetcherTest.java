package tipfleet.storage.blockfile;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrefetcherTest {
    private static final int FILE_BYTES = 1 << 16;

    private final Prefetcher ahead = new Prefetcher();
    private final List<String> taken = new ArrayList<>();

    @TempDir
    Path folder;

    @Test
    void lookUpsAdvanceTogether() {
        ahead.run(() -> {
            steps("a", 3);
            steps("b", 2);
        });

        assertThat(taken).containsExactly("a3", "b2", "a2", "b1", "a1");
    }

    /** Its loads are unchecked, so each of these would end the process. */
    @Test
    void itLoadsNothingFromTheHeapFromFreedMemoryOrOutsideASegment() throws IOException {
        MemorySegment unmapped;
        try (Arena arena = Arena.ofConfined();
                FileChannel file = FileChannel.open(newFile())) {
            unmapped = file.map(FileChannel.MapMode.READ_ONLY, 0, FILE_BYTES, arena);
        }
        MemorySegment small = Arena.ofAuto().allocate(100);

        ahead.run(() -> {
            ahead.touch(unmapped, 0, FILE_BYTES);
            ahead.touch(MemorySegment.ofArray(new byte[100]), 0, 100);
            ahead.touch(small, -small.address(), 1);
            ahead.touch(small, 1L << 50, 1);
            ahead.touch(small, 99, Integer.MAX_VALUE);
            steps("a", 2);
        });

        assertThat(taken).containsExactly("a2", "a1");
    }

    private Path newFile() throws IOException {
        return Files.write(folder.resolve("file"), new byte[FILE_BYTES]);
    }

    private void steps(String name, int left) {
        taken.add(name + left);
        if (left > 1) {
            ahead.then(() -> steps(name, left - 1));
        }
    }
}
