package tipfleet.lab.cli;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.runtime.control.AdminClient;
import tipfleet.runtime.control.FleetView;
import tipfleet.runtime.control.Role;

/** When {@code up} resumes with another number of replicas, drains those that it drops, or undoes that for those it adds. */
final class Resizing {
    private final Set<String> pending = new HashSet<>();
    private final boolean shrinks;

    Resizing(int before, int after) {
        shrinks = after < before;
        IntStream.range(Math.min(before, after), Math.max(before, after))
                .forEach(index -> pending.add(LocalFleet.id(Role.REPLICA, index)));
    }

    /** Does what is left, once there is a leader. */
    void advance(FleetView view, AdminClient admin) throws IOException, InterruptedException {
        for (FleetView.Replica replica : view.replicas()) {
            if (view.leader() != null && pending.contains(replica.id())) {
                if (shrinks || replica.drained()) {
                    admin.setDrained(replica.id(), shrinks);
                }
                pending.remove(replica.id());
            }
        }
    }
}
