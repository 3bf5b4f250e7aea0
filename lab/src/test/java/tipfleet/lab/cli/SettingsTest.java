package tipfleet.lab.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;

class SettingsTest {
    @TempDir
    Path folder;

    @Test
    void aFlagBeatsTheEnvironmentWhichBeatsTheFile() throws IOException {
        String file = write("replicas=1\nseed=1\nbase-port=1\n");

        CommandSpec up = parse(
                Map.of("TIPFLEET_SEED", "2", "TIPFLEET_BASE_PORT", "2"), "up", "--config", file, "--base-port", "3");

        assertThat(up.findOption("--replicas").<Integer>getValue()).isEqualTo(1);
        assertThat(up.findOption("--seed").<Long>getValue()).isEqualTo(2);
        assertThat(up.findOption("--base-port").<Integer>getValue()).isEqualTo(3);
    }

    @Test
    void aFileSavedOnWindowsMeansTheSame() throws IOException {
        String file = write("\uFEFFblock-size = 25 mb \r\n# a comment\r\n\r\nblock-interval: 1.5S\t\r\n");

        CommandSpec up = parse(Map.of("TIPFLEET_CONFIG", file), "up");

        assertThat(up.findOption("--block-size").<Long>getValue()).isEqualTo(25_000_000);
        assertThat(up.findOption("--block-interval").<Duration>getValue()).isEqualTo(Duration.ofMillis(1500));
    }

    @Test
    void aFileCanGiveTheRequiredOptions() throws IOException {
        String file = write("id=r\ndata=d\ncredentials=c\nport=7100\ncoordinators=c0=localhost:7000\n");

        assertThat(parse(Map.of(), "replica", "--config", file)
                        .findOption("--port")
                        .<Integer>getValue())
                .isEqualTo(7100);
    }

    @Test
    @Timeout(value = 30, threadMode = SEPARATE_THREAD)
    void theFileMayBeAPipe() throws Exception {
        String pipe = folder.resolve("pipe").toString();
        assertThat(new ProcessBuilder("mkfifo", pipe).start().waitFor()).isZero();
        new ProcessBuilder("sh", "-c", "printf 'replicas=2\\nseed=3\\n' >\"$0\"", pipe).start();

        CommandSpec up = parse(Map.of(), "up", "--config", pipe);

        assertThat(up.findOption("--replicas").<Integer>getValue()).isEqualTo(2);
        assertThat(up.findOption("--seed").<Long>getValue()).isEqualTo(3);
    }

    @Test
    void aKubernetesServiceNamedTipfleetDoesNotSetThePort() throws IOException {
        String file = write("id=r\ndata=d\ncredentials=c\nport=7100\ncoordinators=c0=localhost:7000\n");

        assertThat(parse(Map.of("TIPFLEET_PORT", "tcp://10.96.0.7:8080"), "replica", "--config", file)
                        .findOption("--port")
                        .<Integer>getValue())
                .isEqualTo(7100);
    }

    @Test
    void idleConnectionsOutlastACloudBalancersTenMinutesUnlessSetOtherwise() throws IOException {
        String file = write("id=r\ndata=d\ncredentials=c\nport=7100\ncoordinators=c0=localhost:7000\n");

        assertThat(parse(Map.of(), "replica", "--config", file)
                        .findOption("--idle-timeout")
                        .<Duration>getValue())
                .isGreaterThan(Duration.ofMinutes(10));
        assertThat(parse(Map.of("TIPFLEET_IDLE_TIMEOUT", "1h"), "replica", "--config", file)
                        .findOption("--idle-timeout")
                        .<Duration>getValue())
                .isEqualTo(Duration.ofHours(1));
    }

    @Test
    void aMisspeltOrBadSettingIsNamed() throws IOException {
        String misspelt = write("replcias=3\n");
        assertThatThrownBy(() -> parse(Map.of(), "up", "--config", misspelt))
                .isInstanceOf(ParameterException.class)
                .hasMessageContaining("replcias");

        String bad = write("block-size=big\n");
        assertThatThrownBy(() -> parse(Map.of(), "up", "--config", bad))
                .isInstanceOf(ParameterException.class)
                .hasMessageContaining("--block-size")
                .hasMessageContaining("25MB");
    }

    @Test
    void anOperatorsLineReplacesOneThatInitWroteButNotAnotherOfTheirOwn() throws IOException {
        String lines = """
            id=r
            data=/var/lib/tipfleet/replica
            credentials=c
            port=7100
            coordinators=c0=localhost:7000
            # `tipfleet init` rewrites the lines above, and keeps those below.
            data="/mnt/fast disk"
            """;

        assertThat(parse(Map.of(), "replica", "--config", write(lines))
                        .findOption("--data")
                        .<Path>getValue())
                .hasToString("/mnt/fast disk");
        assertThatThrownBy(() -> parse(Map.of(), "replica", "--config", write(lines + "data=again\n")))
                .hasMessageContaining("line 8 sets 'data' a second time");
    }

    @Test
    void publishTakesThePublishersFileWithTheFollowersLinesButNoMisspeltOne() throws IOException {
        String lines = "patience=7s\nrpc=http://localhost:8545\n";

        assertThat(parse(Map.of(), "publish", "--config", write(lines), "-")
                        .findOption("--patience")
                        .<Duration>getValue())
                .hasSeconds(7);
        assertThatThrownBy(() -> parse(Map.of(), "publish", "--config", write(lines + "prc=1\n"), "-"))
                .hasMessageContaining("prc");
    }

    @Test
    void backupAndExportTakeTheOperatorsFile() throws IOException {
        String lines = "credentials=.\ncoordinators=c0=localhost:7100\narchive-region=mars-1\n";

        for (CommandSpec command : List.of(
                parse(Map.of(), "backup", "--config", write(lines), "archive", "copy"),
                parse(Map.of(), "export", "--config", write(lines), "0x" + "11".repeat(32)))) {
            assertThat(command.findOption("--archive-region").<String>getValue())
                    .isEqualTo("mars-1");
        }
        assertThatThrownBy(() -> parse(Map.of(), "backup", "--config", write(lines + "prc=1\n"), "archive", "copy"))
                .hasMessageContaining("prc");
    }

    private String write(String text) throws IOException {
        return Files.writeString(Files.createTempFile(folder, "settings", ".conf"), text)
                .toString();
    }

    private static CommandSpec parse(Map<String, String> environment, String... args) {
        return LabMain.commandLine(environment).parseArgs(args).subcommand().commandSpec();
    }
}
