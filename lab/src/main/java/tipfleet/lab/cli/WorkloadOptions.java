package tipfleet.lab.cli;

import static java.util.Objects.requireNonNullElse;

import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tipfleet.lab.load.Workload;
import tipfleet.lab.load.WorkloadFile;
import tipfleet.runtime.os.SetupException;

/** The traffic of {@code load} and {@code bench}. A flag wins over the workload file, and that over the defaults. */
final class WorkloadOptions {
    @Option(
            names = "--workload",
            paramLabel = "FILE",
            description = "A YAML file with another mix, keys, bursts or ledger; see etc/workloads/.")
    private @Nullable Path file;

    @Option(names = "--rate", paramLabel = "N", description = "Requests a second.")
    private @Nullable Double rate;

    @Option(names = "--duration", paramLabel = "TIME", description = "The measured time.")
    private @Nullable Duration duration;

    @Option(names = "--warm-up", paramLabel = "TIME", description = "Checked but unmeasured traffic before that.")
    private @Nullable Duration warmUp;

    WorkloadFile resolve(Workload defaults) {
        WorkloadFile read = file == null ? WorkloadFile.of(defaults) : WorkloadFile.read(file, defaults);
        Workload base = read.workload();
        Workload chosen = SetupException.validated(() -> base.paced(
                requireNonNullElse(rate, base.rate()),
                requireNonNullElse(duration, base.duration()),
                requireNonNullElse(warmUp, base.warmUp())));
        return new WorkloadFile(chosen, read.ledger());
    }
}
