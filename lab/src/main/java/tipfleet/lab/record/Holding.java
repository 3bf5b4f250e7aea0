package tipfleet.lab.record;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A replica's own word that it has come to hold a block with its ancestors, as a line of its log:
 *
 * <pre>
 * replica-7: holds 812:0x5f.. since 2027-01-15T08:00:12.250113Z
 * </pre>
 *
 * The wording is the format, so another form must have other words. Like a {@link RecordClock}, the replica reads the
 * wall clock once, when it starts.
 */
public record Holding(String replica, ReportedBlock block, long sinceMicros) {
    public static final String LOG_SUFFIX = ".log";

    private static final Pattern LINE =
            Pattern.compile("(?:^| )(\\S+): holds ([0-9]{1,18}:0x[0-9a-f]{64}) since ([-0-9]{10}T[:.0-9]{8,18}Z)$");

    /** Those in the log of any number of replicas. Other lines, and one that a crash cut short, are passed over. */
    public static List<Holding> readLog(Path log) throws IOException {
        try (Stream<String> lines = Files.lines(log, StandardCharsets.ISO_8859_1)) {
            return lines.map(LINE::matcher)
                    .filter(Matcher::find)
                    .map(line -> new Holding(
                            line.group(1),
                            ReportedBlock.parse(line.group(2)),
                            ChronoUnit.MICROS.between(Instant.EPOCH, Instant.parse(line.group(3)))))
                    .toList();
        } catch (DateTimeException e) {
            throw new IOException(log + " is damaged: " + e.getMessage(), e);
        }
    }
}
