package tipfleet.lab.chaos;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.lab.record.RecordClock;

/** Samples what each node's process holds into a CSV file, to show whether it stays level over a long run. */
final class ResourceLog implements AutoCloseable {
    static final String FILE_NAME = "resources.csv";

    private final List<LocalNode> nodes;
    private final Writer out;
    private final long startMicros = RecordClock.nowMicros();

    ResourceLog(Path directory, List<LocalNode> nodes) throws IOException {
        this.nodes = nodes;
        out = Files.newBufferedWriter(directory.resolve(FILE_NAME));
        out.write("second,node,pid,anonymous_kib,threads,descriptors,mappings,disk_bytes\n");
    }

    void sample() throws IOException {
        long second = (RecordClock.nowMicros() - startMicros) / 1_000_000;
        for (LocalNode node : nodes) {
            out.write(row(second, node));
        }
        out.flush();
    }

    /** Empty if the process or one of its files went away while we looked. */
    private static String row(long second, LocalNode node) {
        Path process = Path.of("/proc", Long.toString(node.pid()));
        try (Stream<Path> descriptors = Files.list(process.resolve("fd"));
                Stream<String> mappings = Files.lines(process.resolve("maps"));
                Stream<Path> files = Files.walk(node.data())) {
            List<String> status = Files.readAllLines(process.resolve("status"));
            return "%d,%s,%d,%s,%s,%d,%d,%d\n"
                    .formatted(
                            second,
                            node.id(),
                            node.pid(),
                            number(status, "RssAnon:"),
                            number(status, "Threads:"),
                            descriptors.count(),
                            mappings.count(),
                            files.mapToLong(file -> file.toFile().length()).sum());
        } catch (IOException | UncheckedIOException e) {
            return "";
        }
    }

    private static String number(List<String> status, String field) throws IOException {
        return status.stream()
                .filter(line -> line.startsWith(field))
                .map(line -> line.replaceAll("[^0-9]", ""))
                .findFirst()
                .orElseThrow(() -> new IOException("the process has ended"));
    }

    @Override
    public void close() throws IOException {
        out.close();
    }
}
