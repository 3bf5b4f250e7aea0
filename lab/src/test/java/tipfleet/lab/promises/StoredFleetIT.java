package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.runtime.os.Folders;
import tools.jackson.databind.JsonNode;

/** The folders, the archive and a backup that an earlier release wrote, with sealed and merged history. */
@ParameterizedClass
@ValueSource(strings = {"0.5.0", "0.6.0", "0.7.0", "0.8.0"})
class StoredFleetIT {
    private static final int BACKED_UP_HEIGHT = 292;

    /** The starting states of the fleets that imported their past, by height, as an export marks them. */
    private static final Map<String, String> STATES = Map.of("0.7.0", """
            {"100": {"stateBegins": true}}""", "0.8.0", """
            {"30": {"stateBegins": true, "stateFrom": 31}, "31": {"statePart": 1},
             "60": {"stateBegins": true}, "100": {"stateBegins": true}}""");

    @Parameter
    private String release;

    @TempDir
    private Path directory;

    private GoldenFleet golden;

    @BeforeEach
    void unpack() throws Exception {
        golden = GoldenFleet.unpack(release, directory);
    }

    @Test
    void theFoldersOpenWholeAndTheArchiveAloneGivesTheSameAnswers() throws Exception {
        try (UpFleet fleet = up()) {
            fleet.ids("replica").forEach(replica -> assertGivesTheRecordedAnswers(fleet, replica));

            fleet.ids().forEach(fleet::kill);
            fleet.restoreFromTheArchive();

            assertGivesTheRecordedAnswers(fleet, "replica-0");
            assertExportsAllUpTo(fleet, golden.blocks().getLast());
        }
    }

    @Test
    void theArchiveIsBoundThoughNoBlockComesAndOnlyARestoreLetsAnOldBackupTakeItsPlace() throws Exception {
        try (UpFleet fleet = up()) {
            new ArchiveFolder(fleet).awaitLogHash();
            fleet.awaitView(fleet.leader(), view -> view.path("featureLevel").asInt() == FeatureLevel.SUPPORTED);
            assertGivesTheRecordedAnswers(fleet, "replica-1");

            fleet.ids().forEach(fleet::kill);
            fleet.restoreFromTheArchive();
            assertGivesTheRecordedAnswers(fleet, "replica-0");

            Files.move(golden.folder().resolve("archive"), directory.resolve("lost"));
            Files.move(directory.resolve("backup"), golden.folder().resolve("archive"));
            Launcher.Result claim = fleet.run("restore");
            if (release.equals("0.5.0")) {
                assertThat(claim.err()).contains("may have what release 0.5.0 stored");
                assertThat(claim.status()).isNotZero();
            } else {
                assertThat(claim.out()).as(claim.err()).contains("Restored");
            }
        }
    }

    @Test
    void aBackupIsRestoredAndTakesTheLaterBlocksAgain() throws Exception {
        try (UpFleet fleet = up()) {
            fleet.ids().forEach(fleet::kill);
            Folders.delete(golden.folder().resolve("archive"));
            Files.move(directory.resolve("backup"), golden.folder().resolve("archive"));
            fleet.restoreFromTheArchive("--force");

            JsonNode tip = fleet.query("replica-0", "/v1/tip").json().path("block");
            assertThat(tip.path("height").asInt()).isEqualTo(BACKED_UP_HEIGHT);
            List<JsonNode> later = golden.blocks().stream()
                    .dropWhile(block -> !block.path("hash").equals(tip.path("hash")))
                    .toList();
            assertExportsAllUpTo(fleet, later.getFirst());
            for (JsonNode block : later) {
                long height = block.path("height").asLong();
                String query = "?wait=tip&safe=%d&finalized=%d".formatted(height - 20, height - 40);
                assertThat(fleet.offer(query, block).status()).isEqualTo(202);
            }

            assertGivesTheRecordedAnswers(fleet, "replica-1");
        }
    }

    private UpFleet up() throws Exception {
        return new UpFleet(golden.folder(), "--replicas", 2, "--ledger", "none");
    }

    private void assertGivesTheRecordedAnswers(UpFleet fleet, String replica) {
        for (JsonNode recorded : golden.answers()) {
            String path = recorded.path("path").asString();
            assertThat(fleet.query(replica, path))
                    .as(path)
                    .hasToString(recorded.path("status") + " "
                            + recorded.path("body").asString());
        }
    }

    /** The chain as a whole, and one tip that was abandoned long before. */
    private void assertExportsAllUpTo(UpFleet fleet, JsonNode tip) throws Exception {
        List<JsonNode> chain = new ArrayList<>(List.of(tip));
        for (JsonNode block : golden.blocks().reversed()) {
            if (block.path("hash").equals(chain.getFirst().path("parent"))) {
                chain.addFirst(block);
            }
        }
        JsonNode abandoned = golden.blocks().stream()
                .filter(block -> !chain.contains(block))
                .findFirst()
                .orElseThrow();

        Launcher.Result exported = fleet.export("--chain", tip.path("hash").asString());
        chain.forEach(block ->
                block.asObject().put("stateBegins", block.path("height").asLong() == 0));
        JsonNode states = Http.JSON.readTree(STATES.getOrDefault(release, "{}"));
        states.forEachEntry((height, marks) ->
                chain.get(Integer.parseInt(height)).asObject().setAll(marks.asObject()));
        assertThat(exported.out().lines().map(Http.JSON::readTree).toList().equals(chain))
                .as("the exported chain is the published one; " + exported.err())
                .isTrue();
        assertThat(Http.JSON.readTree(
                        fleet.export(abandoned.path("hash").asString()).out()))
                .isEqualTo(abandoned);
    }
}
