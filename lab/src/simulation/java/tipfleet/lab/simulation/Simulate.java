package tipfleet.lab.simulation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;
import tipfleet.protocol.Timing;

/** The command behind {@code scripts/simulate}. */
@Command(
        name = "scripts/simulate",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        showDefaultValues = true,
        description = "Runs the production protocol in a simulated fleet.")
public final class Simulate {
    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Simulate()).execute(arguments));
    }

    /** What broke in these seeds, each with the command that replays it. */
    static List<String> failures(long from, long count, LongAccumulator holds) {
        return LongStream.range(from, from + count)
                .parallel()
                .mapToObj(seed -> Violation.of(() -> holds.accumulate(Scenario.run(seed, false)))
                        .map(what -> what + "; see scripts/simulate replay " + seed))
                .flatMap(Optional::stream)
                .toList();
    }

    @Command(description = "Checks the promises under random faults, in many small fleets.")
    int seeds(
            @Parameters(paramLabel = "COUNT", defaultValue = "2000") long count,
            @Option(names = "--from", paramLabel = "SEED", defaultValue = "0") long from) {
        LongAccumulator longestHold = new LongAccumulator(Math::max, 0);
        List<String> failures = failures(from, count, longestHold);
        failures.stream().limit(20).forEach(System.out::println);
        System.out.printf(
                "%d of %d seeds broke a promise. In the others, failed replicas held the tip for at most %d ms.%n",
                failures.size(), count, longestHold.get() / Timing.MILLISECOND);
        return failures.isEmpty() ? 0 : 1;
    }

    @Command(description = "Times the tip's standstills when faults, slow imports and bursts of forks coincide.")
    void forks(@Parameters(paramLabel = "COUNT", defaultValue = "2000") long count) {
        ForkTrial trial = new ForkTrial();
        LongAccumulator longest = new LongAccumulator(Math::max, 0);
        List<String> failures = LongStream.range(0, count)
                .parallel()
                .mapToObj(seed ->
                        Violation.of(() -> longest.accumulate(trial.run(seed))).map(what -> what + " in seed " + seed))
                .flatMap(Optional::stream)
                .toList();
        failures.stream().sorted(Comparator.reverseOrder()).limit(10).forEach(System.out::println);
        System.out.printf(
                "%d of %d seeds broke a promise. In the others, the tip stood still for at most %d ms.%n",
                failures.size(), count, longest.get() / Timing.MILLISECOND);
    }

    @Command(description = "Restores the coordinator from a backup, and starts the replicas in any order.")
    int restores(@Parameters(paramLabel = "COUNT", defaultValue = "2000") long count) {
        return report(new RestoreTrial(), count);
    }

    @Command(description = "Rolls the coordinator's and the feed's volumes back to one moment.")
    int quorums(@Parameters(paramLabel = "COUNT", defaultValue = "2000") long count) {
        return report(new QuorumTrial(), count);
    }

    @Command(description = "Runs the real log and its recovery under the fleet, with old disks or a failing archive.")
    int recoveries(
            @Parameters(paramLabel = "COUNT", defaultValue = "200") long count,
            @Option(names = "--replay", paramLabel = "SEED", description = "Print every event of this seed.")
                    Long seed) {
        if (seed != null) {
            RecoveryScenario.run(seed, true);
            return 0;
        }
        return RecoveryScenario.TRIALS.stream()
                .mapToInt(trial -> report(trial, count))
                .reduce(0, Math::max);
    }

    @Command(description = "Follows deep forks on the real log, through faults, old disks and late requests.")
    int rewinds(@Parameters(paramLabel = "COUNT", defaultValue = "200") long count) {
        return report(new RewindTrial(), count);
    }

    private static int report(Trial trial, long count) {
        List<String> failures = trial.failures(count);
        failures.stream().limit(20).forEach(System.out::println);
        System.out.printf("%d of %d seeds broke a promise.%n", failures.size(), count);
        return failures.isEmpty() ? 0 : 1;
    }

    @Command(description = "Prints every message, fault and commit of one seed.")
    void replay(@Parameters(paramLabel = "SEED") long seed) {
        Scenario.run(seed, true);
    }

    @Command(description = "Plants each known mistake in turn, and counts the seeds that catch it, by checker.")
    void bugs(
            @Option(names = "--seeds", paramLabel = "COUNT", defaultValue = "1000") long count,
            @Parameters(paramLabel = "BUG", arity = "0..*") List<PlantedBug> chosen) {
        for (PlantedBug bug : chosen == null ? List.of(PlantedBug.values()) : chosen) {
            Map<String, Long> byChecker = bug.failures(count)
                    .parallel()
                    .collect(Collectors.groupingBy(
                            failure -> failure.substring(0, failure.indexOf(':')),
                            TreeMap::new,
                            Collectors.counting()));
            System.out.printf("%-44s %s%n", bug, byChecker);
        }
    }

    @Command(description = "Measures tip lag against the share serving, for several graces and shares.")
    void stragglers(@Option(names = "--plot", paramLabel = "FILE.svg") Path plot) throws IOException {
        List<StragglerStudy.Result> results = StragglerStudy.run();
        System.out.print(StragglerStudy.table(results));
        if (plot != null) {
            Files.writeString(plot, StragglerPlot.svg(results));
        }
    }

    @Command(description = "Times the leader's own code, and counts its log entries, at several sizes of fleet.")
    void leader() {
        LeaderCostStudy.run(System.out);
    }
}
