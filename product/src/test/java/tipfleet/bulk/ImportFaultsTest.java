package tipfleet.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tipfleet.bulk.ImportProcess.NEVER;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.coordinator.node.FleetFounding;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.FakeObjectStore;

/** Imports that are killed, paused, repeated, corrected and run at once. */
class ImportFaultsTest extends ImportFixture {
    private static final String FIRST_RUN = "put runs/";
    private static final List<String> CALLS = List.of(
            "put imports/1/manifests/",
            "put blocks/",
            "put imports/1/contents/",
            FIRST_RUN,
            "delete runs/",
            "put imports/1/decisions/",
            "put catalogs/",
            "put records/",
            "delete staged/");

    /** The first blocks of the ledger. In a faulty one, a block has other content under the same hash. */
    private record Ledger(int length, boolean faulty) {}

    private static final Ledger SHORT = new Ledger(18, false);
    private static final Ledger LONG = new Ledger(24, false);
    private static final Ledger FAULTY = new Ledger(24, true);
    private static final List<Ledger> LEDGERS = List.of(SHORT, LONG, FAULTY);

    @Test
    void aSecondImportOrAFoundingIsRefusedAndChangesNothing() throws IOException {
        try (var _ = new ImportClaim(archive, new ImportShare(1, 2), silence)) {
            List<String> before = archive.keys();
            silence = Duration.ofSeconds(20);

            assertRefused("another import is running .* as share 1/2", file("a", lines(0, 5)));
            assertThatThrownBy(() -> FleetFounding.create(new Archive(archive, () -> null)))
                    .hasMessageContaining("has not finished");
            assertThat(archive.keys()).isEqualTo(before);
        }
    }

    @Test
    void aFoundingThatOvertakesAnImportsClaimStopsIt() throws IOException {
        ImportProcess late = start(SHORT, ImportShare.WHOLE, "put imports/", 0).halted();
        FleetFounding.create(new Archive(archive, () -> null));

        assertThat(late.error()).contains("was created on it");
        assertThat(archive.keys()).noneMatch(key -> key.startsWith(ArchiveKeys.IMPORTS));
    }

    @Test
    void anImportThatOvertakesAFoundingStopsIt() throws IOException {
        ImportProcess founder = new ImportProcess(
                        archive, "put foundings/", 0, store -> FleetFounding.create(new Archive(store, () -> null)))
                .halted();
        ImportProcess early = start(SHORT, ImportShare.WHOLE, FIRST_RUN, 0).halted();

        assertThat(founder.error()).contains("has not finished");
        assertThat(early.error()).isEmpty();
        assertHolds(SHORT);
    }

    @Test
    void aPausedImportDeletesNoRunOfTheOneThatReplacedIt() throws IOException {
        ImportProcess paused = start(new Ledger(24, false), ImportShare.WHOLE, "delete runs/", 0)
                .halted();
        Ledger half = new Ledger(20, false);

        assertThat(start(half, ImportShare.WHOLE, NEVER, 0).error()).isEmpty();

        assertThat(paused.error()).contains("another import has taken over");
        assertHolds(half);
    }

    @ParameterizedTest
    @ValueSource(strings = {"put log/", "put records/"})
    void anImportThatHasBegunToPublishCanOnlyBeRepeated(String call) throws IOException {
        Ledger paged = new Ledger(80, false);
        ImportProcess paused = start(paged, ImportShare.WHOLE, call, 0).halted();

        assertThat(start(FAULTY, ImportShare.WHOLE, NEVER, 0).error()).contains("has begun to publish");
        assertThat(start(paged, ImportShare.WHOLE, NEVER, 0).error()).isEmpty();

        var _ = paused.error();
        assertHolds(paged);
    }

    @Test
    void anOperatorCanGiveUpADeadImportThatHadBegunToPublish() throws IOException {
        start(FAULTY, ImportShare.WHOLE, "put records/", 0).halted().kill();
        for (String key : archive.keys()) {
            if (key.startsWith("imports/1/decisions/")) {
                archive.delete(key, ImportNotes.TIMEOUT);
            }
        }

        assertThat(start(LONG, ImportShare.WHOLE, NEVER, 0).error()).isEmpty();
        assertHolds(LONG);
    }

    @Test
    void aRepeatWaitsForTheOtherMachinesCorrection() throws Exception {
        ImportProcess first = start(FAULTY, new ImportShare(1, 2), "put imports/1/decisions/", 0);
        start(FAULTY, new ImportShare(2, 2), "put imports/1/decisions/", 0)
                .halted()
                .kill();
        first.halted().kill();

        ImportProcess again = start(LONG, new ImportShare(1, 2), NEVER, 0);
        Thread.sleep(silence.multipliedBy(4));
        assertThat(again.hasEnded()).isFalse();

        assertThat(start(LONG, new ImportShare(2, 2), NEVER, 0).error()).isEmpty();
        assertThat(again.error()).isEmpty();
        assertHolds(LONG);
    }

    @Test
    void aMachineThatMissedTheEndFinishesAlone() throws Exception {
        ImportProcess first = start(LONG, new ImportShare(1, 2), NEVER, 0);
        start(LONG, new ImportShare(2, 2), "delete staged/", 0).halted().kill();
        assertThat(first.error()).isEmpty();

        assertThat(start(LONG, new ImportShare(2, 2), NEVER, 0).error()).isEmpty();
        assertHolds(LONG);

        // The next process with that share belongs to another import, even if it is killed once.
        start(LONG, new ImportShare(2, 2), "put imports/1/contents/", 0)
                .halted()
                .kill();
        ImportProcess next = start(LONG, new ImportShare(2, 2), NEVER, 0);
        Thread.sleep(silence.multipliedBy(4));
        assertThat(next.hasEnded()).isFalse();
        next.kill();
    }

