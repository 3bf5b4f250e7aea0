package tipfleet.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static tipfleet.coordinator.node.HollowFleet.until;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import tipfleet.lab.fleet.FreePorts;
import tipfleet.lab.fleet.InBothReadModes;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.protocol.ReadMode;
import tipfleet.protocol.Timing;
import tipfleet.runtime.control.FleetView;
import tipfleet.runtime.net.Ports;

/** Three real coordinator processes. Each story ends with the tip moving on from the last one served. */
@InBothReadModes
class CoordinatorFaultsIT {
    @Parameter
    private ReadMode mode;

    private Path folder;
    private HollowFleet fleet;

    @BeforeEach
    void start(@TempDir Path temporary) throws Exception {
        folder = temporary;
        fleet = new HollowFleet(folder, 3);
        fleet.addReplicas(5, mode);
        fleet.advance();
        fleet.awaitAllVoting();
    }

    @AfterEach
    void stop() {
        fleet.close();
    }

    @Test
    void theTipOutlivesALeaderThatIsPausedKilledOrStopped() throws Exception {
        LocalNode paused = fleet.leader();
        paused.pause();
        fleet.advance();
        paused.resume();
        fleet.awaitAllVoting();

        LocalNode killed = fleet.leader();
        killed.kill();
        fleet.advance();
        killed.start();
        until("it is back", () -> votes(killed));
        fleet.awaitAllVoting();

        LocalNode stopped = fleet.leader();
        stopped.stop();
        assertThat(stopped.exitStatus()).isZero();
        assertThat(stopped.log()).content().contains("no longer leading");
        fleet.advance();
        assertThat(fleet.admin.fleet().tip().height()).isEqualTo(4);
    }

    @Test
    void aLeaderThatKeepsItsQuorumButLosesTheReplicasGivesWay() throws Exception {
        int term = fleet.cutReplicasOffFromLeader();
        fleet.advance();
        assertThat(fleet.admin.fleet().coordinators()).anyMatch(node -> node.term() > term);
    }

    @Test
    void aLeaderGivesWayWhenItLosesTheFeedAndAnotherWhileItsDiskIsFull() throws Exception {
        LocalNode full = fleet.leader();
        limitFileSize(full, "0");
        fleet.advance();
        until(
                "the fleet says why",
                () -> fleet.admin.fleet().alarms().stream()
                        .anyMatch(alarm -> alarm.message().startsWith(full.id() + " cannot write its log")));
        assertThat(votes(full)).isFalse();
        limitFileSize(full, "unlimited");
        fleet.awaitAllVoting();
        until("it has caught up", () -> {
            FleetView.TipView tip = fleet.ownViewOf(full).tip();
            return tip != null && tip.height() == 2;
        });

        try (ServerSocket deadEnd = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            LocalNode cutOff = fleet.leader();
            fleet.cutFeedOffFrom(cutOff, deadEnd);
            until("another leads", () -> !fleet.leader().equals(cutOff));
            fleet.advance();
        }
    }

    @Test
    void readsStopWithoutAQuorumAndResumeWithIt() throws Exception {
        LocalNode alone = fleet.leader();
        List<LocalNode> followers = fleet.others(alone);
        followers.forEach(LocalNode::kill);
        until("every lease has lapsed", () -> fleet.replicas.stream().allMatch(replica -> replica.answer() < 0));
        until("the survivor says so", () -> fleet.viewOf(alone).leader() == null);
        FleetView view = fleet.viewOf(alone);
        assertThat(view.tip().height()).isEqualTo(1);
        assertThat(view.alarms()).extracting(FleetView.Alarm::code).contains("no_leader", "coordinator_unreachable");

        followers.forEach(LocalNode::start);
        fleet.awaitHeadServed();
        fleet.advance();
    }

    @Test
    void afterAnOutageAMinorityOfReplicasServesOnlyOnTheOperatorsWord() throws Exception {
        fleet.coordinators().forEach(LocalNode::kill);
        fleet.replicas.subList(2, 5).forEach(HollowReplica::close);
        Thread.sleep(Duration.ofNanos(Timing.LEASE));
        fleet.coordinators().forEach(LocalNode::start);

        until(
                "the leader says whom it lacks",
                () -> fleet.admin.fleet().alarms().stream()
                        .anyMatch(alarm -> alarm.message().startsWith("nothing is served until 1 more")));
        assertThat(fleet.replicas.subList(0, 2)).allMatch(replica -> replica.answer() < 0);

        // A new leader must be told again.
        await().atMost(Duration.ofMinutes(1)).ignoreExceptions().until(() -> {
            Cli.run("drain", fleet.options(), "replica-4");
            return fleet.replicas.getFirst().answer() == 1;
        });
        fleet.advance();
    }

