package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.lab.promises.HandLedger.Block;
import tipfleet.runtime.os.Folders;

/** A fleet that starts from an import. */
class ImportIT {
    private final HandLedger ledger = new HandLedger();

    @TempDir
    private Path folder;

    @Test
    void anImportedLedgerGivesTheSameBytesAsOneThatWasPostedAndGoesOnAlike() throws Exception {
        List<Block> blocks = chain(300);
        try (UpFleet imported = importedFleet(blocks, 2);
                UpFleet posted = new UpFleet(
                        folder.resolve("posted"), "--replicas", 1, "--coordinators", 1, "--ledger", "none")) {
            blocks.forEach(posted::publish);
            assertSameBytes(imported, posted, blocks.getLast());

            Block tip = blocks.getLast().ancestor(16);
            for (int count = 0; count < 20; count++) {
                tip = ledger.after(tip);
                imported.publish(tip);
                posted.publish(tip);
            }
            assertSameBytes(imported, posted, tip);
            assertThat(Http.JSON.readTree(
                            imported.export(blocks.getLast().hash()).out()))
                    .isEqualTo(blocks.getLast().json());
        }
    }

    @Test
    void aFleetGoesOnFromAnImportThatEndsJustAfterItsSecondState() throws Exception {
        List<Block> blocks = new ArrayList<>(chain(40));
        // So many payments name every account, as a state must.
        Block state = ledger.after(blocks.getLast(), 20);
        List<String> lines =
                new ArrayList<>(blocks.stream().map(Block::toString).toList());
        lines.add(state.json().put("stateBegins", true).toString());
        lines.add(ledger.after(state).toString());
        try (UpFleet fleet = importedFleet(1, Files.write(folder.resolve("blocks"), lines))) {
            Block tip = ledger.after(state);
            fleet.publishAndAwaitTip(tip);
            assertRight(fleet, tip);
            for (int count = 0; count < 90; count++) {
                tip = ledger.after(tip);
                fleet.publish(tip);
            }
            assertRight(fleet, tip);
        }
    }

    @Test
    void fleetsThatAreFoundedOnCopiesOfOneImportDoNotTakeEachOthersTokensForTheirOwn() throws Exception {
        List<Block> blocks = chain(20);
        Path archive = importedArchive(Files.write(
                folder.resolve("blocks"), blocks.stream().map(Block::toString).toList()));
        Path copy = folder.resolve("copy");
        try (Stream<Path> paths = Files.walk(archive)) {
            for (Path path : paths.toList()) {
                Files.copy(path, copy.resolve(archive.relativize(path)));
            }
        }
        try (UpFleet east = smallFleet("east", archive);
                UpFleet west = smallFleet("west", copy)) {
            Block tip = ledger.after(blocks.getLast());
            east.publishAndAwaitTip(tip);
            awaitTip(east, tip);
            awaitTip(west, blocks.getLast());
            String token = east.query("replica-0", "/v1/tip").header("Ledger-Token");

            Http reply = UpFleet.eventually(
                    () -> Http.send(HttpRequest.newBuilder(west.url("replica-0").resolve("/v1/tip"))
                            .header("Ledger-After", token)),
                    any -> any.status() != 503 || any.text().contains("ahead_of_tip"));

            assertThat(reply.text()).contains("ahead_of_tip");
            assertThat(token).as("a token names its fleet too").isNotEqualTo(tip.height() + ":" + tip.hash());

            east.stop();
            east.up();
            awaitTip(east, tip);
            assertThat(east.query("replica-0", "/v1/tip").header("Ledger-Token"))
                    .isEqualTo(token);
        }
    }

    @Test
    void aBackupOfAMergedImportRestoresWithRightAnswers() throws Exception {
        List<Block> blocks = chain(2_200);
        try (UpFleet fleet = importedFleet(blocks, 1)) {
            Block tip = ledger.after(blocks.getLast());
            fleet.publishAndAwaitTip(tip);
            restoreFromABackup(fleet);

            assertRight(fleet, tip);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 290})
    void aPastThatIsImportedBelowARunningFleetAppearsWithItsNextBlockAndOutlivesEveryDisk(int posted) throws Exception {
        List<Block> blocks = new ArrayList<>(chain(300));
        Path past = Files.write(
                folder.resolve("past"), blocks.stream().map(Block::toString).toList());
        // So many payments name every account, as a first block must.
        Stream.iterate(ledger.after(blocks.getLast(), 20), ledger::after)
                .limit(posted)
                .forEach(blocks::add);
        try (UpFleet fleet = new UpFleet(
                folder.resolve("fleet"), "--archive", folder.resolve("archive"), "--replicas", 2, "--ledger", "none")) {
            blocks.subList(300, blocks.size()).forEach(fleet::publish);
            List<String> before = answers(fleet, blocks.getLast());

            if (posted == 3) {
                assertThat(Launcher.run("backup", folder.resolve("archive"), folder.resolve("early"))
                                .status())
                        .isZero();
                Launcher.Result astray =
                        fleet.run("import", "--trust-marks", "--archive", folder.resolve("early"), past);
                assertThat(astray.status()).isEqualTo(2);
                assertThat(astray.err()).contains("and not a copy");
            }
            Launcher.Result unmarked = fleet.run("import", past);
            assertThat(unmarked.status()).isEqualTo(2);
            assertThat(unmarked.err()).contains("stateBegins", "--trust-marks");
            Launcher.Result result = fleet.run("import", "--trust-marks", past);
            assertThat(result.status()).as(result.err()).isZero();
            fleet.kill("replica-0");
            fleet.wipe("replica-0");
            fleet.restart("replica-0");
            assertThat(answers(fleet, blocks.getLast())).isEqualTo(before);

            Block tip = ledger.after(blocks.getLast());
            fleet.publishAndAwaitTip(tip);
            assertRight(fleet, tip);
            Object reused = ledger.after(tip).json().put("hash", blocks.get(7).hash());
            assertThat(fleet.offer("", reused).at("/error/code")).isEqualTo("conflicting_block");
            assertThat(fleet.query("replica-1", "/v1/blocks/earliest").at("/data/height"))
                    .isEqualTo("1000");
            assertThat(fleet.export("--chain", tip.hash())
                            .out()
                            .lines()
                            .map(Http.JSON::readTree)
                            .toList()
                            .reversed())
                    .isEqualTo(tip.chain()
                            .map(block -> switch ((int) block.height()) {
                                case 1_000 ->
                                    block.json().put("stateBegins", true).put("stateAssumed", true);
                                case 1_300 -> block.json().put("stateBegins", true);
                                default -> block.json().put("stateBegins", false);
                            })
                            .toList());
            List<String> whole =
                    fleet.export("--chain", tip.hash()).out().lines().toList();
            assertThat(fleet.export("--from", 1_290, "--to", 1_303).out().lines())
                    .isEqualTo(whole.subList(290, 304));
            assertThat(fleet.export("--to", 1_001).out().lines()).isEqualTo(whole.subList(0, 2));
            assertThat(fleet.export("--from", 1_301, tip.hash()).out().lines())
                    .isEqualTo(whole.subList(301, whole.size()));
            for (Launcher.Result outside :
                    List.of(fleet.export("--from", 999), fleet.export("--to", tip.height() + 1))) {
                assertThat(outside.status()).isEqualTo(2);
                assertThat(outside.out()).isEmpty();
            }

            restoreFromABackup(fleet);
            assertRight(fleet, tip);
        }
    }

