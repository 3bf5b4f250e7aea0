package tipfleet.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.ingest.publish.FeedClient;
import tipfleet.ingest.publish.Receipt;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.lab.record.FaultKind;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.mesh.Topology;
import tipfleet.runtime.control.AdminClient;
import tipfleet.runtime.control.Role;
import tipfleet.storage.blockfile.RandomBlocks;

/** The feed loses its way to some nodes, while they all still reach each other. */
@Tag("tools")
@Tag("alone")
@Timeout(300)
class FeedCutsIT {
    private static final Duration RELEASE = Duration.ofSeconds(3);

    @Test
    void theTipMovesInTimeWhenTheFeedIsCutFromAllButOneReplicaOrFromTheLeader(@TempDir Path directory)
            throws Exception {
        String output = VolumesIT.inSandbox(Inside.class, directory.toString());
        System.out.println(output);
        assertThat(output).endsWith("every cut was survived");
    }

    static final class Inside {
        private final RandomBlocks blocks = new RandomBlocks(1, 20, 50);
        private final Sandbox sandbox;
        private final Testbed testbed;
        private final FeedClient feed;
        private Block head = blocks.block(1, new Hash(9, 9, 9, 9), 1);

        private Inside(Sandbox sandbox, Testbed testbed) {
            this.sandbox = sandbox;
            this.testbed = testbed;
            feed = new FeedClient(testbed.api(), testbed.fleet().feed().url());
        }

        public static void main(String[] arguments) throws Exception {
            Sandbox sandbox = Sandbox.enter();
            FleetSettings settings = new FleetSettings(Path.of(arguments[0]), 8, 3, 7000);
            try (Testbed testbed = new Testbed(sandbox, settings, FaultSchedule.parse("partition feed for 1s"))) {
                testbed.startAll();
                new Inside(sandbox, testbed).run();
            }
            System.out.println("every cut was survived");
        }

        private void run() throws Exception {
            List<LocalNode> coordinators = testbed.fleet().nodes(Role.COORDINATOR);
            for (feed.publish(head); head.height() < 100; feed.publish(head)) {
                head = blocks.child(head, 1);
            }
            feed.publishAndAwaitTip(head);
            AdminClient admin = new AdminClient(
                    testbed.api(), coordinators.stream().map(LocalNode::url).toList());
            await().atMost(Duration.ofMinutes(2))
                    .ignoreExceptionsInstanceOf(IOException.class)
                    .until(() -> admin.fleet().count(ReplicaState.SERVING) == 8);

            List<LocalNode> replicas = new ArrayList<>(testbed.fleet().nodes(Role.REPLICA));
            replicas.remove(oneThatDoesNotPullFromTheFeed(replicas));
            moveTheTipWhileCutFrom(replicas);
            // The second cut comes just after the first has healed.
            for (int cut = 0; cut < 2; cut++) {
                Optional<LocalNode> leader =
                        await().until(() -> testbed.leaderAmong(coordinators), Optional::isPresent);
                moveTheTipWhileCutFrom(List.of(leader.orElseThrow()));
                Thread.sleep(1_000);
            }
        }

        private void moveTheTipWhileCutFrom(List<LocalNode> others) throws Exception {
            List<LocalNode> parties = new ArrayList<>(others);
            parties.add(testbed.fleet().feed());
            Undo heal = new Firewall(sandbox, parties).separate(others, FaultKind.PARTITION);
            for (int block = 0; block < 3; block++) {
                long startNanos = System.nanoTime();
                head = blocks.child(head, 1);
                assertThat(feed.publishAndAwaitTip(head).status()).isEqualTo(Receipt.Status.TIP);
                Duration took = Duration.ofNanos(System.nanoTime() - startNanos);
                System.out.printf("cut from %d: the tip moved in %d ms%n", others.size(), took.toMillis());
                assertThat(took).isLessThan(RELEASE);
            }
            heal.run();
        }

        private LocalNode oneThatDoesNotPullFromTheFeed(List<LocalNode> replicas) {
            Peer source = peer(testbed.fleet().feed());
            var plan = Topology.plan(
                    List.of(source), replicas.stream().map(Inside::peer).toList(), Set.of());
            return replicas.stream()
                    .filter(node -> !plan.get(node.id()).relays().contains(source))
                    .findFirst()
                    .orElseThrow();
        }

        private static Peer peer(LocalNode node) {
            return new Peer(node.id(), node.endpoint(), node.endpoint());
        }
    }
}
