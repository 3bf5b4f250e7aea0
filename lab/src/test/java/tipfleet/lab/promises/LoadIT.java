package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.runtime.net.Mappers;
import tools.jackson.databind.JsonNode;

/** P1 and P2 under the synthetic ledger's forks, through the commands that measure a fleet. */
class LoadIT {
    private static final Path FORKING = Path.of("etc/workloads/paging-through-forks.yaml");

    @TempDir
    Path folder;

    @Test
    void theBenchmarkChecksEveryAnswerPrintsItsNumbersAndLeavesNothingBehind() throws Exception {
        var bench = Launcher.run(arguments(
                "bench --replicas 3 --rate 200 --duration 4s --warm-up 1s --search-steps 1 --search-step-time 1s",
                "--workload",
                FORKING,
                "--dir",
                folder));

        assertThat(bench.status()).as(bench.out() + bench.err()).isZero();
        assertThat(bench.out()).containsPattern("""
                post time: p50 [0-9]+ ms, p99 [1-9][0-9]* ms
                requests/s on one core behind a gateway: [0-9]+
                every answer right: yes
                wait, p99 in the worst 10 s: [0-9.]+ ms
                tip lag: p50 \\S+ ms, p99 \\S+ ms, with [0-9.]+% of replicas serving
                requests/s on one core: [0-9]+
                $""");
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void aBenchmarkTooBigForTheDiskStartsNothing() throws Exception {
        var bench = Launcher.run(arguments("bench --duration 700h --block-size 100MB --dir", folder));

        assertThat(bench.status()).isEqualTo(2);
        assertThat(bench.err()).contains("of disk");
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void twoClientsAndAResumedPublisherMergeIntoOneReport() throws Exception {
        Path fleet = folder.resolve("fleet");
        Path results = folder.resolve("results");
        try (var _ = new UpFleet(fleet, "--replicas", 2, "--coordinators", 1, "--ledger", "none")) {
            var first = Launcher.run("synthetic", "--dir", fleet, "--workload", FORKING, "--blocks", 5);
            assertThat(first.status()).as(first.err()).isZero();
            var others = new ArrayList<Process>();
            try {
                others.add(start(
                        "synthetic", "--dir", fleet, "--workload", FORKING, "--results", results.resolve("p.jsonl")));
                for (int k = 0; k < 2; k++) {
                    String client = "load --harsh --rate 200 --duration 5s --warm-up 1s --share " + k + "/2";
                    others.add(start(arguments(client, "--dir", fleet, "--results", results.resolve(k + ".jsonl"))));
                }
                assertThat(others.get(1).waitFor()).isZero();
                assertThat(others.get(2).waitFor()).isZero();
            } finally {
                others.forEach(process -> process.destroyForcibly().onExit().join());
            }
        }

        Path json = folder.resolve("report.json");
        var merge = Launcher.run("load", "merge", results, "--range", "first=0-2", "--json", json);

        assertThat(merge.out()).contains("first (0-2 s)", "by 2 clients: 0 wrong, 0 stale");
        JsonNode whole = Mappers.JSON.readTree(Files.readString(json)).path("whole");
        assertThat(whole.at("/counts/answered").asLong()).isBetween(1700L, 2300L);
        assertThat(whole.at("/tipLag/blocks").asInt()
                        + whole.at("/forkLag/blocks").asInt())
                .isPositive();
    }

    @Test
    void anExplorersListsEqualTheModelThroughForks() throws Exception {
        Path fleet = folder.resolve("fleet");
        Path explorer = Path.of("etc/workloads/explorer.yaml");
        try (var _ = new UpFleet(fleet, "--replicas", 2, "--coordinators", 1, "--ledger", "none")) {
            var first = Launcher.run("synthetic", "--dir", fleet, "--workload", explorer, "--blocks", 80);
            assertThat(first.status()).as(first.err()).isZero();
            Process publisher = start("synthetic", "--dir", fleet, "--workload", explorer);
            try {
                var load =
                        Launcher.run(arguments("load --rate 100 --duration 8s --dir", fleet, "--workload", explorer));

                assertThat(load.status()).as(load.out() + load.err()).isZero();
                assertThat(load.out()).contains(" 0 wrong, 0 stale");
            } finally {
                publisher.destroyForcibly().onExit().join();
            }
        }
    }

    private static Process start(Object... arguments) throws Exception {
        return Launcher.command(arguments)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    private static Object[] arguments(String words, Object... more) {
        return Stream.concat(Stream.of(words.split(" ")), Stream.of(more)).toArray();
    }
}
