package tipfleet.lab.fleet;

import java.nio.file.Path;
import tipfleet.runtime.control.Role;

/** Settings for fleets that live for seconds. */
public final class TestFleets {
    private TestFleets() {}

    /** Its replicas skip their warm-up, which takes twice the processor time of the rest of their start. */
    public static FleetSettings cold(Path directory, int replicas, int coordinators) {
        return FleetSettings.onFreePorts(directory, replicas, coordinators).with(Role.REPLICA, "--warm-up", "0s");
    }
}
