package tipfleet.lab.cli;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tipfleet.lab.bench.MachineBench;
import tipfleet.lab.fleet.MachineSize;
import tipfleet.lab.load.Workload;
import tipfleet.lab.load.WorkloadFile;

@Command(
        name = "machine",
        description = {
            "Find out whether this machine carries a rate, with a fleet and its clients on it.",
            "By default, 25MB blocks with forks and the standard mix at 15,625 requests/s for each core, for 1m after a"
                    + " warm-up of 40s. Every answer is checked. On a miss it says what was full, and exits with 1."
        })
final class BenchMachineCommand implements Callable<Integer> {
    /** Half a million on 32 cores. */
    private static final double RATE_PER_CORE = 15_625;

    @Spec
    private CommandSpec spec;

    @Mixin
    private ScratchFolder scratch;

    @Option(
            names = "--replicas",
            paramLabel = "N",
            defaultValue = "3",
            description = "Each uses as many cores as it needs.")
    private int replicas;

    @Option(
            names = "--gateways",
            paramLabel = "N",
            defaultValue = "1",
            description = "With 0, clients ask the replicas.")
    private int gateways;

    @Option(
            names = "--gateway-threads",
            paramLabel = "N",
            description = "For each gateway. By default they share nearly half of the cores.")
    private @Nullable Integer gatewayThreads;

    @Option(names = "--client-threads", paramLabel = "N", description = "By default, nearly half as many as the cores.")
    private @Nullable Integer clientThreads;

    @Option(
            names = "--wait-goal",
            paramLabel = "TIME",
            defaultValue = "10ms",
            description = "The p99 that the worst 10 s must keep.")
    private Duration waitGoal;

    @Mixin
    private WorkloadOptions workloadOptions;

    @Mixin
    private LedgerOptions ledgerOptions;

    @Override
    public Integer call() throws Exception {
        var machine = MachineSize.ofThisMachine();
        WorkloadFile chosen = workloadOptions.resolve(
                Workload.standard(machine.cores() * RATE_PER_CORE, Duration.ofMinutes(1), Duration.ofSeconds(40)));
        var settings = new MachineBench.Settings(
                scratch.path,
                replicas,
                gateways,
                requireNonNullElse(gatewayThreads, machine.gatewayThreads(gateways)),
                requireNonNullElse(clientThreads, machine.clientThreads()),
                ledgerOptions.resolve(chosen.ledger(), BenchCommand.DEFAULT_BLOCK_BYTES),
                chosen.workload(),
                waitGoal);
        return Interruption.allow(
                () -> new MachineBench(settings, spec.commandLine().getOut()).run() ? 0 : 1);
    }
}
