package tipfleet.serving.importing;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Where the work of importing runs.
 *
 * @param importer runs a task on the importer's one thread, and then makes a new plan
 * @param adders for storing a downloaded file
 * @param archiveCalls for whatever may wait for the archive
 */
record ImportThreads(Executor importer, Executor adders, Executor archiveCalls) {
    /** Work that may wait for the archive. */
    @FunctionalInterface
    interface Work {
        void run() throws IOException, InterruptedException;
    }

    /** The result is completed on the importer's thread, with the work's own exception if it fails. */
    CompletableFuture<Void> withArchive(Work work) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        archiveCalls.execute(() -> {
            try {
                work.run();
                importer.execute(() -> result.complete(null));
            } catch (IOException | InterruptedException e) {
                importer.execute(() -> result.completeExceptionally(e));
            }
        });
        return result;
    }
}
