package tipfleet.bulk;

import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;

/** What an import is doing, in words. Any thread may use it. */
final class ImportProgress {
    private record Stage(String name, long startNanos, LongAdder blocks, DoubleSupplier shareDone) {}

    private volatile Stage stage = new Stage("Starting", System.nanoTime(), new LongAdder(), () -> 0);
    private final AtomicReference<String> detail = new AtomicReference<>("");

    String describe() {
        Stage now = stage;
        double seconds = (System.nanoTime() - now.startNanos()) / 1e9;
        double done = now.shareDone().getAsDouble();
        long blocks = now.blocks().sum();
        long left = Math.round(seconds * (1 - done) / done);
        String estimate = done > 0 && done < 1
                ? ", %.0f%%, about %d:%02d:%02d left".formatted(100 * done, left / 3600, left / 60 % 60, left % 60)
                : "";
        return "%s: %d blocks, %.1f a second%s%s"
                .formatted(now.name(), blocks, blocks / seconds, estimate, detail.getAndSet(""));
    }

    void begin(String name, LongAdder blocks, DoubleSupplier shareDone) {
        detail.set("");
        stage = new Stage(name, System.nanoTime(), blocks, shareDone);
    }

    /** For the next description only. */
    void doing(String what) {
        detail.set("; " + what);
    }
}
