package tipfleet.coordinator.raft;

import java.io.IOException;

/** The log is that of a process which stopped because a later one had its name. */
public final class ReplacedException extends IOException {
    private static final long serialVersionUID = 1;

    ReplacedException(String name) {
        super(explanation(name));
    }

    public static String explanation(String name) {
        return ("a later process has started as %1$s and replaced this one, so this data folder must not be used again."
                        + " If this machine is to be %1$s after all, stop the other process and empty the folder")
                .formatted(name);
    }
}
