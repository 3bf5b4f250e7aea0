package tipfleet.lab.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Consumer;
import tipfleet.runtime.net.Mappers;
import tipfleet.runtime.os.SetupException;

/** {@link Line}s as JSON, one to a line of text. Each is flushed at once, so a killed run leaves all that it knew. */
public final class ResultFile implements AutoCloseable {
    public static final String SUFFIX = ".jsonl";

    private static final Line FORMAT = new Line.Format(1);

    private final Writer out;

    private ResultFile(Writer out) {
        this.out = out;
    }

    /** Never replaces a file: the run that it holds may have been costly. */
    public static ResultFile create(Path file) throws IOException {
        Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
        try {
            var results = new ResultFile(Files.newBufferedWriter(file, StandardOpenOption.CREATE_NEW));
            results.append(FORMAT);
            return results;
        } catch (FileAlreadyExistsException e) {
            throw new SetupException(file + " exists; name a new file for these results", e);
        }
    }

    public synchronized void append(Line line) {
        try {
            out.write(format(line) + "\n");
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write the results", e);
        }
    }

    /** Reads every whole line. A writer that was killed may have left the last one unfinished. */
    static void read(Path file, Consumer<Line> reader) throws IOException {
        String text = new String(Files.readAllBytes(file), UTF_8);
        List<String> lines =
                text.substring(0, text.lastIndexOf('\n') + 1).lines().toList();
        if (lines.isEmpty() || !lines.getFirst().equals(format(FORMAT))) {
            throw new SetupException(file + " is not a result file of this version, which begins " + format(FORMAT));
        }
        for (int i = 1; i < lines.size(); i++) {
            try {
                reader.accept(Mappers.JSON.readValue(lines.get(i), Line.class));
            } catch (RuntimeException e) {
                throw new SetupException("line " + (i + 1) + " of " + file + " is damaged", e);
            }
        }
    }

    private static String format(Line line) {
        return Mappers.JSON.writerFor(Line.class).writeValueAsString(line);
    }

    @Override
    public synchronized void close() throws IOException {
        out.close();
    }
}
