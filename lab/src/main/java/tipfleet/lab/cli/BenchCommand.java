package tipfleet.lab.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tipfleet.lab.bench.Bench;
import tipfleet.lab.bench.BenchSettings;
import tipfleet.lab.fleet.Cores;
import tipfleet.lab.load.Workload;
import tipfleet.lab.load.WorkloadFile;
import tipfleet.lab.report.ResultFile;
import tipfleet.runtime.os.SetupException;

@Command(
        name = "bench",
        subcommands = {BenchCostCommand.class, BenchMachineCommand.class},
        description = {
            "Measure the wait, the tip lag and one core's rate on a throw-away fleet.",
            "By default, 25MB blocks with forks and the standard mix at 20,000 requests/s for 3m after a warm-up of"
                    + " 20s. Every answer is checked; exits with 1 if one was wrong or a node died."
        })
final class BenchCommand implements Callable<Integer> {
    private static final Workload DEFAULTS = Workload.standard(20_000, Duration.ofMinutes(3), Duration.ofSeconds(20));
    static final long DEFAULT_BLOCK_BYTES = 25_000_000;

    @Spec
    private CommandSpec spec;

    @Mixin
    private ScratchFolder scratch;

    @Option(names = "--replicas", paramLabel = "N", defaultValue = "5", description = "The fleet's size.")
    private int replicas;

    @Mixin
    private WorkloadOptions workloadOptions;

    @Mixin
    private LedgerOptions ledgerOptions;

    @Option(
            names = "--search-steps",
            paramLabel = "N",
            defaultValue = "12",
            description = "How many rates to try on one core; 0 leaves that part out.")
    private int searchSteps;

    @Option(
            names = "--search-step-time",
            paramLabel = "TIME",
            defaultValue = "5s",
            description = "The time at each rate.")
    private Duration stepTime;

    @Option(
            names = "--wait-goal",
            paramLabel = "TIME",
            defaultValue = "10ms",
            description = "The p99 that a rate must keep.")
    private Duration waitGoal;

    @Option(names = "--core", paramLabel = "N", description = "The processor for that replica; the last by default.")
    private @Nullable Integer core;

    @Option(
            names = "--results",
            paramLabel = "FILE.jsonl",
            description = "A new file for the figures that `tipfleet load merge` reads and plots.")
    private @Nullable Path results;

    @Override
    public Integer call() throws Exception {
        BenchSettings settings = settings();
        return Interruption.allow(() -> {
            try (ResultFile file = results == null ? null : ResultFile.create(results)) {
                var bench = new Bench(settings, spec.commandLine().getOut(), file == null ? line -> {} : file::append);
                return bench.run() ? 0 : 1;
            }
        });
    }

    private BenchSettings settings() throws IOException {
        WorkloadFile chosen = workloadOptions.resolve(DEFAULTS);
        int pinnedCore = core == null ? Cores.last() : core;
        return new BenchSettings(
                scratch.path,
                replicas,
                List.of(),
                ledgerOptions.resolve(chosen.ledger(), DEFAULT_BLOCK_BYTES),
                chosen.workload(),
                SetupException.validated(() -> new BenchSettings.Search(searchSteps, stepTime, pinnedCore, waitGoal)));
    }
}
