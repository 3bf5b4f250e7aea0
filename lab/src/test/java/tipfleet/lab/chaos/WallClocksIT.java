package tipfleet.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("tools")
class WallClocksIT {
    @Test
    void theSemaphoresOfKilledNodesKeepNoLaterRunFromStarting(@TempDir Path directory) throws Exception {
        assertThat(VolumesIT.inSandbox(Inside.class, directory.toString())).isEqualTo("started");
    }

    /** Fills a /dev/shm of its own with what killed nodes would have left under the process ids that come next. */
    static final class Inside {
        private Inside() {}

        public static void main(String[] arguments) throws Exception {
            Sandbox.enter().change("mount", "-t", "tmpfs", "tmpfs", "/dev/shm");
            long own = ProcessHandle.current().pid();
            for (long pid = own; pid < own + 10_000; pid++) {
                Files.createFile(Path.of("/dev/shm/sem.faketime_sem_" + pid));
            }
            new WallClocks(Path.of(arguments[0]));
            System.out.println("started");
        }
    }
}
