package tipfleet.lab.cli;

import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tipfleet.lab.bench.CostBench;
import tipfleet.lab.load.LedgerChoices;
import tipfleet.runtime.os.SetupException;

@Command(
        name = "cost",
        description = {
            "Compare a request's cost and wait with nginx's, in under three minutes.",
            "A gateway and a replica get one core each, under mutual TLS, while 25MB blocks arrive. It needs four cores"
                    + " and /usr/sbin/nginx, and eight idle cores for true waits. It stops at the first wrong answer."
        })
final class BenchCostCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(
            names = "--installation",
            paramLabel = "DIR",
            defaultValue = "${sys:tipfleet.home}",
            description = "The release or built checkout to measure.")
    private Path installation;

    @Mixin
    private ScratchFolder scratch;

    @Option(names = "--only", paramLabel = "PART", split = ",", description = "What to measure. There is also COLD.")
    private Set<CostBench.Part> parts = EnumSet.complementOf(EnumSet.of(CostBench.Part.COLD));

    @Option(
            names = "--step",
            paramLabel = "TIME",
            defaultValue = "10s",
            description = "The time of one measurement. A whole run takes about 17 of them.")
    private Duration step;

    @Mixin
    private LedgerOptions ledgerOptions;

    @Override
    public Integer call() throws Exception {
        if (step.toSeconds() < 1) {
            throw new SetupException("--step must be at least 1s");
        }
        var ledger = ledgerOptions.resolve(
                new LedgerChoices(null, null, null, null, null, false), BenchCommand.DEFAULT_BLOCK_BYTES);
        return Interruption.allow(() -> {
            CostBench.run(
                    new CostBench.Settings(installation, scratch.path, ledger, parts, step),
                    spec.commandLine().getOut());
            return 0;
        });
    }
}
