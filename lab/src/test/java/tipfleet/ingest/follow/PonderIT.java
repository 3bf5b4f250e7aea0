package tipfleet.ingest.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static tipfleet.ingest.nodeclient.ScriptedServer.JSON;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.ingest.nodeclient.ReplyFields;
import tipfleet.lab.fleet.Child;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.FreePorts;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.runtime.control.Role;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.JsonNode;

/** Unmodified Ponder sums what each account received of a busy token. Its project is in lab/src/test/wallets/ponder. */
@Tag("tools")
class PonderIT {
    private static final String TOKEN = "0x000000000000000000000000000000000000c0de";

    /** Ponder backfills by ranges only what is this far below the head. */
    private static final int PONDERS_FINALITY = 30;

    @TempDir
    private Path folder;

    @Test
    @SuppressWarnings("try") // The follower and the gateway only have to be running.
    void itBackfillsMoreLogsThanOneReplyHoldsAndThenFollowsForks() throws Exception {
        try (Anvil anvil = new Anvil(folder);
                LocalFleet fleet = LocalFleet.start(FleetSettings.onFreePorts(folder.resolve("fleet"), 2, 1)
                        .with(Role.REPLICA, "--drain-time", "0s"));
                Child follower = EthereumPrograms.follower(fleet, anvil.url);
                Child gateway = EthereumPrograms.gateway(fleet)) {
            URI url = URI.create("http://127.0.0.1:" + fleet.settings().balancerPort());
            anvil.call("anvil_setCode", TOKEN, "0x" + Evm.logTransfers(1_500));
            mineBusy(anvil, 60);
            for (int i = 0; i < PONDERS_FINALITY; i++) {
                anvil.mine();
            }
            new FleetAnswers(url, anvil, new Random(1)).awaitTip();

            int port = FreePorts.findRange(1);
            try (Child ponder = EthereumPrograms.ponder(folder, url.resolve("/rpc"), port)) {
                awaitSameTotals(anvil, ponder, port);
                for (int depth : new int[] {1, 3, 6}) {
                    mineBusy(anvil, depth);
                    awaitSameTotals(anvil, ponder, port);
                    anvil.call("anvil_rollback", depth);
                    mineBusy(anvil, depth - 1);
                    anvil.mine();
                    anvil.mine();
                    awaitSameTotals(anvil, ponder, port);
                }
            }
        }
    }

    private static void mineBusy(Anvil anvil, int blocks) {
        for (int i = 0; i < blocks; i++) {
            anvil.send(Map.of("to", TOKEN, "gas", "0x400000"));
            anvil.mine();
        }
    }

    private static void awaitSameTotals(Anvil anvil, Child ponder, int port) {
        Map<String, Long> expected = new HashMap<>();
        for (JsonNode log : anvil.call("eth_getLogs", Map.of("fromBlock", "0x0", "address", TOKEN))) {
            expected.merge(
                    "0x" + log.at("/topics/2").stringValue().substring(26), ReplyFields.number(log, "data"), Long::sum);
        }
        await().atMost(Child.PATIENCE.multipliedBy(3))
                .pollInterval(Duration.ofMillis(300))
                .failFast(() -> assertThat(ponder.process().isAlive())
                        .as(ponder.output())
                        .isTrue())
                .ignoreExceptionsInstanceOf(IOException.class)
                .untilAsserted(() -> assertThat(received(port)).isEqualTo(expected));
    }

    private static Map<String, Long> received(int port) throws IOException {
        try (InputStream body =
                URI.create("http://127.0.0.1:" + port + "/received").toURL().openStream()) {
            return JSON.readValue(body, new TypeReference<>() {});
        }
    }
}
