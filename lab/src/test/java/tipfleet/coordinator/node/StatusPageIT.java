package tipfleet.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.coordinator.node.HollowFleet.until;

import io.netty.channel.EventLoopGroup;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.fleet.Chromium;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.roster.GatewayReport;
import tipfleet.runtime.control.LoadLinks;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.Release;

/** Needs {@code chromium}. With {@code -Dstatus.replicas=1000 -Dstatus.screenshot=FILE} it makes the docs' picture. */
@Tag("tools")
class StatusPageIT {
    private static final int REPLICAS = Integer.getInteger("status.replicas", 60);
    private static final String TROUBLE = "the disk is full: <1 GB left in <data>/blocks";

    private static Path folder;
    private static HollowFleet fleet;
    private static final EventLoopGroup LOOP = Transport.eventLoops("gateways", 1);

    @BeforeAll
    static void start(@TempDir Path temporary) throws Exception {
        folder = temporary;
        fleet = new HollowFleet(folder.resolve("fleet"), 3);
        fleet.addReplicas(REPLICAS);
        advance(7);
        BlockInfo forkPoint = fleet.head();
        advance(2);
        fleet.publishOn(forkPoint);
        advance(6);

        fleet.replicas.get(REPLICAS / 5).silent = true;
        fleet.replicas.get(REPLICAS / 2).stuck = true;
        fleet.replicas.get(REPLICAS / 2).reportTrouble(TROUBLE);
        fleet.admin.setDrained(fleet.replicas.get(REPLICAS - 9).id, true);
        fleet.replicas.get(REPLICAS - 9).stuck = true;
        advance(2);
        until("three do not serve", () -> fleet.admin.fleet().count(ReplicaState.SERVING) == REPLICAS - 3);

        addGateway("10.0.0.20:8080", 61_200, 0.0, Map.of("over_quota", 340.0));
        addGateway("10.0.1.20:8080", 59_700, 0.0, Map.of());
        addGateway("<b>:8080", 59_100, 41.5, Map.of("history_unavailable", 12.0));
        until("the gateways have reported", () -> fleet.admin.fleet().gateways().size() == 3);
    }

    @AfterAll
    static void stop() {
        Transport.stop(LOOP);
        fleet.close();
    }

    @Test
    void showsTheTreeAndEveryReplicaWithTextAsText() throws Exception {
        String page = open("#token=" + fleet.local.credentials().secret());
        assertThat(page).contains("<strong id=\"tip\">" + fleet.head().height() + "</strong>");
        assertThat(page.split("<g class=\"abandoned\">", -1)).hasSize(2 + 1);
        assertThat(page).containsOnlyOnce("<g class=\"served tip\">");
        assertThat(page.split(" data-id=", -1)).hasSize(REPLICAS + 1);
        assertThat(page).contains("replica-" + REPLICAS / 5 + ": gone", "drained");
        assertThat(page)
                .contains(
                        "<td>1.25 of 8.00 GB</td>",
                        "0 blocks behind",
                        String.format(Locale.US, "%,d reads by replicas", 7 * (REPLICAS - 1)));
        assertThat(page).contains(REPLICAS - 3 + " of the tip", "<td>" + Release.VERSION + "</td>");
        assertThat(page).contains("&lt;1 GB left in &lt;data&gt;/blocks").doesNotContain("<data>");
        assertThat(page)
                .contains(
                        "180,000 a second",
                        "352 a second are refused; 3 gateways",
                        "<td>41.5</td>",
                        "<td>340 over_quota</td>");
        assertThat(page)
                .contains("<td class=\"refusing\">&lt;b&gt;:8080</td>", "<td class=\"serving\">10.0.0.20:8080</td>");
        assertThat(page).doesNotContain(fleet.local.credentials().secret());
    }

    @Test
    void asksAgainAfterAWrongToken() throws Exception {
        assertThat(open("#token=wrong"))
                .contains("That is not this cluster's token.", "<form id=\"sign-in\">")
                .doesNotContain("replica-0");
    }

    private static void addGateway(String address, double rate, double archiveMillis, Map<String, Double> refusals) {
        var waits = Map.of("tip", 1.2, "replica", 3.4, "archive", archiveMillis, "upstream", 0.0);
        var report = new GatewayReport(
                address,
                null,
                Release.VERSION,
                4200,
                50,
                50,
                new GatewayReport.Traffic(rate, archiveMillis > 0 ? 250.0 : 10.0, waits, refusals));
        var _ = new LoadLinks(
                Network.loopback(fleet.local.credentials()),
                LOOP.next(),
                fleet.seats,
                () -> true,
                () -> 0,
                () -> false,
                () -> 0,
                () -> report,
                _ -> {});
    }

    private static void advance(int blocks) {
        for (int block = 0; block < blocks; block++) {
            fleet.advance();
        }
    }

    /** Returns the document as it stands once the script has drawn it. */
    private static String open(String fragment) throws Exception {
        Path scratch = Files.createTempDirectory(folder, "browser");
        String picture = fragment.endsWith("wrong") ? null : System.getProperty("status.screenshot");
        ProcessBuilder chromium = Chromium.command(
                        scratch.resolve("profile"),
                        "--window-size=1280,1340",
                        "--virtual-time-budget=1500",
                        "--dump-dom",
                        fleet.followers().getFirst().url() + "/" + fragment)
                .redirectOutput(scratch.resolve("page.html").toFile())
                .redirectError(ProcessBuilder.Redirect.DISCARD);
        // On busy cores Chromium now and then hangs when it is to take a picture, so it takes none that nobody asked
        // for.
        if (picture != null) {
            chromium.command().add(1, "--screenshot=" + picture);
        }
        Process browser = chromium.start();
        try {
            assertThat(browser.waitFor(90, TimeUnit.SECONDS))
                    .as("the browser finishes")
                    .isTrue();
        } finally {
            browser.destroyForcibly();
        }
        return Files.readString(scratch.resolve("page.html"));
    }
}
