package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A fleet that release 0.4.0 wrote, taken through the changelog's steps. */
class UpgradeIT {
    /** Blocks this small are sealed 256 at a time. Until then, the order of the oldest is only on the replicas' disks. */
    private static final int BLOCKS_TO_FILL_A_SEGMENT = 110;

    @TempDir
    private Path directory;

    private List<JsonNode> blocks;
    private List<JsonNode> answers;

    @BeforeEach
    void unpack() throws Exception {
        GoldenFleet golden = GoldenFleet.unpack("0.4.0", directory);
        blocks = golden.blocks();
        answers = golden.answers();
    }

    @Test
    void upOpensTheFolderWholeAndTheArchiveAloneCanThenBringItBack() throws Exception {
        try (UpFleet fleet = new UpFleet(directory.resolve("fleet"), "--replicas", 2, "--ledger", "none")) {
            fleet.ids("replica").forEach(replica -> assertGivesTheRecordedAnswers(fleet, replica));
            JsonNode abandoned = abandonedTip();
            assertThat(Http.JSON.readTree(
                            fleet.export(abandoned.path("hash").asString()).out()))
                    .isEqualTo(abandoned);

            JsonNode tip = moveTheTipOn(fleet, BLOCKS_TO_FILL_A_SEGMENT);
            ArchiveFolder archive = new ArchiveFolder(fleet);
            archive.awaitBlocks(
                    blocks.stream().map(block -> block.path("hash").asString()).toList());
            archive.awaitSealedHistory();
            fleet.ids().forEach(fleet::kill);
            fleet.restoreFromTheArchive();

            assertThat(fleet.query("replica-0", "/v1/tip").json().at("/block/hash"))
                    .isEqualTo(tip.path("hash"));
            for (JsonNode recorded : answers) {
                String path = recorded.path("path").asString();
                JsonNode data =
                        Http.JSON.readTree(recorded.path("body").asString()).path("data");
                if (data.isObject() && !path.equals("/v1/tip")) {
                    assertHasAllOf(data, fleet.query("replica-0", path).json().path("data"), path);
                }
            }
            moveTheTipOn(fleet, 1);
        }
    }

    @Test
    void theFirstStartWaitsForEveryCoordinatorNodeAndALaterBackupOf040IsJustAnOldDisk() throws Exception {
        UpFleet fleet = new UpFleet(directory.resolve("fleet"), "--replicas", 2, "--ledger", "none");
        try (fleet) {
            Path pristine = stopAndPutTheFoldersBack(fleet);

            for (String node : List.of("coordinator-0", "coordinator-1", "feed-0", "replica-0", "replica-1")) {
                fleet.restart(node);
            }

            await().atMost(Http.PATIENCE)
                    .until(() -> fleet.alarmsOfRunningCoordinators()
                            .contains("needs every coordinator node; start coordinator-2"));
            await().during(Duration.ofSeconds(1))
                    .ignoreExceptionsInstanceOf(IOException.class)
                    .atMost(Http.PATIENCE)
                    .until(() ->
                            Http.get(fleet.url("replica-0").resolve("/v1/tip")).status() == 503);
            fleet.restart("coordinator-2");
            assertGivesTheRecordedAnswers(fleet, "replica-0");
            String tip = moveTheTipOn(fleet, 1).path("hash").asString();

            fleet.ids().forEach(fleet::kill);
            for (String node : List.of("coordinator-0", "coordinator-1")) {
                fleet.restoreData(node, pristine.resolve(node));
                fleet.restart(node);
            }
            fleet.awaitView("coordinator-0", view -> !view.path("leader").isNull());
            fleet.restart("replica-0");
            assertThat(fleet.query("replica-0", "/v1/tip").at("/block/hash")).isEqualTo(tip);
        }
    }

    @Test
    void answersSayWhereHistoryBeginsOnlyOnceEveryCoordinatorNodeAndAReplicaHaveRunTogether() throws Exception {
        try (UpFleet fleet = new UpFleet(directory.resolve("fleet"), "--replicas", 2, "--ledger", "none")) {
            stopAndPutTheFoldersBack(fleet);
            for (String node : fleet.ids("coordinator")) {
                fleet.restart(node);
            }
            for (String node : fleet.ids("coordinator")) {
                UpFleet.eventually(
                        () -> Http.get(fleet.url(node).resolve("/health/ready")).status(), status -> status == 200);
            }
            fleet.kill("coordinator-2");
            fleet.restart("replica-0");
            assertGivesTheRecordedAnswers(fleet, "replica-0", _ -> false);

            fleet.restart("coordinator-2");
            UpFleet.eventually(() -> fleet.query("replica-0", "/v1/blocks/0"), UpgradeIT::tellsHistoryFrom);

            assertGivesTheRecordedAnswers(fleet, "replica-0", _ -> true);
        }
    }

