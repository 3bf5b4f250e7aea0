package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.lab.promises.UpFleet.eventually;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.ingest.publish.FeedClient;
import tipfleet.ingest.publish.Receipt;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.FreePorts;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.Ports;
import tipfleet.storage.blockfile.RandomBlocks;

/** Feeds that fail, and feeds that share a name, among real processes. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SeveralFeedsIT {
    private static final Duration LONGEST_STANDSTILL = Duration.ofSeconds(3);

    @TempDir
    Path directory;

    private final RandomBlocks blocks = new RandomBlocks(1, 20, 50);
    private final Block first = blocks.block(1, new Hash(9, 9, 9, 9), 5);

    @Test
    void losingAFeedForGoodCostsTheTipUnderThreeSecondsAndNoOperator() throws Exception {
        try (var fleet = new UpFleet(
                directory.resolve("fleet"),
                "--replicas",
                2,
                "--coordinators",
                1,
                "--feeds",
                3,
                "--block-interval",
                "100ms")) {
            eventually(() -> epoch(fleet), epoch -> epoch > 20);
            assertThat(fleet.ids("feed")).hasSize(3);

            // The publisher starts at the first feed and goes on in order. A pause closes no connection, like a power
            // loss.
            fleet.pause("feed-0");
            assertThat(longestStandstill(fleet)).isLessThan(LONGEST_STANDSTILL);
            fleet.kill("feed-1");
            assertThat(longestStandstill(fleet)).isLessThan(LONGEST_STANDSTILL);
        }
    }

    @Test
    void anyFeedTakesAnyPostAndSaysWhatADeadOneTookWithIt() throws Exception {
        try (LocalFleet fleet = LocalFleet.start(FleetSettings.onFreePorts(directory, 1, 1, 2));
                ApiClient api = new ApiClient(fleet.credentials())) {
            List<FeedClient> feeds = fleet.feedUrls().stream()
                    .map(url -> new FeedClient(api, url))
                    .toList();
            Block second = blocks.child(first, 5);
            feeds.get(0).publish(first);
            assertThat(feeds.get(1).publishAndAwaitTip(second).status()).isEqualTo(Receipt.Status.TIP);

            LocalNode replica = fleet.nodes(Role.REPLICA).getFirst();
            Block unsent = blocks.child(second, 5);
            replica.kill();
            feeds.get(0).publish(unsent);
            assertThat(feeds.get(1).ledger().missing()).isEmpty();
            Files.move(directory.resolve("archive/pending"), directory.resolve("second copy"));
            fleet.node("feed-0").kill();
            eventually(feeds.get(1)::ledger, ledger -> ledger.missing().equals(List.of(unsent.hash())));
            feeds.get(1).restore(unsent);
            replica.start();

            eventually(feeds.get(1)::ledger, ledger -> unsent.header().equals(ledger.tip()));
        }
    }

    @Test
    void aSecondFeedUnderOneNameIsRefusedAndTheFirstGoesOn() throws Exception {
        HandLedger ledger = new HandLedger();
        try (var fleet =
                new UpFleet(directory.resolve("fleet"), "--replicas", 1, "--coordinators", 1, "--ledger", "none")) {
            HandLedger.Block tip = ledger.first(1);
            fleet.publishAndAwaitTip(tip);
            int port = FreePorts.findRange(Ports.PER_NODE);
            List<String> command = new ArrayList<>(fleet.node("feed-0")
                    .path("command")
                    .valueStream()
                    .map(word -> word.asString())
                    .toList());
            command.set(command.indexOf("--data") + 1, directory.resolve("twin").toString());
            command.set(command.indexOf("--port") + 1, Integer.toString(port));
            Path log = directory.resolve("twin.log");
            Process twin = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(log.toFile())
                    .start();
            try {
                Http refusal = eventually(
                        () -> Http.send(fleet.authorized("feed-0", "/")
                                .uri(URI.create("http://127.0.0.1:" + port + "/v1/ledger"))),
                        reply -> !reply.at("/error/code").equals("coordinator_away"));
                assertThat(refusal.at("/error/code")).isEqualTo("name_in_use");
                assertThat(Files.readString(log)).contains("another live feed is named feed-0");
                tip = fleet.publishBranch(ledger, tip, 2);
            } finally {
                twin.destroyForcibly().waitFor();
            }

            tip = fleet.publishBranch(ledger, tip, 2);
            assertThat(fleet.query("replica-0", "/v1/tip").at("/block/hash")).isEqualTo(tip.hash());
        }
    }

    /** Watches the tip for longer than it may stand still. */
    private static Duration longestStandstill(UpFleet fleet) throws InterruptedException {
        long longestNanos = 0;
        long epoch = epoch(fleet);
        long movedNanos = System.nanoTime();
        for (long endNanos = movedNanos + LONGEST_STANDSTILL.plusSeconds(1).toNanos();
                System.nanoTime() < endNanos;
                Thread.sleep(20)) {
            long seen = epoch(fleet);
            longestNanos = Math.max(longestNanos, System.nanoTime() - movedNanos);
            movedNanos = seen == epoch ? movedNanos : System.nanoTime();
            epoch = seen;
        }
        return Duration.ofNanos(longestNanos);
    }

    private static long epoch(UpFleet fleet) {
        return Long.parseLong(fleet.query("replica-0", "/v1/tip").header("Ledger-Epoch"));
    }
}
