package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.lab.promises.UpFleet.eventually;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.promises.HandLedger.Block;
import tipfleet.runtime.os.Folders;

/** A test network is reset: the fleet is made again with the same credentials, and one replica keeps its old folder. */
class StrayIT {
    private static final String STRAY = "replica-0";

    @Test
    void replicaOfTheOldFleetStaysOutAndSaysWhy(@TempDir Path directory) throws Exception {
        HandLedger ledger = new HandLedger();
        try (var fleet =
                new UpFleet(directory.resolve("fleet"), "--replicas", 3, "--coordinators", 1, "--ledger", "none")) {
            Block first = ledger.first(0);
            fleet.publishAndAwaitTip(first);
            fleet.publishBranch(ledger, first, 5);
            fleet.stop();

            for (String node : fleet.ids()) {
                if (!node.equals(STRAY)) {
                    Folders.delete(fleet.data(node));
                }
            }
            Folders.delete(fleet.directory().resolve("archive"));
            fleet.restart("coordinator-0", "--create");
            eventually(() -> fleet.isRunning("coordinator-0"), running -> !running);
            fleet.up();
            Block other = ledger.first(0);
            fleet.publishAndAwaitTip(other);

            eventually(
                    () -> Files.readString(fleet.directory().resolve("logs/" + STRAY + ".log")),
                    log -> log.contains("If this node is the stray"));
            assertThat(Http.get(fleet.url(STRAY).resolve("/v1/tip")).status()).isEqualTo(503);
            assertThat(fleet.query("replica-1", "/v1/tip").text()).contains(other.hash());

            fleet.kill(STRAY);
            fleet.wipe(STRAY);
            fleet.restart(STRAY);
            assertThat(fleet.query(STRAY, "/v1/tip").text()).contains(other.hash());
        }
    }

    @Test
    void gatewayThatIsGivenOneSeatOfThreeAnswersNothingAndSaysWhy(@TempDir Path directory) throws Exception {
        try (var fleet = new UpFleet(directory.resolve("fleet"), "--replicas", 1, "--ledger", "none")) {
            fleet.publishAndAwaitTip(new HandLedger().first(0));
            fleet.kill("gateway-0");
            fleet.restart(
                    "gateway-0",
                    builder -> builder.command().replaceAll(word -> word.replaceFirst(",coordinator-1=.*", "")));

            eventually(
                    () -> Http.get(fleet.url("gateway-0").resolve("/v1/tip")).status() == 503
                            ? Files.readString(directory.resolve("gateway-0.restarted.log"))
                            : "it answers",
                    log -> log.contains("but --coordinators has [coordinator-0]"));
            assertThat(Http.get(fleet.url("gateway-0").resolve("/v1/tip")).status())
                    .isEqualTo(503);
        }
    }

    @Test
    void folderOfTheLastReleaseWithAnotherChainNeverTakesTheFleetsId(@TempDir Path directory) throws Exception {
        Path home = directory.resolve("fleet");
        String golden = "lab/src/test/resources/release-0.4.0/fleet.tar.gz";
        Process unpack = new ProcessBuilder("tar", "-xzf", golden, "-C", directory.toString()).start();
        assertThat(unpack.waitFor()).isZero();
        Path old = Files.move(home.resolve(STRAY), directory.resolve("old"));
        try (var fleet = new UpFleet(home, "--replicas", 2, "--ledger", "none")) {
            fleet.stop();
            for (String node : fleet.ids()) {
                Folders.delete(fleet.data(node));
            }
            Folders.delete(home.resolve("archive"));
            Files.move(old, fleet.data(STRAY));
            for (String node : fleet.ids("coordinator")) {
                fleet.restart(node, "--create");
                eventually(() -> fleet.isRunning(node), running -> !running);
            }
            fleet.up();
            Block first = new HandLedger().first(0);
            fleet.publishAndAwaitTip(first);

            eventually(
                    () -> Files.readString(home.resolve("logs/" + STRAY + ".log")),
                    log -> log.contains("not known to be on the chain"));
            assertThat(Http.get(fleet.url(STRAY).resolve("/v1/tip")).status()).isEqualTo(503);
            assertThat(fleet.query("replica-1", "/v1/tip").text()).contains(first.hash());
            assertThat(fleet.data(STRAY)).isDirectoryContaining("glob:**/tipfleet+1+*");
        }
    }
}
