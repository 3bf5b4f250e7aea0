package tipfleet.serving.importing;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One read at a time of something that the importer must not wait for. The importer's thread owns it. */
final class BackgroundRead<T> {
    /** A read, whose failure's message is for the operator. */
    @FunctionalInterface
    interface Call<T> {
        T read() throws IOException, InterruptedException;
    }

    private final Executor importer;
    private final Duration pauseAfterFailure;
    private final Consumer<T> onResult;
    private boolean reading;
    private @Nullable String trouble;

    /** @param importer runs a task on the owning thread, and then makes a new plan */
    BackgroundRead(Executor importer, Duration pauseAfterFailure, Consumer<T> onResult) {
        this.importer = importer;
        this.pauseAfterFailure = pauseAfterFailure;
        this.onResult = onResult;
    }

    /** Does nothing while another is under way. */
    void start(Call<T> call) {
        if (!reading) {
            reading = true;
            Thread.startVirtualThread(() -> {
                try {
                    run(call);
                } catch (InterruptedException e) {
                    throw new IllegalStateException("nothing interrupts this thread", e);
                }
            });
        }
    }

    /** Why the last read failed, until one succeeds. */
    @Nullable
    String trouble() {
        return trouble;
    }

    private void run(Call<T> call) throws InterruptedException {
        try {
            T result = call.read();
            importer.execute(() -> {
                reading = false;
                trouble = null;
                onResult.accept(result);
            });
        } catch (IOException e) {
            importer.execute(() -> trouble = String.valueOf(e.getMessage()));
            Thread.sleep(pauseAfterFailure);
            importer.execute(() -> reading = false);
        }
    }
}
