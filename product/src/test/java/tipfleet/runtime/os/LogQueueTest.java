package tipfleet.runtime.os;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LogQueueTest {
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void fullPipeStopsNobodyAndTheLossIsReported() throws IOException {
        Pipe pipe = Pipe.open();
        PrintStream log = new PrintStream(
                new LogQueue(new PrintStream(Channels.newOutputStream(pipe.sink()), false, UTF_8)), false, UTF_8);

        for (int line = 0; line < LogQueue.MAX_BYTES / 20; line++) {
            log.println("%099d".formatted(line));
        }

        try (BufferedReader reader = new BufferedReader(Channels.newReader(pipe.source(), UTF_8))) {
            List<String> kept = reader.lines()
                    .takeWhile(line -> !line.contains("were dropped"))
                    .toList();
            assertThat(kept)
                    .hasSizeGreaterThanOrEqualTo(LogQueue.MAX_BYTES / 100)
                    .isSorted();
        }
    }
}