    @Test
    void anOldDiskAndALaggingNodeDoNotMoveTheTipBack() throws Exception {
        LocalNode onlyCopy = fleet.leader();
        LocalNode lagging = fleet.others(onlyCopy).getFirst();
        LocalNode forgetful = fleet.others(onlyCopy).getLast();
        byte[] backup = Files.readAllBytes(log(forgetful));
        lagging.kill();
        fleet.advance();
        fleet.advance();
        onlyCopy.kill();
        forgetful.kill();
        Files.write(log(forgetful), backup);
        lagging.start();
        forgetful.start();

        until("both wait for the third", () -> awaitsOnly(lagging, onlyCopy) && awaitsOnly(forgetful, onlyCopy));
        await().during(Duration.ofSeconds(3)).until(() -> !votes(lagging) && !votes(forgetful));

        onlyCopy.start();
        fleet.awaitHeadServed();
        assertThat(fleet.admin.fleet().tip().epoch()).isEqualTo(3);
    }

    @Test
    void aWipedNodeRecoversAndTheOperatorCanWriteOffALostOne() throws Exception {
        List<LocalNode> followers = fleet.followers();
        LocalNode wiped = followers.getFirst();
        LocalNode lost = followers.getLast();
        wiped.kill();
        Files.move(wiped.data(), folder.resolve("removed"));
        wiped.start();
        until("it has recovered", () -> votes(wiped));
        lost.kill();
        fleet.advance();

        wiped.kill();
        wiped.start();
        until("it waits for the lost node", () -> awaitsOnly(wiped, lost));
        assertThat(Cli.run("members", "write-off", fleet.options(), lost.id())).contains("2 of the nodes");
        fleet.advance();
        assertThat(fleet.admin.fleet().tip().height()).isEqualTo(3);
    }

    @Test
    void aReplacementAtANewAddressIsFoundByEveryone() throws Exception {
        LocalNode replaced = fleet.followers().getFirst();
        replaced.kill();
        int port = FreePorts.findRange(Ports.PER_NODE);
        Cli.run("members", "replace", fleet.options(), replaced.id(), "127.0.0.1:" + port);
        replaced.start(builder -> {
            List<String> command = builder.command();
            command.set(command.indexOf("--port") + 1, Integer.toString(port));
            command.set(
                    command.indexOf("--data") + 1, folder.resolve("newcomer").toString());
            command.replaceAll(word -> word.replace("=" + replaced.endpoint(), "=127.0.0.1:" + port));
        });
        until(
                "the newcomer votes",
                () -> fleet.admin.fleet().coordinators().stream()
                        .anyMatch(node ->
                                node.url().endsWith(":" + port) && node.role().equals("follower")));
        until(
                "the replicas and the feed link to it",
                () -> HollowFleet.metrics("http://127.0.0.1:" + port).contains("tipfleet_coordinator_links 6.0"));

        // The old settings of a node that restarts still name the old address.
        LocalNode restarted = fleet.coordinators().stream()
                .filter(node -> !node.equals(replaced))
                .findFirst()
                .orElseThrow();
        LocalNode third = fleet.coordinators().stream()
                .filter(node -> !List.of(replaced, restarted).contains(node))
                .findFirst()
                .orElseThrow();
        restarted.kill();
        restarted.start();
        until("it has recovered", () -> votes(restarted));
        third.kill();
        fleet.advance();
    }

    private boolean votes(LocalNode node) throws Exception {
        return fleet.ownViewOf(node).coordinators().stream()
                .anyMatch(member -> member.id().equals(node.id())
                        && List.of("leader", "follower").contains(member.role()));
    }

    private boolean awaitsOnly(LocalNode node, LocalNode awaited) throws Exception {
        return fleet.viewOf(node).alarms().stream()
                .anyMatch(alarm -> alarm.message().equals(Alarms.recovering(List.of(awaited.id()))));
    }

    /** Writes then fail as on a full disk, which only root could make. */
    private static void limitFileSize(LocalNode node, String bytes) throws Exception {
        Process prlimit = new ProcessBuilder("prlimit", "--pid=" + node.pid(), "--fsize=" + bytes + ":").start();
        assertThat(prlimit.waitFor()).isZero();
    }

    private static Path log(LocalNode node) {
        return node.data().resolve("raft.log");
    }
}
