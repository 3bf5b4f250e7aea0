package tipfleet.cli;

import picocli.CommandLine.Option;

/** The option that a replica and a gateway share for how they prove the tip. */
final class PollsOnlyOption {
    // Polls stay right when several machines' clocks are wrong at once. They are off because they add the coordinator's
    // round trip and its stalls to every read. See journal/leases.md.
    @Option(
            names = "--polls-only",
            description =
                    "Take no tip lease, and poll the coordinator for every read. It is slower, but trusts no clock:"
                            + " use it where two nodes may be virtual machines that are frozen together.")
    private boolean chosen;

    boolean isChosen() {
        return chosen;
    }
}
