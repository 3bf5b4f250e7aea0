package tipfleet.cli;

import java.time.Duration;
import picocli.CommandLine.Option;
import tipfleet.runtime.os.SetupException;

/** The option that a replica and a gateway share for their clients' idle connections. */
final class IdleTimeoutOption {
    @Option(
            names = "--idle-timeout",
            defaultValue = "620s",
            paramLabel = "TIME",
            description = "When a client's idle connection is closed. Keep it above that of any balancer in front.")
    private Duration timeout;

    Duration timeout() {
        if (!timeout.isPositive()) {
            throw new SetupException("--idle-timeout must be more than 0");
        }
        return timeout;
    }
}
