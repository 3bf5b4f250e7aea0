package tipfleet.lab.hosts;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import tipfleet.lab.record.Fault;
import tipfleet.lab.record.FaultLog;
import tipfleet.lab.record.FaultLogParser;
import tipfleet.lab.record.Holding;
import tipfleet.lab.report.Line;
import tipfleet.lab.report.Percentiles;
import tipfleet.lab.report.Results;
import tipfleet.lab.report.TimeRange;

/** Says where the time of a benchmark on many hosts went, and ends with 1 if the rig may have limited it. {@code bench/hosts/report} runs it. */
public final class WhereTimeGoes {
    private static final int LAST_SHOWN = 3;

    private final Path folder;
    private final List<TimeRange> periods;
    private final List<Fault> faults;
    private final List<HostPeriod> usage = new ArrayList<>();
    private final List<Line.Accepted> blocks;
    private final long startSecond;
    private final BlockSpread spread;

    private WhereTimeGoes(Path folder) throws IOException {
        this.folder = folder;
        periods = Files.readAllLines(find("periods").getFirst()).stream()
                .map(TimeRange::parse)
                .toList();
        faults = FaultLogParser.read(folder.resolve(FaultLog.FILE_NAME)).faults();
        for (Path file : find(HostPeriod.SUFFIX)) {
            usage.addAll(HostPeriod.read(file));
        }
        Results results = Results.read(List.of(folder));
        blocks = results.blocks();
        startSecond = results.report(List.of()).startSecond();
        List<Holding> holdings = new ArrayList<>();
        for (Path file : find(".holds")) {
            holdings.addAll(Holding.readLog(file));
        }
        spread = new BlockSpread(blocks, holdings, faults);
    }

    public static void main(String[] arguments) throws IOException {
        var run = new WhereTimeGoes(Path.of(arguments[0]));
        run.printUsage();
        run.printBlocks();
        run.printReturns();
        System.exit(run.printVoiding() ? 1 : 0);
    }

    private List<Path> find(String suffix) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(file -> file.toString().endsWith(suffix)).toList();
        }
    }

    private void printUsage() {
        usage.stream()
                .collect(groupingBy(this::group, TreeMap::new, groupingBy(HostPeriod::period)))
                .forEach((group, hosts) -> {
                    Map<String, List<HostPeriod>> inOrder = new LinkedHashMap<>();
                    periods.forEach(period -> inOrder.put(period.name(), hosts.getOrDefault(period.name(), List.of())));
                    System.out.printf("%n%s", UsageTable.of(group, inOrder));
                });
    }

    private String group(HostPeriod host) {
        boolean hadFault = faults.stream().anyMatch(fault -> fault.nodes().contains(host.host()));
        return "Each " + host.role() + (hadFault ? " that had a fault" : "");
    }

    private void printBlocks() {
        System.out.printf(
                "%nFrom a post's first byte until replicas hold its block, in ms, for the median block (and the worst):%n");
        for (TimeRange period : periods) {
            List<Map<String, Double>> each = blocks.stream()
                    .filter(block -> {
                        long second = TimeUnit.MICROSECONDS.toSeconds(block.atMicros()) - startSecond;
                        return period.from() <= second && second < period.to();
                    })
                    .map(spread::millis)
                    .filter(millis -> !millis.isEmpty())
                    .toList();
            System.out.printf(
                    "  %-10s %3d blocks: half %s, 90%% %s, all %s. Most often last: %s%n",
                    period.name(),
                    each.size(),
                    reached(each, 50),
                    reached(each, 90),
                    reached(each, 100),
                    mostOftenLast(each));
        }
    }

    private static String reached(List<Map<String, Double>> blocks, int percent) {
        var millis = new Percentiles(
                blocks.stream().mapToDouble(block -> percentiles(block.values()).at(percent)));
        return "%.0f (%.0f)".formatted(millis.at(50), millis.at(100));
    }

    private static String mostOftenLast(List<Map<String, Double>> blocks) {
        return blocks.stream()
                .map(block -> Collections.max(block.entrySet(), Map.Entry.comparingByValue())
                        .getKey())
                .collect(groupingBy(replica -> replica, TreeMap::new, counting()))
                .entrySet()
                .stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(LAST_SHOWN)
                .map(each -> "%s (%d)".formatted(each.getKey(), each.getValue()))
                .collect(joining(", "));
    }

    /** Each host logs its own part of a fault, so the returns of one period count together. */
    private void printReturns() {
        for (TimeRange period : periods) {
            List<Double> millis = new ArrayList<>();
            for (Fault fault : faults) {
                fault.healedMicros().forEach((node, healedMicros) -> {
                    // A return is logged just before it is made.
                    long second = Math.round(healedMicros / 1e6) - startSecond;
                    if (spread.knows(node) && period.from() <= second && second < period.to()) {
                        millis.add(spread.millisToCatchUp(node, healedMicros, blocks));
                    }
                });
            }
            Percentiles all = percentiles(millis);
            if (all.count() > 0) {
                System.out.printf(
                        "%nThe %d replicas that returned in %s held the newest block after, in ms: half %.0f, 90%% %.0f, all %.0f%n",
                        all.count(), period.name(), all.at(50), all.at(90), all.at(100));
            }
        }
    }

    private static Percentiles percentiles(Collection<Double> values) {
        return new Percentiles(values.stream().mapToDouble(Double::doubleValue));
    }

    private boolean printVoiding() {
        List<HostPeriod> voiding =
                usage.stream().filter(HostPeriod::voidsTheRun).toList();
        System.out.printf("%nThe run is %s.%n", voiding.isEmpty() ? "not void" : "void");
        voiding.forEach(host -> System.out.printf(
                "  %s in %s: %.0f%% busy, %.0f%% stolen, %.0f%% of a core for one thread%n",
                host.host(),
                host.period(),
                host.busyPercent(),
                host.percent("cpu stolen"),
                host.busiestThreadPercent()));
        return !voiding.isEmpty();
    }
}
