package tipfleet.cli;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tipfleet.protocol.ReplicaState;
import tipfleet.runtime.control.AdminClient;
import tipfleet.runtime.control.FleetView;
import tipfleet.runtime.os.SetupException;

@Command(
        name = "drain",
        description = "Take a replica out of service. It keeps importing, refuses queries and holds nothing back, also"
                + " after a restart, until --undo.")
final class DrainCommand implements Callable<Integer> {
    @Mixin
    private AdminOptions fleet;

    @Option(names = "--undo", description = "Let the replica serve again.")
    private boolean undo;

    @Option(names = "--force", description = "Drain it even if no other replica serves.")
    private boolean force;

    @Parameters(paramLabel = "REPLICA", arity = "1..*", description = "The ids of the replicas.")
    private List<String> replicas;

    @Override
    public Integer call() throws IOException, InterruptedException {
        fleet.run(admin -> {
            for (String replica : replicas) {
                change(admin, replica);
            }
        });
        return 0;
    }

    private void change(AdminClient admin, String replica) throws IOException, InterruptedException {
        // From feature level 2 on the log checks this too, and so also stops two drains at once.
        if (!undo && !force && leavesNoneServing(replica, admin.fleet())) {
            throw new SetupException(AdminClient.LAST_REPLICA.formatted(replica));
        }
        admin.setDrained(new AdminClient.Drain(replica, !undo, !force));
        System.out.println(replica + (undo ? " may serve again." : " is drained."));
    }

    private static boolean leavesNoneServing(String replica, FleetView view) {
        return view.replicas().stream().anyMatch(each -> each.id().equals(replica) && !each.drained())
                && view.replicas().stream()
                        .noneMatch(each ->
                                !each.id().equals(replica) && each.state() == ReplicaState.SERVING && !each.drained());
    }
}
