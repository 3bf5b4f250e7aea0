package tipfleet.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import tipfleet.runtime.os.LowPriority;

class TimedCallsTest {
    /** More than a pool has threads. */
    private static final int CALLS = 200;

    private static final int NICE_FIELD_AFTER_NAME = 16;

    @Test
    void aQuerysReadNeverRunsOnAThreadThatBackgroundWorkHasLowered() throws Exception {
        try (TimedCalls calls = new TimedCalls("folder");
                ExecutorService merge = Executors.newSingleThreadExecutor(LowPriority.threads("merge", 9))) {
            assertThat(merge.submit(() -> levelsOfCalls(calls)).get()).containsExactly(Math.max(9, nice()));

            assertThat(levelsOfCalls(calls)).containsExactly(nice());
        }
    }

    private static Set<Integer> levelsOfCalls(TimedCalls calls) throws IOException {
        Set<Integer> levels = new HashSet<>();
        for (int i = 0; i < CALLS; i++) {
            levels.add(calls.call("read", Duration.ofMinutes(5), TimedCallsTest::nice));
        }
        return levels;
    }

    private static int nice() throws IOException {
        String stat = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD_AFTER_NAME]);
    }
}
