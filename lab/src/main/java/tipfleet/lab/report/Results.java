package tipfleet.lab.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import tipfleet.runtime.os.SetupException;

/** The lines of any number of load clients and publishers, merged by the second. Any thread may add to it. */
public final class Results {
    private final NavigableMap<Long, IntervalStats> seconds = new TreeMap<>();
    private final NavigableMap<Integer, Line.Accepted> blocks = new TreeMap<>();
    private final IntervalStats warmUps = new IntervalStats(0);
    private int clients;

    /** Ranges count from the first planned start, even if every client was late for it. */
    private long firstStart = Long.MAX_VALUE;

    /** Reads files, and the result files anywhere under folders. One that is named twice counts once. */
    public static Results read(List<Path> places) throws IOException {
        var files = new ArrayList<Path>();
        for (Path place : places) {
            try (Stream<Path> found = Files.walk(place.toRealPath())) {
                found.filter(Files::isRegularFile)
                        .filter(file ->
                                !Files.isDirectory(place) || file.toString().endsWith(ResultFile.SUFFIX))
                        .forEach(files::add);
            }
        }
        var results = new Results();
        for (Path file : files.stream().distinct().sorted().toList()) {
            ResultFile.read(file, results.newSource()::add);
        }
        return results;
    }

    /** Takes the lines of one client or publisher, in order. */
    public final class Source {
        private long startSecond;

        private Source() {}

        public void add(Line line) {
            synchronized (Results.this) {
                switch (line) {
                    case Line.Format _ -> throw new IllegalArgumentException("a file has one format line");
                    case Line.Start(var second) -> {
                        startSecond = second;
                        firstStart = Math.min(firstStart, second);
                        clients++;
                    }
                    case Line.Second second when second.second() < startSecond -> warmUps.add(IntervalStats.of(second));
                    case Line.Second second ->
                        seconds.computeIfAbsent(second.second(), IntervalStats::new)
                                .add(IntervalStats.of(second));
                    case Line.Accepted block -> blocks.putIfAbsent(block.sequence(), block);
                }
            }
        }
    }

    public Source newSource() {
        return new Source();
    }

    /** The blocks that a feed accepted, in that order. */
    public synchronized List<Line.Accepted> blocks() {
        return List.copyOf(blocks.values());
    }

    /** Reports on the whole run, and on each of the named parts of it. */
    public synchronized LoadReport report(List<TimeRange> parts) {
        if (seconds.isEmpty()) {
            throw new SetupException("the results hold no second of load after a warm-up");
        }
        long origin = Math.min(firstStart, seconds.firstKey());
        var everything = new IntervalStats(origin);
        everything.add(warmUps);
        seconds.values().forEach(everything::add);
        List<TipLag> lags =
                TipLag.of(blocks, everything.tips(), (seconds.lastKey() + 1) * IntervalStats.MICROS_PER_SECOND);
        var run = new Timeline(origin, seconds, lags);
        var whole = new TimeRange("whole run", 0, run.length());
        return new LoadReport(
                origin,
                clients,
                everything.get(Count.WRONG),
                everything.get(Count.STALE),
                everything.problems(),
                run.summarize(whole),
                parts.stream().map(run::summarize).toList(),
                run.points(),
                run.lagsIn(whole));
    }
}
