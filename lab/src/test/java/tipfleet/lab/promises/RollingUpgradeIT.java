package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.lab.check.CheckReport;
import tipfleet.lab.promises.HandLedger.Block;
import tipfleet.lab.record.Publication;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.storage.archive.ArchiveKeys;
import tools.jackson.databind.JsonNode;

/** Release 0.8.0, built from this repository's history, is replaced one node at a time while blocks come and clients read. */
class RollingUpgradeIT {
    private static final String RELEASE = "4c771d62";
    private static final String HOME = Launcher.HOME.toString();

    /** Enough for a segment to be sealed while the two releases run together. */
    private static final int BLOCKS_AFTER_EACH_NODE = 45;

    @TempDir
    private static Path released;

    private final HandLedger ledger = new HandLedger();

    private UpFleet fleet;
    private Readers readers;

    @BeforeAll
    static void buildTheRelease() throws Exception {
        String script = "git -C \"$0\" archive " + RELEASE + " | tar -x && ./tipfleet --version";
        Launcher.Result build = Launcher.run(new ProcessBuilder("sh", "-c", script, HOME).directory(released.toFile()));
        assertThat(build.out()).as(build.err()).contains("0.8.0");
    }

    /** The clients ask the one gateway, so that is replaced while they are not at work. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noPromiseIsBrokenInEitherOrder(boolean frontsFirst, @TempDir Path directory) throws Exception {
        try (var running = new UpFleet(
                        released, directory.resolve("fleet"), List.of("--replicas", 3, "--ledger", "none"));
                var reading = new Readers(directory.resolve("record"), List.of(running.url("gateway-0")), ledger)) {
            fleet = running;
            readers = reading;
            Block tip = publish(ledger.first(0), "?wait=tip");
            fleet.ids("replica").forEach(replica -> fleet.query(replica, "/v1/tip"));
            if (frontsFirst) {
                upgrade("gateway-0");
            }
            fleet.query("gateway-0", "/v1/tip");
            readers.start();
            List<String> roles = List.of("replica", "feed", "coordinator");
            for (String role : frontsFirst ? roles : roles.reversed()) {
                for (String node : fleet.ids(role)) {
                    if (node.equals("coordinator-2")) {
                        assertAnswersPollsAfterARestart(node);
                    }
                    upgrade(node);
                    tip = growAndFork(tip);
                }
            }
            if (frontsFirst) {
                awaitTheRise();
                tip = growAndFork(tip);
            } else {
                assertThat(level()).as("beside the old gateway").isEqualTo(FeatureLevel.TWO);
            }
            CheckReport report = readers.stopAndCheck();
            assertThat(report.anyBroken()).as(report.toString()).isFalse();

            upgrade("gateway-0");
            awaitTheRise();
            new ArchiveFolder(fleet).awaitBlocks(tip);
            new ArchiveFolder(fleet).awaitSealedHistory();
            UpFleet.eventually(
                    () -> Files.readString(directory.resolve("fleet/archive").resolve(ArchiveKeys.MARKER)),
                    marker -> marker.startsWith("tipfleet archive " + FeatureLevel.SUPPORTED));
            for (String role : roles) {
                // Each node hears of the level, and replaces the old release's label, in its own time.
                File folder = fleet.data(fleet.ids(role).getFirst()).toFile();
                UpFleet.eventually(
                        () -> List.of(folder.list()),
                        names -> names.stream().noneMatch(name -> name.startsWith("tipfleet+4+")));
            }
            fleet.ids().forEach(fleet::kill);
            assertTheOldReleaseRefusesTheFolders();
            assertTheOldToolsRefuse(directory.resolve("fleet/archive"), tip, directory.resolve("copy"));
            fleet.restoreFromTheArchive(this::ofThisRelease);
            assertThat(fleet.query("replica-0", "/v1/tip").at("/block/hash")).isEqualTo(tip.hash());
            assertThat(fleet.export("--chain", tip.hash()).out().lines().count())
                    .isEqualTo(tip.height() + 1);
        }
    }

    /** The old release first reads the clocks of its peers, which are both new. */
    private void assertAnswersPollsAfterARestart(String node) throws Exception {
        restart(node, _ -> {});
        fleet.awaitView(
                "coordinator-0",
                view -> view.path("coordinators")
                        .valueStream()
                        .allMatch(seat -> List.of("leader", "follower")
                                .contains(seat.path("role").asString())));
        fleet.pause("coordinator-0");
        fleet.query("gateway-0", "/v1/tip");
        fleet.resume("coordinator-0");
    }

    private void awaitTheRise() {
        UpFleet.eventually(this::level, level -> level == FeatureLevel.SUPPORTED);
    }

    private int level() {
        return fleet.awaitView("coordinator-0", _ -> true).path("featureLevel").asInt();
    }

    private void assertTheOldReleaseRefusesTheFolders() throws Exception {
        for (String role : List.of("replica", "feed", "coordinator")) {
            JsonNode command = fleet.node(fleet.ids(role).getFirst()).path("command");
            Launcher.Result old = Launcher.run(new ProcessBuilder(
                    command.valueStream().map(JsonNode::asString).toList()));
            assertThat(old.err()).as(role).contains("is of another format");
        }
    }

    private static void assertTheOldToolsRefuse(Path archive, Block tip, Path copy) throws Exception {
        String old = released.resolve("tipfleet").toString();
        Launcher.Result backup = Launcher.run(new ProcessBuilder(old, "backup", archive.toString(), copy.toString()));
        assertThat(backup.status()).isNotZero();
        assertThat(backup.err()).contains("a newer tipfleet wrote it");
        Launcher.Result export =
                Launcher.run(new ProcessBuilder(old, "export", "--archive", archive.toString(), "--chain", tip.hash()));
        assertThat(export.status()).isNotZero();
        assertThat(export.err()).contains("a later release wrote it");
    }

    private void upgrade(String node) throws Exception {
        restart(node, this::ofThisRelease);
    }

    private void restart(String node, Consumer<ProcessBuilder> adjust) throws Exception {
        fleet.terminate(node);
        fleet.restart(node, adjust);
        UpFleet.eventually(
                () -> Http.get(fleet.url(node).resolve("/health/ready")).status(), status -> status == 200);
    }

    private void ofThisRelease(ProcessBuilder node) {
        node.command().replaceAll(word -> word.replace(released.toString(), HOME));
    }

    private Block growAndFork(Block from) {
        Block tip = from;
        for (int i = 1; i <= BLOCKS_AFTER_EACH_NODE; i++) {
            tip = publish(ledger.after(tip), i == BLOCKS_AFTER_EACH_NODE ? "?wait=tip" : "");
        }
        Block staged = publish(ledger.after(tip.ancestor(2)), "?head=false");
        tip = publish(ledger.after(staged), "?wait=tip");
        readers.awaitAnswers(20);
        return tip;
    }

    private Block publish(Block block, String query) {
        readers.note(block, Publication.Stage.OFFERED);
        Http reply = fleet.offer(query, block);
        assertThat(reply.status()).as(reply.text()).isEqualTo(202);
        readers.note(block, Publication.Stage.ACCEPTED);
        return block;
    }
}
