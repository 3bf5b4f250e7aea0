package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.promises.HandLedger.Block;
import tipfleet.runtime.net.Ports;
import tipfleet.runtime.os.Resources;

/** P4 when the leader keeps its quorum and loses its replicas or its feed, again and again. */
@Tag("alone")
class CutOffLeaderIT {
    private static final Duration TIP_MOVES_WITHIN = Duration.ofSeconds(3);

    private final HandLedger ledger = new HandLedger();
    private final Resources open = new Resources();

    /** By the node that dials, and then by the coordinator node. */
    private final Map<String, Map<String, CuttableProxy>> proxies = new HashMap<>();

    private UpFleet fleet;
    private Block tip;

    @AfterEach
    void stop() {
        open.close();
    }

    @Test
    void eachCutCostsUnderThreeSecondsHoweverSoonItFollowsTheLast(@TempDir Path directory) throws Exception {
        fleet = open.add(new UpFleet(directory.resolve("fleet"), "--replicas", 5, "--ledger", "none"));
        List<String> replicas = fleet.ids("replica");
        for (String node :
                Stream.concat(replicas.stream(), Stream.of(fleet.feed())).toList()) {
            restartBehindProxies(node);
        }
        tip = ledger.first(0);
        fleet.publishAndAwaitTip(tip);
        assertAllServeTheTip();

        List<String> feed = List.of(fleet.feed());
        for (List<String> cutOff :
                List.of(replicas.subList(0, 3), replicas, replicas, replicas, replicas, feed, feed)) {
            String leader = fleet.leader();
            cutOff.forEach(node -> proxies.get(node).get(leader).cut());
            long cutAt = System.nanoTime();
            tip = ledger.after(tip);
            fleet.publishAndAwaitTip(tip);
            assertAllServeTheTip();

            assertThat(Duration.ofNanos(System.nanoTime() - cutAt))
                    .as("%s", cutOff)
                    .isLessThan(TIP_MOVES_WITHIN);
            for (String node : cutOff) {
                proxies.get(node).get(leader).heal();
            }
            Thread.sleep(Duration.ofSeconds(1));
        }
    }

    private void restartBehindProxies(String node) throws IOException {
        List<String> seats = new ArrayList<>();
        for (String coordinator : fleet.ids("coordinator")) {
            CuttableProxy proxy = open.add(
                    new CuttableProxy(Ports.internal(fleet.url(coordinator).getPort())));
            proxies.computeIfAbsent(node, _ -> new HashMap<>()).put(coordinator, proxy);
            seats.add(coordinator + "=127.0.0.1:" + (proxy.port() - Ports.internal(0)));
        }
        fleet.kill(node);
        fleet.restart(
                node,
                builder -> builder.command()
                        .set(builder.command().indexOf("--coordinators") + 1, String.join(",", seats)));
    }

    private void assertAllServeTheTip() {
        for (String replica : fleet.ids("replica")) {
            assertThat(fleet.query(replica, "/v1/tip").at("/block/hash")).isEqualTo(tip.hash());
        }
    }
}
