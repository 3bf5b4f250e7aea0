package tipfleet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.RepeatedTest;

class ToolScratchTest {
    /** After a signal, the command's threads run on beside the shutdown hook. */
    @RepeatedTest(50)
    void theFolderIsDeletedWhileAnotherThreadMakesAndDeletesFilesInIt() throws Exception {
        ToolScratch scratch = ToolScratch.create("scratch-test");
        CountDownLatch busy = new CountDownLatch(10);
        try (ExecutorService command = Executors.newSingleThreadExecutor()) {
            var _ = command.submit(() -> {
                while (!Thread.interrupted()) {
                    Files.delete(Files.createTempFile(scratch.folder(), null, null));
                    busy.countDown();
                }
                return null;
            });
            try (scratch) {
                busy.await();
            } finally {
                command.shutdownNow();
            }
        }

        assertThat(scratch.folder()).doesNotExist();
    }
}
