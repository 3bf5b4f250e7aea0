package tipfleet.coordinator.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.coordinator.raft.Generation;
import tipfleet.coordinator.raft.MemberStatus.Role;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.control.Move;
import tipfleet.runtime.control.Seats;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.archive.StoredObject;
import tipfleet.testing.KnownIssue;

class MovesTest {
    private static final Seats SEATS = Seats.parse("a=a.example:7100,b=b.example:7100,c=c.example:7100");
    private static final Move MOVE = new Move("c", 1, new Endpoint("new.example", 7100), List.of());

    private final FakeObjectStore store = new FakeObjectStore();
    private final Archive archive = Archives.over(store);

    @TempDir
    private Path folder;

    @Test
    void noFlippedBitOrCutMakesAnotherMove() {
        StoredMoves.Contents contents = new StoredMoves.Contents(List.of(MOVE), List.of(-7L));
        byte[] sound = contents.encode();
        assertThat(StoredMoves.decode(sound)).contains(contents);
        for (int bit = 0; bit < sound.length * Byte.SIZE; bit++) {
            byte[] flipped = sound.clone();
            flipped[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            assertThat(StoredMoves.decode(flipped).orElse(contents)).isEqualTo(contents);
            assertThat(StoredMoves.decode(Arrays.copyOf(sound, bit / Byte.SIZE)))
                    .isEmpty();
        }
    }

    @Test
    void theFileOfAnEarlierReleaseIsRead() throws IOException {
        String json = "{\"version\":1,\"moves\":[{\"seat\":\"c\",\"generation\":1,\"endpoint\":\"new.example:7100\"}]}";
        Files.writeString(folder.resolve("old"), json, UTF_8);

        assertThat(register("old").book().moves()).containsExactly(MOVE);
        assertThat(register("old").book().movesWithEveryAddress().getFirst().former())
                .contains(new Endpoint("c.example", 7100));
    }

    @Test
    void aFounderThatKnowsOfNoReplacementLearnsItFromTheArchiveAndClaimsNothing() throws IOException {
        archived(register("live")).store(MOVE);
        MoveRegister oldHost = register("old");
        ArchiveRecords records = new ArchiveRecords(archive, Runnable::run, archived(oldHost)::requireKnown);

        assertThat(records.writeClaim(new Generation(2, 1))).isCompletedExceptionally();
        assertThat(archive.listAll(ArchiveKeys.CLAIMS, Duration.ofSeconds(5))).isEmpty();
        assertThat(oldHost.book().endpoint("c")).isEqualTo(MOVE.endpoint());
    }

    @Test
    void aRestoreAtAnotherSiteIsNotSentToTheLostSitesAddresses() throws IOException {
        archived(register("lost")).store(MOVE);
        MoveRegister restored = register("restored");
        ArchivedMoves moves = archived(restored);

        moves.forgetUnknown();
        moves.requireKnown();

        assertThat(restored.book().moves()).isEmpty();
    }

    @Test
    void aMovedNodeThatStartsOnlyAfterARestoreFindsItsMove() throws IOException {
        archived(register("lost")).store(MOVE);
        archived(register("restored")).forgetUnknown();
        MoveRegister late = register("late");

        archived(late).learnIfStored(MOVE);

        KnownIssue.shows(() -> assertThat(late.book().moves()).containsExactly(MOVE));
    }

    @Test
    void anOldHostThatJoinsAFoundingStoresNoneOfTheLostSitesMoves() throws Exception {
        register("node").learn(List.of(MOVE));
        MoveRegister old = register("node");
        old.setOrigin(List.of());

        // The seed has given it the fleet's restore.
        archived(old, 1L).upload(() -> CompletableFuture.completedFuture(false));

        assertThat(archive.listAll(ArchiveKeys.MOVES, Duration.ofSeconds(5))).isEmpty();
    }

    @Test
    void anOldHostDoesNotPutTheLostSitesMovesBack() throws Exception {
        MoveRegister known = register("node");
        known.learn(List.of(MOVE));
        ArchivedMoves moves = archived(known);

        assertThat(moves.upload(() -> CompletableFuture.completedFuture(true))).isFalse();
        assertThat(archive.listAll(ArchiveKeys.MOVES, Duration.ofSeconds(5))).isEmpty();

        assertThat(moves.upload(() -> CompletableFuture.completedFuture(false))).isTrue();
        assertThat(archive.listAll(ArchiveKeys.MOVES, Duration.ofSeconds(5))).hasSize(1);
    }

    @Test
    void frontsHearOfTheMovesInAFolderOnlyOnceNoRestoreIsKnownToHaveLeftIt() throws Exception {
        MoveRegister first = register("node");
        first.learn(List.of(MOVE));
        assertThat(first.movesForFronts()).hasSize(1);
        MoveRegister restarted = register("node");
        List<Move> announced = new ArrayList<>();
        restarted.onNewsForFronts(() -> announced.addAll(restarted.movesForFronts()));

        archived(restarted).upload(() -> CompletableFuture.completedFuture(true));
        assertThat(restarted.movesForFronts()).isEmpty();

        archived(restarted).upload(() -> CompletableFuture.completedFuture(false));
        assertThat(announced).extracting(Move::endpoint).containsExactly(MOVE.endpoint());
    }

    @Test
    void withoutTheArchiveFrontsHearOfThemOnlyInAFoundingAndIfItHasNotSaidLeft() throws Exception {
        register("node").learn(List.of(MOVE));
        MoveRegister unknown = register("node");
        MoveRegister left = register("node");
        ArchivedMoves ofLeft = archived(left);
        ofLeft.upload(() -> CompletableFuture.completedFuture(true));

        for (ArchivedMoves moves : List.of(ofLeft, archived(unknown))) {
            moves.upload(() -> CompletableFuture.failedFuture(new IOException("the archive is away")));
            moves.confirmFor(Role.RECOVERING);
            assertThat(unknown.movesForFronts()).isEmpty();
            moves.confirmFor(Role.FOUNDING);
        }

        assertThat(unknown.movesForFronts()).hasSize(1);
        assertThat(left.movesForFronts()).isEmpty();
    }

    @Test
    void aCopyOfTheArchiveFromBeforeTheRestoreTeachesNoMoves() throws IOException {
        ArchivedMoves lost = archived(register("lost"), 1L);
        MoveRegister restored = register("restored");
        ArchivedMoves moves = archived(restored, 1L, 2L);
        lost.store(MOVE);
        moves.forgetUnknown();

        lost.store(MOVE);
        moves.learnIfStored(MOVE);

        assertThat(new ArchiveRecords(archive, Runnable::run, moves::requireKnown).writeClaim(new Generation(2, 1)))
                .isCompletedWithValue(0);
        assertThat(restored.book().moves()).isEmpty();
    }

    @Test
    void aCopyFromBeforeAMoveIsGivenItAgainWithTheNextClaim() throws IOException {
        MoveRegister known = register("node");
        known.learn(List.of(MOVE));
        Callable<List<StoredObject>> stored = () -> archive.listAll(ArchiveKeys.MOVES, Duration.ofSeconds(5));
        try (ArchivedMoves moves = archived(known)) {
            moves.start(() -> CompletableFuture.completedFuture(false));
            StoredObject first = await().atMost(Duration.ofMinutes(1))
                    .until(stored, found -> !found.isEmpty())
                    .getFirst();
            archive.delete(first.key(), Duration.ofSeconds(5));

            moves.requireKnown();

            await().atMost(Duration.ofMinutes(1)).until(stored, found -> !found.isEmpty());
        }
    }

    @Test
    void aMoveThatOutlastsARestoreIsStoredAgainAsTheRestoredFleets() throws IOException {
        MoveRegister kept = register("kept");
        kept.learn(List.of(MOVE));
        List<Long> restores = new CopyOnWriteArrayList<>();
        MoveRegister emptied = register("emptied");
        try (ArchivedMoves moves =
                new ArchivedMoves(archive, kept, () -> CompletableFuture.completedFuture(List.copyOf(restores)))) {
            moves.start(() -> CompletableFuture.completedFuture(false));
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> !archive.listAll(ArchiveKeys.MOVES, Duration.ofSeconds(5))
                            .isEmpty());

            restores.add(1L);
            kept.setOrigin(List.of(1L));

            await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> {
                archived(emptied, 1L).learnIfStored(MOVE);
                assertThat(emptied.book().moves()).containsExactly(MOVE);
            });
        }
    }

    @Test
    void aMoveFromAfterTheRestoreCounts() throws IOException {
        archived(register("live"), 1L, 2L).store(MOVE);
        archived(register("lost"), 1L).store(MOVE);
        MoveRegister replaced = register("replaced");

        assertThatThrownBy(archived(replaced, 1L, 2L)::requireKnown).hasMessageContaining("has been replaced");
        assertThat(replaced.book().moves()).containsExactly(MOVE);
    }

    @Test
    void aMoveThatTheStoreCannotReadStopsNoFoundingAndNoRestore() throws IOException {
        ArchivedMoves moves = archived(register("node"));
        moves.store(MOVE);
        archive.listAll(ArchiveKeys.MOVES, Duration.ofSeconds(5)).forEach(object -> store.makeUnreadable(object.key()));

        moves.requireKnown();
        moves.forgetUnknown();

        assertThat(archive.listAll(ArchiveKeys.MOVES, Duration.ofSeconds(5))).isEmpty();
    }

    @Test
    void aRestoreKeepsAMoveThatItsSettingsAgreeWithSoTheOldHostStaysOut() throws IOException {
        Move asInTheSettings = new Move("c", 7, register("restored").book().endpoint("c"), List.of());
        archived(register("lost")).store(asInTheSettings);

        archived(register("restored")).forgetUnknown();

        assertThat(archive.listAll(ArchiveKeys.MOVES, Duration.ofSeconds(5))).hasSize(1);
    }

    @Test
    void aMoveOutranksThoseThatEveryNodeHasForgotten() throws IOException {
        Move forgotten = new Move("c", 7, MOVE.endpoint(), List.of());

        assertThat(register("empty")
                        .draft("c", new Endpoint("a-third.example", 7100))
                        .supersedes(forgotten))
                .isTrue();
    }

    @Test
    void aMoveNamesEveryAddressThatItsSeatHasLeft() throws IOException {
        MoveRegister first = register("node");
        first.learn(List.of(first.draft("c", MOVE.endpoint())));

        assertThat(register("node")
                        .draft("c", new Endpoint("a-third.example", 7100))
                        .former())
                .containsExactly(new Endpoint("c.example", 7100), MOVE.endpoint());
    }

    private ArchivedMoves archived(MoveRegister register, Long... restores) {
        return new ArchivedMoves(archive, register, () -> CompletableFuture.completedFuture(List.of(restores)));
    }

    private MoveRegister register(String name) throws IOException {
        return new MoveRegister(folder.resolve(name), SEATS);
    }
}
