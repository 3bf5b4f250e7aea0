package tipfleet.coordinator.raft;

import java.io.IOException;
import tipfleet.protocol.ledger.Bytes;

/** Logs for tests outside this package. */
public final class SeededLog {
    private SeededLog() {}

    public static LogFile empty() {
        return new MemoryLogFile();
    }

    public static LogFile of(Bytes state) throws IOException {
        LogFile file = empty();
        DurableLog.open(file, () -> 0).seed(2, new Checkpoint(LogPosition.seedOf(1), state));
        return file;
    }
}
