package tipfleet.lab.check;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import tipfleet.lab.record.Attempt;
import tipfleet.lab.record.Entry;
import tipfleet.lab.record.FaultLog;
import tipfleet.lab.record.Holding;
import tipfleet.lab.record.Publication;
import tipfleet.lab.record.RecordReader;
import tipfleet.lab.record.ReportedBlock;
import tipfleet.lab.record.Source;
import tipfleet.protocol.ledger.Hash;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The summaries of a run's processes and what its replicas held, made from records and logs or read from summary files
 * (gzipped JSON).
 */
public final class Summaries {
    public static final String SUFFIX = ".summary";
    private static final int VERSION = 2;

    private record Stored(int version, List<Summary> summaries, List<Holding> holdings) {}

    /** A record file's next entry. */
    private record Head(int file, Entry entry) {
        long time() {
            return switch (entry) {
                case Attempt attempt -> attempt.receivedMicros();
                case Publication publication -> publication.atMicros();
            };
        }
    }

    private final List<Summary> summaries;
    private final List<Holding> holdings;

    private Summaries(List<Summary> summaries, List<Holding> holdings) {
        this.summaries = summaries;
        this.holdings = holdings;
    }

    /** Reads every record, summary and log in these files and folders. Where a process has both, its records count. */
    public static Summaries read(List<Path> paths) throws IOException {
        Map<Source, List<Path>> records = new LinkedHashMap<>();
        Map<Source, Summary> found = new LinkedHashMap<>();
        Set<Holding> holdings = new LinkedHashSet<>();
        for (Path file : filesUnder(paths)) {
            if (RecordReader.isRecord(file)) {
                try (var reader = new RecordReader(file)) {
                    records.computeIfAbsent(reader.source(), _ -> new ArrayList<>())
                            .add(file);
                }
            } else if (file.toString().endsWith(SUFFIX)) {
                Stored stored = readStored(file);
                stored.summaries().forEach(summary -> found.put(summary.source(), summary));
                holdings.addAll(stored.holdings());
            } else if (file.toString().endsWith(Holding.LOG_SUFFIX)) {
                holdings.addAll(Holding.readLog(file));
            }
        }
        for (var process : records.entrySet()) {
            found.put(process.getKey(), summarize(process.getKey(), process.getValue()));
        }
        if (found.isEmpty() && holdings.isEmpty()) {
            throw new IOException("found no .record or .summary file in " + paths);
        }
        return new Summaries(List.copyOf(found.values()), List.copyOf(holdings));
    }

    public void write(Path file) throws IOException {
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
            JsonMapper.shared().writeValue(out, new Stored(VERSION, summaries, holdings));
        }
    }

    /**
     * The tips that clients saw, in order.
     *
     * @param abandoned those that the last one does not descend from
     */
    public record Tips(List<Hash> all, List<Hash> abandoned) {}

    public Tips tips() {
        Run run = new Run(this, FaultLog.NONE);
        List<ReportedBlock> tips = run.tipChanges().stream()
                .map(change -> change.tip().block())
                .filter(block -> run.ledger().find(block) != null)
                .toList();
        return new Tips(
                tips.stream().map(ReportedBlock::hash).toList(),
                tips.stream()
                        .filter(block -> !run.ledger().isOnChainOf(block, tips.getLast()))
                        .map(ReportedBlock::hash)
                        .toList());
    }

    List<Summary> list() {
        return summaries;
    }

    List<Holding> holdings() {
        return holdings;
    }

    private static List<Path> filesUnder(List<Path> paths) throws IOException {
        List<Path> files = new ArrayList<>();
        for (Path path : paths) {
            if (!Files.exists(path)) {
                throw new NoSuchFileException(path + " does not exist");
            }
            try (Stream<Path> walk = Files.walk(path.toRealPath())) {
                walk.filter(Files::isRegularFile).sorted().forEach(files::add);
            }
        }
        return files.stream().distinct().toList();
    }

    private static Stored readStored(Path file) throws IOException {
        try (InputStream raw = Files.newInputStream(file);
                InputStream in = new GZIPInputStream(raw)) {
            JsonNode tree = JsonMapper.shared().readTree(in);
            if (tree.path("version").asInt(0) == 1) {
                tree.findParents("lastFailedDue").forEach(Summaries::upgradeSlice);
            } else if (tree.path("version").asInt(0) != VERSION) {
                throw new IOException(file + " is not a summary of format version " + VERSION);
            }
            return JsonMapper.shared().treeToValue(tree, Stored.class);
        } catch (JacksonException | ZipException e) {
            throw new IOException(file + " is damaged", e);
        }
    }

    /** Version 1 did not say which requests failed for want of old history, so none of its failures has that excuse. */
    private static void upgradeSlice(JsonNode stored) {
        ObjectNode slice = (ObjectNode) stored;
        slice.putPOJO(
                "otherFailures",
                new Slice.Failures(
                        slice.remove("failed").asLong(),
                        slice.remove("lastFailedDue").asLong()));
        slice.putPOJO("historyFailures", Slice.Failures.NONE);
    }

    /** Reads the files side by side in time order, so that only a few blocks' bodies are needed at once. */
    private static Summary summarize(Source source, List<Path> files) throws IOException {
        List<RecordReader> readers = new ArrayList<>();
        try {
            PriorityQueue<Head> heads = new PriorityQueue<>(Comparator.comparingLong(Head::time));
            for (Path file : files) {
                readers.add(new RecordReader(file));
                advance(readers, readers.size() - 1, heads);
            }
            Summarizer summarizer = new Summarizer();
            for (Head head = heads.poll(); head != null; head = heads.poll()) {
                summarizer.add(head.file(), head.entry());
                advance(readers, head.file(), heads);
            }
            return summarizer.finish(source, (int)
                    readers.stream().filter(RecordReader::cutShort).count());
        } finally {
            for (RecordReader reader : readers) {
                reader.close();
            }
        }
    }

    private static void advance(List<RecordReader> readers, int file, PriorityQueue<Head> heads) throws IOException {
        Entry entry = readers.get(file).next();
        if (entry != null) {
            heads.add(new Head(file, entry));
        }
    }
}
