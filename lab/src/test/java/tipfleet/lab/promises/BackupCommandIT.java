package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.storage.archive.ArchiveKeys;
import tools.jackson.databind.JsonNode;

/** {@code etc/backup-archive}, from a stopped fleet's archive onto a copy that is 21 heights older. */
class BackupCommandIT {
    @TempDir
    private Path directory;

    private List<JsonNode> blocks;
    private Path live;
    private Path copy;

    @BeforeEach
    void unpack() throws Exception {
        GoldenFleet golden = GoldenFleet.unpack("0.5.0", directory);
        blocks = golden.blocks();
        live = golden.folder().resolve("archive");
        copy = directory.resolve("backup");
    }

    @Test
    void aNewCopyHasEveryBlockAndOneRecord() throws Exception {
        copy = directory.resolve("new");

        assertEnds(0, backUp(live, copy));

        assertRestoresToTheLastTip();
        assertThat(sizes(copy.resolve("blocks"))).isEqualTo(sizes(live.resolve("blocks")));
        assertThat(sizes(copy.resolve("records"))).hasSize(1);
        assertThat(live.resolve(ArchiveKeys.HOLD)).doesNotExist();
    }

    @Test
    @Tag("tools")
    void rclonePathsWorkOnBothSides() throws Exception {
        assertEnds(0, backUp(":local:" + live, ":local:" + copy));

        assertRestoresToTheLastTip();
    }

    @Test
    void withoutItsTipsBlockItFailsAndKeepsTheLastRestorePoint() throws Exception {
        Map<String, Long> records = sizes(copy.resolve("records"));
        Files.delete(file(live, blocks.getLast()));

        assertEnds(1, backUp(live, copy));

        assertThat(sizes(copy.resolve("records"))).isEqualTo(records);
        assertThat(live.resolve(ArchiveKeys.HOLD)).doesNotExist();
    }

    @Test
    void filesThatAnInterruptedBackupLeftCutShortAreRepaired() throws Exception {
        cut(file(copy, blocks.get(5)));
        cut(mergedHeaders(copy));

        assertEnds(0, backUp(live, copy));

        assertRestoresToTheLastTip();
    }

    @Test
    void damageInTheArchiveDoesNotReachTheCopy() throws Exception {
        cut(file(live, blocks.get(5)));
        Files.delete(mergedHeaders(live));

        assertEnds(0, backUp(live, copy));

        assertRestoresToTheLastTip();
    }

    @Test
    void anOldBlockThatBothLackIsNamedAndBlocksNoBackup() throws Exception {
        JsonNode lost = blocks.get(5);
        Files.delete(file(copy, lost));
        Path damaged = file(live, lost);
        Files.write(damaged, new byte[(int) Files.size(damaged)]);

        Launcher.Result result = backUp(live, copy);

        assertEnds(1, result);
        assertThat(result.err()).contains(lost.path("hash").asString().substring(0, 10));
        assertThat(newestRecord(copy)).isEqualTo(newestRecord(live));
    }

    @Test
    void aDamagedMergeOfHeadersDoesNotHideTheCopysSoundRuns() throws Exception {
        // The copy goes back to before that merge: it has the segments' runs, and a catalog that names them.
        Files.delete(mergedHeaders(copy));
        Path catalogs = copy.resolve("catalogs");
        for (String newer : sizes(catalogs).headMap(sizes(catalogs).lastKey()).keySet()) {
            Files.delete(catalogs.resolve(newer));
        }
        Map<String, Long> before = sizes(catalogs);
        cut(mergedHeaders(live));

        assertEnds(1, backUp(live, copy));

        assertThat(sizes(catalogs)).isEqualTo(before);
    }

    @Test
    void argumentsTheWrongWayRoundAreRefused() throws Exception {
        assertRefused(copy, live);
    }

    @Test
    void aCopyOnWhichAFleetHasRunIsRefusedEvenIfItIsBehind() throws Exception {
        Files.createFile(copy.resolve(ArchiveKeys.claim(2, "0123456789abcdef")));

        assertRefused(live, copy);
    }

    @Test
    void anotherFleetsCopyIsRefused() throws Exception {
        Files.writeString(copy.resolve(ArchiveKeys.MARKER), "tipfleet archive 1\nfleet 0123456789abcdef\n");

        assertRefused(live, copy);
    }

    private static void assertRefused(Path from, Path to) throws Exception {
        Map<String, Long> before = sizes(to);

        assertEnds(2, backUp(from, to));

        assertThat(sizes(to)).isEqualTo(before);
    }

    private void assertRestoresToTheLastTip() throws Exception {
        assertThat(newestRecord(copy)).isEqualTo(newestRecord(live));
        JsonNode tip = blocks.getLast();
        Launcher.Result export = Launcher.run(
                "export", "--archive", copy, "--chain", tip.path("hash").asString());
        assertEnds(0, export);
        assertThat(export.out().lines().count()).isEqualTo(tip.path("height").asLong() + 1);
    }

    private static void assertEnds(int status, Launcher.Result result) {
        assertThat(result.status()).as(result.err()).isEqualTo(status);
    }

    private static Launcher.Result backUp(Object from, Object to) throws Exception {
        ProcessBuilder command = new ProcessBuilder("etc/backup-archive", from.toString(), to.toString());
        command.environment().put("UPLOAD_SECONDS", "1");
        return Launcher.run(command);
    }

    private static void cut(Path file) throws IOException {
        Files.write(file, new byte[100]);
    }

    private static String newestRecord(Path archive) throws IOException {
        return sizes(archive.resolve("records")).firstKey();
    }

    private static Path file(Path archive, JsonNode block) throws IOException {
        return find(archive, block.path("hash").asString().substring(2));
    }

    private static Path mergedHeaders(Path archive) throws IOException {
        return find(archive, "BLOCKS-0000000000000000-00000000000000ff");
    }

    private static Path find(Path archive, String text) throws IOException {
        return archive.resolve(sizes(archive).keySet().stream()
                .filter(key -> key.contains(text))
                .findFirst()
                .orElseThrow());
    }

    private static SortedMap<String, Long> sizes(Path folder) throws IOException {
        SortedMap<String, Long> sizes = new TreeMap<>();
        try (Stream<Path> all = Files.walk(folder)) {
            all.filter(Files::isRegularFile)
                    .forEach(file -> sizes.put(
                            folder.relativize(file).toString(), file.toFile().length()));
        }
        return sizes;
    }
}
