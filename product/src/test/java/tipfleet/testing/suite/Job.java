package tipfleet.testing.suite;

import java.util.List;

/**
 * A command that runs in a lane.
 *
 * @param cores how many it is pinned to, if there are as many
 * @param seconds about how long it takes
 */
record Job(String name, Kind kind, int cores, int seconds, List<String> command) {
    enum Kind {
        /** Maven's checks, which may need the network. */
        LINT,
        TESTS,
        /** Tests that time the fleet. They go last, in lanes so wide that most of their cores idle. */
        ALONE
    }

    Job numbered(int run) {
        return new Job(name + "." + run, kind, cores, seconds, command);
    }
}