    /** The fleet's start was only to learn the nodes' commands. Returns the folder that the nodes' data were copied from. */
    private Path stopAndPutTheFoldersBack(UpFleet fleet) throws Exception {
        fleet.ids().forEach(fleet::kill);
        Path pristine = GoldenFleet.unpack("0.4.0", Files.createDirectory(directory.resolve("again")))
                .folder();
        new ArchiveFolder(fleet).empty();
        for (String node : fleet.ids()) {
            if (Files.exists(pristine.resolve(node))) {
                fleet.restoreData(node, pristine.resolve(node));
            }
        }
        return pristine;
    }

    private static boolean tellsHistoryFrom(Http answer) {
        return answer.text().contains("historyFrom");
    }

    /** The feature level may rise at any answer, but never falls again. */
    private void assertGivesTheRecordedAnswers(UpFleet fleet, String replica) {
        assertGivesTheRecordedAnswers(fleet, replica, UpgradeIT::tellsHistoryFrom);
    }

    private void assertGivesTheRecordedAnswers(UpFleet fleet, String replica, Predicate<Http> rises) {
        boolean risen = false;
        for (JsonNode recorded : answers) {
            String path = recorded.path("path").asString();
            Http answer = fleet.query(replica, path);
            assertThat(answer.status())
                    .as(path)
                    .isEqualTo(recorded.path("status").asInt());
            JsonNode expected = Http.JSON.readTree(recorded.path("body").asString());
            risen |= rises.test(answer);
            if (risen && answer.status() == 404) {
                tellWhereHistoryBegins(path, expected.path("error").asObject());
            }
            assertThat(risen || !tellsHistoryFrom(answer)).as(answer.text()).isTrue();
            assertHasAllOf(expected, answer.json(), path);
        }
    }

    /** Changes a recorded error as the rise of the feature level does. */
    private void tellWhereHistoryBegins(String path, ObjectNode error) {
        long first = blocks.getFirst().path("height").asLong();
        Matcher height = Pattern.compile("/v1/blocks/(\\d+)\\b").matcher(path);
        if (!height.lookingAt()) {
            error.put("historyFrom", first);
        } else if (Long.parseLong(height.group(1)) < first) {
            error.put("historyFrom", first);
            error.put("code", "before_first_block").put("message", "this fleet's history begins at block " + first);
        }
    }

    /** This release may add members to an object, and has cursors of its own. Nothing else may differ. */
    private static void assertHasAllOf(JsonNode recorded, JsonNode answer, String where) {
        if (recorded.isObject()) {
            for (Map.Entry<String, JsonNode> member : recorded.properties()) {
                JsonNode value = answer.path(member.getKey());
                if (member.getKey().equals("next")) {
                    assertThat(value.getNodeType())
                            .as(where)
                            .isEqualTo(member.getValue().getNodeType());
                } else {
                    assertHasAllOf(member.getValue(), value, where + " " + member.getKey());
                }
            }
        } else if (recorded.isArray()) {
            assertThat(answer.size()).as(where).isEqualTo(recorded.size());
            for (int i = 0; i < recorded.size(); i++) {
                assertHasAllOf(recorded.get(i), answer.get(i), where + " " + i);
            }
        } else {
            assertThat(answer.toString()).as(where).isEqualTo(recorded.toString());
        }
    }

    /** Posts the last block again, which is no conflict although its file may have an older format, and then empty ones. */
    private JsonNode moveTheTipOn(UpFleet fleet, int count) {
        assertThat(fleet.offer("", blocks.getLast()).status()).isEqualTo(202);
        for (int left = count - 1; left >= 0; left--) {
            JsonNode last = blocks.getLast();
            ObjectNode child = Http.JSON
                    .createObjectNode()
                    .put("height", last.path("height").asLong() + 1)
                    .put("hash", HandLedger.blockHash(blocks.size()))
                    .put("parent", last.path("hash").asString())
                    .put("time", last.path("time").asLong() + 2);
            child.putArray("transactions");
            child.putArray("accounts");
            blocks.add(child);
            assertThat(fleet.offer(left == 0 ? "?wait=tip" : "", child).status())
                    .isEqualTo(202);
        }
        return blocks.getLast();
    }

    /** The first block that the next one posted does not follow. */
    private JsonNode abandonedTip() {
        int index = 0;
        while (blocks.get(index + 1).path("parent").equals(blocks.get(index).path("hash"))) {
            index++;
        }
        return blocks.get(index);
    }
}
