package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.replica.Confirmation.Refusal;

/** A fleet whose history is several times its replicas' disks, under the load client's checks. */
class DiskBudgetIT {
    private static final long BUDGET_BYTES = 30_000_000;

    @Test
    void theBudgetIsNeverPassedAndAFleetOfWipedReplicasComesBackFromTheArchive(@TempDir Path folder) throws Exception {
        try (UpFleet fleet = new UpFleet(
                folder.resolve("fleet"),
                "--replicas",
                2,
                "--coordinators",
                1,
                "--block-size",
                "200KB",
                "--block-interval",
                "50ms",
                "--disk-budget",
                BUDGET_BYTES)) {
            String firstBlock =
                    UpFleet.eventually(() -> firstBlockOverRpc(fleet), body -> body.contains("transactions"));
            await().atMost(Duration.ofMinutes(3))
                    .pollInterval(Duration.ofMillis(50))
                    .until(() -> {
                        assertThat(bytesIn(fleet.data("replica-0"))).isLessThanOrEqualTo(BUDGET_BYTES);
                        return bytesIn(fleet.directory().resolve("archive/blocks")) > 2 * BUDGET_BYTES;
                    });
            assertEveryAnswerIsRight(fleet);

            for (String replica : fleet.ids("replica")) {
                fleet.kill(replica);
                fleet.wipe(replica);
            }
            for (String replica : fleet.ids("replica")) {
                fleet.restart(replica);
            }
            fleet.ids("replica").forEach(replica -> fleet.query(replica, "/v1/tip"));
            assertEveryAnswerIsRight(fleet);
            assertThat(await().atMost(Http.PATIENCE).until(() -> firstBlockOverRpc(fleet), body -> !isLate(body)))
                    .isEqualTo(firstBlock);
        }
    }

    /** A replica that is late with a block refuses, as P3 says. No other refusal or failure is asked again. */
    private static boolean isLate(String body) {
        return body.contains(Refusal.CATCHING_UP.message()) || body.contains(Refusal.BENCHED.message());
    }

    private static void assertEveryAnswerIsRight(UpFleet fleet) throws IOException, InterruptedException {
        Launcher.Result load = fleet.run("load", "--harsh", "--rate", 200, "--duration", "3s", "--warm-up", "1s");
        assertThat(load.status()).as(load.out() + load.err()).isZero();
        assertThat(load.out()).contains(" 0 failed", "0 wrong, 0 stale");
    }

    private static String firstBlockOverRpc(UpFleet fleet) throws IOException, InterruptedException {
        String call = "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"eth_getBlockByNumber\",\"params\":[\"0x2\",true]}";
        return Http.send(HttpRequest.newBuilder(fleet.url("replica-0").resolve("/rpc"))
                        .POST(HttpRequest.BodyPublishers.ofString(call)))
                .text();
    }

    /** Files come and go meanwhile, so it lists and measures with calls that do not mind. */
    private static long bytesIn(Path path) {
        String[] names = path.toFile().list();
        return names == null
                ? path.toFile().length()
                : Stream.of(names)
                        .mapToLong(name -> bytesIn(path.resolve(name)))
                        .sum();
    }
}
