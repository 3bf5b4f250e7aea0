package tipfleet.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.coordinator.node.HollowFleet.until;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.fleet.FreePorts;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.runtime.control.FleetView;
import tipfleet.runtime.net.Ports;

/** Three real coordinator processes. Each story ends with the tip moving on from the last one served. */
class CoordinatorFaultsIT {

    private Path folder;
    private HollowFleet fleet;

    @BeforeEach
    void start(@TempDir Path temporary) throws Exception {
        folder = temporary;
        fleet = new HollowFleet(folder, 3);
        fleet.addReplicas(5);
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
        long term = fleet.cutReplicasOffFromLeader();
        fleet.advance();
        // A view's terms may be a fifth of a second old, and a handover takes less.
        until("the view shows a later term", () -> fleet.term() > term);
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
    void afterAnOutageAMinorityOfReplicasServesByItself() throws Exception {
        fleet.coordinators().forEach(LocalNode::kill);
        List<HollowReplica> dead = fleet.replicas.subList(2, 5);
        dead.forEach(HollowReplica::close);
        dead.clear();
        fleet.coordinators().forEach(LocalNode::start);

        fleet.awaitHeadServed();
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

        fleet.leader();
        fleet.awaitHeadServed();
        until(
                "the view, which may be a moment old, has that epoch",
                () -> fleet.admin.fleet().tip().epoch() == 3);
        onlyCopy.start();
        until("it rejoins", () -> votes(onlyCopy));
    }

    @Test
    void aWipedNodeRecoversAndThenRestartsWhileAnotherIsLost() throws Exception {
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
        fleet.advance();
        assertThat(fleet.admin.fleet().tip().height()).isEqualTo(3);
    }

    @Test
    void aSecondProcessSaysWhatToDoAndThePausedOneThatItReplacesStopsForGood() throws Exception {
        LocalNode old = fleet.leader();
        int port = FreePorts.findRange(Ports.PER_NODE);
        List<String> command = new ArrayList<>(old.describe().command());
        moveTo(command, port);
        Path output = folder.resolve("newcomer.log");
        Process newcomer = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            String advice = "tipfleet members replace %s 127.0.0.1:%d".formatted(old.id(), port);
            until(
                    "the newcomer gives the command",
                    () -> Files.readString(output).contains(advice));
            assertThat(votes(old)).isTrue();

            old.pause();
            Cli.run("members", "replace", fleet.options(), old.id(), "127.0.0.1:" + port);
            awaitFollowerOn(port);
            fleet.advance();
            old.resume();

            until("the old process stops", () -> !old.isAlive());
            assertThat(old.log()).content().contains("stopping for good: a later process has started as " + old.id());
            fleet.advance();
            old.start();
            until("it refuses to start again", () -> !old.isAlive());
            assertThat(old.exitStatus()).isNotZero();
            fleet.others(old).getFirst().kill();
            fleet.advance();
        } finally {
            newcomer.destroyForcibly().waitFor();
        }
    }

    @Test
    void aReplacementAtANewAddressIsFoundByEveryone() throws Exception {
        LocalNode replaced = fleet.followers().getFirst();
        replaced.kill();
        int port = FreePorts.findRange(Ports.PER_NODE);
        Cli.run("members", "replace", fleet.options(), replaced.id(), "127.0.0.1:" + port);
        replaced.start(builder -> moveTo(builder.command(), port));
        awaitFollowerOn(port);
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

    @Test
    void withTwoHostsLostOneReplacementByForceBringsTheQuorumBack() throws Exception {
        List<LocalNode> lost = List.of(fleet.leader(), fleet.followers().getFirst());
        lost.forEach(LocalNode::kill);
        LocalNode replaced = lost.getFirst();
        Files.move(replaced.data(), folder.resolve("lost-disk"));
        int port = FreePorts.findRange(Ports.PER_NODE);

        Cli.run("members", "replace", fleet.options(), "--force", replaced.id(), "127.0.0.1:" + port);
        replaced.start(builder -> moveTo(builder.command(), port));

        fleet.advance();
    }

    @Test
    void aNodeThatKnowsNoMoveLearnsThemFromThePeersThatDialIt() throws Exception {
        LocalNode last = fleet.leader();
        for (LocalNode replaced : fleet.others(last)) {
            replaced.kill();
            int port = FreePorts.findRange(Ports.PER_NODE);
            Cli.run("members", "replace", fleet.options(), replaced.id(), "127.0.0.1:" + port);
            replaced.start(builder -> moveTo(builder.command(), port));
            awaitFollowerOn(port);
        }

        last.kill();
        Files.delete(log(last));
        Files.delete(last.data().resolve("moves.json"));
        last.start();

        until("it has rejoined", () -> votes(last));
    }

    @Test
    void nodesThatCannotDialThemselvesProveTipsWithOneDead() throws Exception {
        fleet.coordinators().forEach(LocalNode::kill);
        for (LocalNode node : fleet.others(fleet.coordinators().getFirst())) {
            String own = node.id() + "=" + node.endpoint();
            String nowhere = node.id() + "=127.0.0.1:" + FreePorts.findRange(Ports.PER_NODE);
            node.start(builder -> builder.command().replaceAll(word -> word.replace(own, nowhere)));
        }

        fleet.advance();

        until(
                "the replicas hear that it is served",
                () -> fleet.replicas.stream().allMatch(replica -> replica.standing.servedEpoch() == 2));
    }

    private boolean votes(LocalNode node) throws Exception {
        return fleet.ownViewOf(node).coordinators().stream()
                .anyMatch(member -> member.id().equals(node.id())
                        && List.of("leader", "follower").contains(member.role()));
    }

    /** The newcomer's --coordinators stays as it was, like everyone's. */
    private void moveTo(List<String> command, int port) {
        command.set(command.indexOf("--port") + 1, Integer.toString(port));
        command.set(
                command.indexOf("--data") + 1,
                folder.resolve("newcomer-" + port).toString());
    }

    private void awaitFollowerOn(int port) {
        until(
                "the newcomer votes",
                () -> fleet.admin.fleet().coordinators().stream()
                        .anyMatch(node ->
                                node.url().endsWith(":" + port) && node.role().equals("follower")));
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
