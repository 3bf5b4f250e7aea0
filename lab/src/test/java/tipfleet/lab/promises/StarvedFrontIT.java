package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.fleet.Cores;
import tipfleet.testing.KnownIssue;

/** Known issues of fronts that have no processor time to spare. They need four cores to themselves: give {@code -Doverload=true}. */
@Tag("tools")
@Tag("alone")
@EnabledIfSystemProperty(named = "overload", matches = "true")
class StarvedFrontIT {
    @TempDir
    Path directory;

    @Test
    void aFleetThatStartsColdOnFewCoresRefusesWithinTwoSeconds() throws Exception {
        String verdict = chaosOnFourCores("kill all for 0s\n".repeat(2), "--replicas", 8, "--rate", 300);

        KnownIssue.mayShow(() -> assertThat(verdict).doesNotContain("kept a client waiting"));
    }

    @Test
    void mostReplicasReturningAtOnceOnFewCoresBreakNoPromise() throws Exception {
        String script = "kill replica-0,replica-1,replica-2,replica-3,replica-4,replica-5 for 25s\n";

        String verdict = chaosOnFourCores(script, "--replicas", 10, "--rate", 1000);

        KnownIssue.mayShow(() -> assertThat(verdict).contains("No violation"));
    }

    @Test
    void aReplicaThatClientsKeepBusyIsNotBenched() throws Exception {
        Path home = directory.resolve("fleet");
        int last = Cores.last();
        try (UpFleet fleet = new UpFleet(home, "--replicas", 3, "--block-size", "25MB", "--block-interval", "2s")) {
            fleet.kill("replica-0");
            fleet.restart("replica-0", process -> confine(process, last, last));
            UpFleet.eventually(() -> fleet.query("replica-0", "/v1/tip").status(), status -> status == 200);
            double before = refusedAsBenched(fleet);
            ProcessBuilder load = Launcher.command(
                    "load",
                    "--harsh",
                    "--urls",
                    fleet.url("replica-0"),
                    "--rate",
                    25_000,
                    "--warm-up",
                    "1s",
                    "--duration",
                    "60s");
            confine(load, last - 3, last - 1);

            Launcher.Result result = Launcher.run(load);

            assertThat(result.status()).as(result.err()).isIn(0, 1);
            double after = refusedAsBenched(fleet);
            KnownIssue.mayShow(() -> assertThat(after).as("refusals as benched").isEqualTo(before));
        }
    }

    /** Whatever else breaks, no answer may be wrong or old. */
    private String chaosOnFourCores(String episodes, Object... options) throws Exception {
        Path script = Files.writeString(directory.resolve("script.txt"), episodes);
        ProcessBuilder command = Launcher.command(Stream.concat(
                        Stream.of("chaos", "--dir", directory.resolve("run"), "--script", script), Stream.of(options))
                .toArray());
        command.environment().remove("JAVA_OPTS");
        confine(command, Cores.last() - 3, Cores.last());

        Launcher.Result chaos = Launcher.run(command);

        assertThat(chaos.out()).as(chaos.err()).containsPattern("P1 +KEPT").containsPattern("P2 +KEPT");
        return chaos.out();
    }

    private static double refusedAsBenched(UpFleet fleet) {
        String name = "tipfleet_query_refusals_total{reason=\"benched\"} ";
        return fleet.query("replica-0", "/metrics")
                .text()
                .lines()
                .filter(line -> line.startsWith(name))
                .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
                .sum();
    }

    private static void confine(ProcessBuilder process, int firstCore, int lastCore) {
        process.command(
                Stream.concat(Stream.of("taskset", "-c", firstCore + "-" + lastCore), process.command().stream())
                        .toList());
    }
}