    private void restoreFromABackup(UpFleet fleet) throws Exception {
        Launcher.Result backup = Launcher.run("backup", folder.resolve("archive"), folder.resolve("copy"));
        assertThat(backup.status()).as(backup.err()).isZero();

        for (String id : fleet.ids()) {
            fleet.kill(id);
            fleet.wipe(id);
        }
        Folders.delete(folder.resolve("archive"));
        Files.move(folder.resolve("copy"), folder.resolve("archive"));
        fleet.restoreFromTheArchive();
    }

    private void assertRight(UpFleet fleet, Block tip) {
        awaitTip(fleet, tip);
        for (Question question : questions(tip)) {
            assertThat(question.problemWith(fleet.query("replica-0", question.path()), tip))
                    .isEmpty();
        }
    }

    private List<Block> chain(int length) {
        return Stream.iterate(ledger.first(1_000), ledger::after).limit(length).toList();
    }

    private UpFleet importedFleet(List<Block> blocks, int replicas) throws Exception {
        List<String> lines = blocks.stream().map(Block::toString).toList();
        return importedFleet(
                replicas,
                Files.write(folder.resolve("later"), lines.subList(100, lines.size())),
                Files.write(folder.resolve("earlier"), lines.subList(0, 100)));
    }

    private UpFleet importedFleet(int replicas, Path... files) throws Exception {
        return new UpFleet(
                folder.resolve("imported"),
                "--archive",
                importedArchive(files),
                "--replicas",
                replicas,
                "--ledger",
                "none");
    }

    private UpFleet smallFleet(String name, Path archive) throws Exception {
        return new UpFleet(
                folder.resolve(name), "--archive", archive, "--replicas", 1, "--coordinators", 1, "--ledger", "none");
    }

    private Path importedArchive(Path... files) throws Exception {
        Path archive = folder.resolve("archive");
        Launcher.Result result =
                Launcher.run(Stream.concat(Stream.of("import", "--trust-marks", "--archive", archive), Stream.of(files))
                        .toArray());
        assertThat(result.status()).as(result.err()).isZero();
        return archive;
    }

    private void assertSameBytes(UpFleet one, UpFleet other, Block tip) {
        assertThat(answers(one, tip)).isEqualTo(answers(other, tip));
    }

    private List<String> answers(UpFleet fleet, Block tip) {
        awaitTip(fleet, tip);
        String account = "/v1/accounts/" + HandLedger.address(1);
        List<String> paths = new ArrayList<>(List.of(
                "/v1/blocks/earliest",
                "/v1/blocks/999",
                account + "/transactions/count",
                "/v1/transfers?account=" + HandLedger.address(1),
                account + "?height=1040",
                account + "/transactions?order=asc&limit=1000"));
        questions(tip).forEach(question -> paths.add(question.path()));
        return paths.stream()
                .map(path -> path + ": " + fleet.query("replica-0", path))
                .toList();
    }

    private List<Question> questions(Block tip) {
        List<Question> questions = new ArrayList<>();
        for (int account = 0; account <= HandLedger.ACCOUNTS; account++) {
            questions.add(Question.account(HandLedger.address(account)));
            questions.add(Question.history(HandLedger.address(account), 100));
        }
        for (int payment = 0; payment < ledger.payments() + 50; payment += 23) {
            questions.add(Question.transaction(HandLedger.paymentHash(payment)));
        }
        tip.chain().filter(block -> block.height() % 31 == 0).forEach(block -> {
            questions.add(Question.block(block.hash()));
            questions.add(Question.blockTransactions(block.height(), 25));
        });
        return questions;
    }

    private static void awaitTip(UpFleet fleet, Block tip) {
        UpFleet.eventually(() -> fleet.query("replica-0", "/v1/tip").at("/block/hash"), tip.hash()::equals);
    }
}
