package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.chaos.Sandbox;

/** A short {@code tipfleet chaos} run. For root, every kill is a power loss. */
@Tag("tools")
@Tag("alone")
class ChaosIT {
    private static final String SCRIPT = """
            kill replica for 5s + 1.3s pause leader for 4s
            deaf leader,replica for 5s
            stall replica for 4s + 0s delay follower for 4s by 100ms
            mute replica for 4s + 0s old-disk follower for 0s
            stop leader for 0s + 0s wipe feed for 0s + 0s damage replica for 0s
            pause all-but-one for 5s
            partition gateway,replica for 3s + 0s pause archive for 4s
            pause ledger + 0s kill all for 0s
            """;

    @TempDir
    Path directory;

    @Test
    void everyPromiseIsTestedAndKept() throws Exception {
        Path script = Files.writeString(directory.resolve("script.txt"), SCRIPT);
        Path run = directory.resolve("run");

        ProcessBuilder command = Launcher.command(
                "chaos",
                "--dir",
                run,
                "--script",
                script,
                "--replicas",
                3,
                "--rate",
                300,
                "--exports",
                2,
                "--power-loss=" + Sandbox.isRoot());
        // These nodes run as they would outside the suite.
        command.environment().remove("JAVA_OPTS");
        Launcher.Result chaos = Launcher.run(command);

        assertThat(chaos.status()).as("%s%s", chaos.err(), chaos.out()).isZero();
        assertThat(chaos.out()).doesNotContain("UNTESTED").contains("by the logs of 3 replicas");
        assertThat(run.resolve("timeline.html")).content().contains(" 8 nodes: serving");
        Launcher.Result again = Launcher.run("check", run.resolve("record"));
        assertThat(again.status()).isZero();
        assertThat(chaos.out()).startsWith(again.out());
    }

    /** The first deep fork comes after about 15 s, and the second after 30. The blocks have logs, and the load searches them. */
    @Test
    void deepForksAreFollowedAmongFaults() throws Exception {
        Path script = Files.writeString(directory.resolve("script.txt"), """
                3s kill replica for 3s + 8s pause leader for 3s
                partition replica for 5s + 3s kill feed for 1s
                pause archive for 2s + 1s kill follower for 2s
                """);

        Launcher.Result chaos = play(script, "--deep-forks", "--block-interval=100ms", "--tokens");

        assertThat(chaos.status()).as("%s%s", chaos.err(), chaos.out()).isZero();
        assertThat(chaos.err()).contains("followed a fork of 17 blocks");
    }

    /** A step of the feed's clock impairs nothing, and lets history grow until it is evicted. */
    @Test
    void aBucketThatThrottlesAndFailsBreaksNoPromise() throws Exception {
        Path script = Files.writeString(directory.resolve("script.txt"), """
                clock-step feed for 25s by 1s
                lossy archive for 8s + 2s kill leader for 2s
                clock-step feed for 6s by 1s
                """);

        Launcher.Result chaos = play(script, "--block-size=115KB");

        assertThat(chaos.status()).as("%s%s", chaos.err(), chaos.out()).isZero();
        assertThat(chaos.err()).containsPattern("throttled: [1-9][0-9]*, stray errors: [1-9]");
    }

    /** With no new blocks, only the replica's own word can take it out. */
    @Test
    void aReplicaWhoseDiskHangsRefusesPromptlyAndStopsBeingAHolder() throws Exception {
        Path script = Files.writeString(directory.resolve("script.txt"), """
                hung-disk replica-0 for 6s
                pause ledger + 1s hung-disk replica-1 for 8s
                """);
        Path run = directory.resolve("run");
        ProcessBuilder command =
                Launcher.command("chaos", "--dir", run, "--script", script, "--replicas", 3, "--rate", 300);

        Launcher.Result chaos = Launcher.run(command);

        assertThat(chaos.status()).as("%s%s", chaos.err(), chaos.out()).isZero();
        assertThat(chaos.out()).contains("hung-disk replica-0: let go after");
        assertThat(run.resolve("logs/replica-1.log"))
                .content()
                .containsSubsequence("refusing queries", "serving")
                .doesNotContain("a query thread is stuck");
    }

    @Test
    void aFolderThatHoldsAnythingIsLeftAlone() throws Exception {
        Files.writeString(directory.resolve("precious"), "data");

        Launcher.Result chaos = Launcher.run("chaos", "--dir", directory);

        assertThat(chaos.status()).isEqualTo(2);
        assertThat(chaos.err()).contains("is not empty");
        assertThat(directory.toFile().list()).containsExactly("precious");
    }

    private Launcher.Result play(Path script, String... options) throws Exception {
        List<Object> words = new ArrayList<>(List.of("chaos", "--dir", directory.resolve("run"), "--script", script));
        words.addAll(List.of("--replicas=3", "--rate=300", "--exports=2"));
        words.addAll(List.of(options));
        return Launcher.run(words.toArray());
    }
}
