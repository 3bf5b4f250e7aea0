package tipfleet.ingest.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.ingest.publish.FeedClient;
import tipfleet.ingest.publish.Receipt;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.SyntheticBlock;
import tipfleet.lab.synthetic.SyntheticLedger;
import tipfleet.protocol.chain.Placement;
import tipfleet.protocol.ledger.Block;
import tipfleet.runtime.net.ApiClient;
import tipfleet.storage.blockfile.EncodedBlock;

@Timeout(180)
class ForkDeltasIT {
    @Test
    void aBranchThatRepeatsServedPaymentsIsPushedInFarFewerBytes(@TempDir Path directory) throws Exception {
        SyntheticLedger ledger = new SyntheticLedger(
                LedgerSettings.of(3, 4_000_000, Duration.ofSeconds(1)).withForkPercent(20));
        try (LocalFleet fleet = LocalFleet.start(FleetSettings.onFreePorts(directory, 2, 1));
                ApiClient api = new ApiClient(fleet.credentials())) {
            FeedClient feed = new FeedClient(api, fleet.feed().url());
            SyntheticBlock next = ledger.next();
            for (; !next.staged(); next = ledger.next()) {
                feed.publishAndAwaitTip(next.toBlock());
            }
            List<Block> branch = new ArrayList<>(List.of(next.toBlock()));
            while (next.staged()) {
                next = ledger.next();
                branch.add(next.toBlock());
            }
            double savedBefore = savedBytes(fleet);

            feed.publishBranch(branch, Placement.HEAD);

            assertThat(feed.publishAndAwaitTip(branch.getLast()).status()).isEqualTo(Receipt.Status.TIP);
            long bytes = branch.stream()
                    .mapToLong(block -> EncodedBlock.of(block).info().sizeBytes())
                    .sum();
            assertThat(savedBytes(fleet) - savedBefore).isGreaterThan(bytes / 4.0);
        }
    }

    /** As one replica counts them, of the deltas that gave it a sound chunk. */
    private static double savedBytes(LocalFleet fleet) throws Exception {
        var replica = fleet.node("replica-0").url();
        try (HttpClient http = HttpClient.newHttpClient()) {
            String metrics = http.send(
                            HttpRequest.newBuilder(replica.resolve("/metrics")).build(),
                            HttpResponse.BodyHandlers.ofString())
                    .body();
            Matcher value =
                    Pattern.compile("\ntipfleet_relay_saved_bytes_total (\\S+)").matcher(metrics);
            assertThat(value.find()).isTrue();
            return Double.parseDouble(value.group(1));
        }
    }
}
