package tipfleet.cli;

import picocli.CommandLine.Option;
import tipfleet.runtime.control.Seats;

/** Where the coordinator is, for every node. */
final class CoordinatorsOption {
    static final String DESCRIPTION = "Every coordinator node, with its --port: 1, 3 or 5 of them.";

    @Option(names = "--coordinators", required = true, paramLabel = "ID=HOST:PORT,...", description = DESCRIPTION)
    private Seats seats;

    Seats seats() {
        return seats;
    }
}
