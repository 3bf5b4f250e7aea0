package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.coordinator.node.HollowFront;
import tipfleet.lab.promises.HandLedger.Block;
import tipfleet.protocol.poll.Mergers;
import tipfleet.protocol.poll.TipId;
import tipfleet.runtime.control.FleetFile;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.control.RosterLinks;
import tipfleet.runtime.control.Seats;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.Resources;

/** A real replica merges the polls of the fleet's gateway and of many hollow ones. */
class MergedPollsIT {
    private static final String MERGER = "replica-0";

    private final HandLedger ledger = new HandLedger();
    private final List<HollowFront> fronts = new ArrayList<>();

    @Test
    void manyGatewaysPollThroughAReplicaAndGoRoundItWhileItIsSilent(@TempDir Path directory) throws Exception {
        try (var fleet = new UpFleet(directory.resolve("fleet"), "--replicas", 1, "--ledger", "none");
                var open = new Resources()) {
            addGateways(fleet, open);
            Future<?> load = fronts.getFirst()
                    .loop
                    .scheduleWithFixedDelay(
                            () -> fronts.forEach(front -> front.request(_ -> {})), 0, 1, TimeUnit.SECONDS);
            awaitMetric(fleet, "merged_fronts", fronts.size() + 1);
            load.cancel(false);
            double warmUpPolls = metric(fleet, "merged_polls_total");
            Block tip = ledger.first(0);
            for (int moves = 0; moves < 20; moves++) {
                tip = moves == 0 ? tip : ledger.after(tip);
                fleet.publishAndAwaitTip(tip);
                assertEachProves(tip);
                assertThat(fleet.query("gateway-0", "/v1/tip").at("/block/hash"))
                        .isEqualTo(tip.hash());
            }
            awaitMetric(fleet, "merged_polls_total", warmUpPolls + fronts.size());

            fleet.pause(MERGER);
            assertEachProves(tip);
            fleet.kill(MERGER);
            assertEachProves(tip);

            fleet.restart(MERGER);
            awaitMetric(fleet, "merged_fronts", fronts.size() + 1);
            assertEachProves(tip);
        }
    }

    private void addGateways(UpFleet fleet, Resources open) {
        EventLoop loop = Transport.eventLoops("fronts", 1).next();
        open.add(() -> Transport.stop(loop));
        Network network = Network.loopback(Credentials.load(FleetFile.credentials(fleet.directory())));
        Seats seats = FleetFile.read(fleet.directory()).seats();
        while (fronts.size() < Mergers.MOST_UNMERGED) {
            HollowFront front =
                    open.add(new HollowFront(Role.GATEWAY, "hollow-" + fronts.size(), network, loop, seats));
            open.add(RosterLinks.start(network, loop, seats, front.merged::rosterChanged));
            fronts.add(front);
        }
    }

    /** A refusal is retried. The first proof must be of that block. */
    private void assertEachProves(Block tip) {
        for (HollowFront front : fronts) {
            TipId proved = UpFleet.eventually(
                    () -> {
                        CompletableFuture<TipId> proof = new CompletableFuture<>();
                        front.loop.execute(() -> front.request(proof::complete));
                        return proof.get();
                    },
                    Objects::nonNull);
            assertThat(proved.hash()).hasToString(tip.hash());
        }
    }

    private static void awaitMetric(UpFleet fleet, String name, double atLeast) {
        UpFleet.eventually(() -> metric(fleet, name), value -> value >= atLeast);
    }

    private static double metric(UpFleet fleet, String name) throws Exception {
        String prefix = "tipfleet_replica_" + name + " ";
        return Http.get(fleet.url(MERGER).resolve("/metrics"))
                .text()
                .lines()
                .filter(line -> line.startsWith(prefix))
                .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
                .sum();
    }
}
