package tipfleet.cli;

import picocli.CommandLine.Option;

/** The option that a replica and a gateway share for how they prove the tip. */
final class PollsOnlyOption {
    @Option(
            names = "--polls-only",
            description = "Take no tip lease, even if the coordinator has --tip-leases. Polls trust no clock.")
    private boolean chosen;

    boolean isChosen() {
        return chosen;
    }
}
