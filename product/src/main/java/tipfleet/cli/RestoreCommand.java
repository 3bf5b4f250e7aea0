package tipfleet.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tipfleet.runtime.control.AdminClient;
import tipfleet.runtime.control.AdminClient.RestoreWord;
import tipfleet.runtime.control.FleetView;
import tipfleet.runtime.os.SetupException;

@Command(
        name = "restore",
        description =
                "Bring back a coordinator that has lost all its disks, from the archive. First start its"
                        + " nodes on empty folders, with the fleet's --archive and without --create. If any node still has a"
                        + " log, even an old one, they recover by themselves. It also claims a backup that has taken the archive's place.")
final class RestoreCommand implements Callable<Integer> {
    /** Time for a founding to begin again, as it does when the archive has higher numbers than the nodes knew. A restore that
     * they refuse must lapse sooner. */
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private static final Duration LOOK_INTERVAL = Duration.ofMillis(200);

    @Mixin
    private AdminOptions fleet;

    @Option(
            names = "--force",
            description =
                    "Your word that the fleet's former coordinator nodes are dead or about to be, at every site. Until they are, they"
                            + " may go on giving older answers. A restore needs this or --clone.")
    private boolean force;

    @Option(
            names = "--clone",
            description =
                    "Make a second fleet from a backup on which no fleet has run, as in a rehearsal. The first goes on, and"
                            + " takes no block from this one's folders.")
    private boolean clone;

    @Override
    public Integer call() throws IOException, InterruptedException {
        fleet.run(this::restore);
        return 0;
    }

    private void restore(AdminClient admin) throws IOException, InterruptedException {
        FleetView view = admin.fleet();
        if (view.leader() != null) {
            System.out.println(
                    !clone && admin.claimArchive()
                            ? "Restored. The backup is now the fleet's archive, and the replicas upload what it lacks."
                            : "Nothing to restore: " + view.leader() + " leads the coordinator.");
            return;
        }
        if (!force && !clone) {
            throw new SetupException(RestoreWord.NEEDED);
        }
        admin.restore(clone ? RestoreWord.THIS_IS_A_CLONE : RestoreWord.THEY_ARE_DEAD);
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        for (; view.leader() == null || !hasItsArchive(admin, deadline); view = admin.fleet()) {
            if (System.nanoTime() - deadline > 0) {
                throw new IOException("the coordinator has no leader yet. It goes on trying for a minute, unless it has"
                        + " refused the restore; then mend what it names, and run this again. "
                        + view.source() + " says: "
                        + view.alarms().stream().map(FleetView.Alarm::message).collect(Collectors.joining("; ")));
            }
            Thread.sleep(LOOK_INTERVAL);
        }
        System.out.println("Restored. " + view.leader() + " leads; `tipfleet status` shows the tip.");
    }

    /** A leader that came from an election, and not from a founding, has claimed nothing yet. */
    private boolean hasItsArchive(AdminClient admin, long deadline) throws IOException, InterruptedException {
        try {
            var _ = !clone && admin.claimArchive();
            return true;
        } catch (IOException e) {
            if (System.nanoTime() - deadline > 0) {
                throw e;
            }
            return false;
        }
    }
}
