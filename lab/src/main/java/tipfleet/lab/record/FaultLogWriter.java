package tipfleet.lab.record;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import tipfleet.protocol.ledger.Hash;

/** Writes a fault log as faults happen, by the clock of this process's own records. */
public final class FaultLogWriter implements AutoCloseable {
    private final Writer out;

    public FaultLogWriter(Path directory, int replicas, int coordinators) throws IOException {
        out = Files.newBufferedWriter(Files.createDirectories(directory).resolve(FaultLog.FILE_NAME));
        line("faults 1 replicas=%d coordinators=%d clock-error-ms=0".formatted(replicas, coordinators));
    }

    public void node(String name, String url) {
        line("node " + name + " " + url);
    }

    /** Call it once the fault has taken effect. */
    public void began(FaultKind kind, List<String> nodes) {
        timed(kind + " " + String.join(" ", nodes));
    }

    public void beganDelay(List<String> nodes, Duration length) {
        timed(FaultKind.DELAY + " " + String.join(" ", nodes) + " ms=" + length.toMillis());
    }

    /** Call it before undoing anything. */
    public void healing(List<String> nodes) {
        timed("heal " + String.join(" ", nodes));
    }

    /** Call it once the clocks that were stepped are right again. */
    public void clocksRight(List<String> nodes) {
        timed("clock-right " + String.join(" ", nodes));
    }

    public void ready(String node) {
        timed("ready " + node);
    }

    public void exported(Hash block, boolean intact) {
        timed("export " + block + (intact ? " intact" : " lost"));
    }

    private void timed(String text) {
        line(BigDecimal.valueOf(RecordClock.nowMicros(), 6).toPlainString() + " " + text);
    }

    private synchronized void line(String text) {
        try {
            out.write(text + "\n");
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException("could not append to the fault log", e);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        out.close();
    }
}