    @Test
    void twoMachinesFilesOfOneNameAreCompared() throws IOException {
        Path file = file("same", text(LONG, 0, 24));
        ImportProcess first = new ImportProcess(
                        archive,
                        "put imports/1/contents/",
                        1,
                        store -> run(store, new ImportShare(1, 2), List.of(file)))
                .halted();
        file("same", text(FAULTY, 0, 24));
        first.wake();

        assertThatThrownBy(() -> run(archive, new ImportShare(2, 2), List.of(file)))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("block 106 differs");
        assertThat(first.error()).contains("block 106 differs");
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("tipfleet.importSeeds", 8));
    }

    /** The seed picks each import's ledger and machines, where each of those freezes, and whether it dies or wakes at the end. */
    @ParameterizedTest
    @MethodSource("seeds")
    void whateverBefallsImportsTheArchiveEndsUpWithExactlyOne(int seed) throws IOException {
        SplittableRandom dice = new SplittableRandom(seed);
        Map<ImportProcess, Ledger> all = new LinkedHashMap<>();
        for (int count = 0; count < 3; count++) {
            Ledger ledger = LEDGERS.get(dice.nextInt(LEDGERS.size()));
            int machines = 1 + dice.nextInt(2);
            List<ImportProcess> team = new ArrayList<>();
            for (int number = 1; number <= machines; number++) {
                String call = CALLS.get(dice.nextInt(CALLS.size()));
                team.add(start(ledger, new ImportShare(number, machines), call, dice.nextInt(3) / 2));
                all.put(team.getLast(), ledger);
            }
            ImportProcess.awaitAny(team.getFirst(), team.getLast());
            team.stream().filter(_ -> dice.nextBoolean()).forEach(ImportProcess::kill);
        }
        if (dice.nextBoolean()) {
            all.keySet().forEach(ImportProcess::wake);
        }

        Ledger imported = importAny(dice.nextInt(LEDGERS.size()));

        all.keySet().forEach(ImportProcess::wake);
        all.forEach((process, ledger) -> assertThat(process.error().isEmpty() ? ledger : imported)
                .as("what an import has reported as imported")
                .isEqualTo(imported));
        assertHolds(imported);
    }

    /** Most of the above never wake at a call that could do harm. These do, after another import has had its turn. */
    @ParameterizedTest
    @MethodSource("seeds")
    void anImportThatWakesAtADangerousCallHarmsNothing(int seed) throws IOException {
        SplittableRandom dice = new SplittableRandom(seed);
        String call = List.of("delete runs/", "put imports/1/decisions/", "put catalogs/", "put records/")
                .get(seed % 4);
        Ledger ledger = dice.nextBoolean() ? LONG : FAULTY;
        ImportProcess paused = start(ledger, ImportShare.WHOLE, call, 0).halted();

        Ledger imported = importAny(LEDGERS.indexOf(ledger) + 1 + dice.nextInt(2));

        assertThat(paused.error().isEmpty() ? ledger : imported).isEqualTo(imported);
        assertHolds(imported);
    }

    /** Tries the ledgers in turn, with no patience for the imports that are still running. Only a published rival may stop one. */
    private Ledger importAny(int first) throws IOException {
        silence = Duration.ofMillis(16);
        for (int next = first; next < first + LEDGERS.size(); ) {
            Ledger ledger = LEDGERS.get(next % LEDGERS.size());
            String error = start(ledger, ImportShare.WHOLE, NEVER, 0).error();
            if (error.isEmpty()) {
                return ledger;
            }
            assertThat(error).containsAnyOf("import of other blocks", "another import is running", "has taken over");
            next += error.contains("import of other blocks") ? 1 : 0;
        }
        throw new AssertionError("no import can finish");
    }

    /** Of two machines, the first has five blocks. */
    private ImportProcess start(Ledger ledger, ImportShare share, String call, int passed) throws IOException {
        String text = text(ledger, 5 * (share.number() - 1), share.number() == share.machines() ? ledger.length() : 5);
        String name = "blocks" + text.hashCode();
        Path file = folder.resolve(name).toFile().exists() ? folder.resolve(name) : file(name, text);
        return new ImportProcess(archive, call, passed, store -> run(store, share, List.of(file)));
    }

    private String text(Ledger ledger, int from, int to) throws IOException {
        String sixth = lines(6, 7);
        return lines(from, to).replace(sixth, ledger.faulty() ? sixth.replaceFirst("\"time\":", "\"time\":1") : sixth);
    }

    /** The archive has all that a lone import leaves, and no other catalog or record. Parts have random ids, and no answer rests on a bundle. */
    private void assertHolds(Ledger ledger) throws IOException {
        FakeObjectStore alone = markedArchive();
        run(alone, file("alone", text(ledger, 0, ledger.length())));
        assertThat(archive.keys()).containsAll(published(alone));
        for (String key : published(alone)) {
            if (!key.matches("(members|runs)/.*")) {
                assertThat(archive.get(key, ImportNotes.TIMEOUT).orElse(null))
                        .as(key)
                        .isEqualTo(alone.get(key, ImportNotes.TIMEOUT).orElseThrow());
            }
        }
        assertThat(archive.keys())
                .filteredOn(key -> key.matches("(records|catalogs|log)/.*"))
                .isSubsetOf(alone.keys());
    }
}
