package tipfleet.coordinator.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.coordinator.raft.Generation;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.control.Move;
import tipfleet.runtime.control.Seats;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.archive.FakeObjectStore;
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
        byte[] sound = StoredMoves.encode(List.of(MOVE));
        assertThat(StoredMoves.decode(sound)).contains(List.of(MOVE));
        for (int bit = 0; bit < sound.length * Byte.SIZE; bit++) {
            byte[] flipped = sound.clone();
            flipped[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            assertThat(StoredMoves.decode(flipped).orElse(List.of(MOVE))).containsExactly(MOVE);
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
        new ArchivedMoves(archive, register("live")).store(MOVE);
        MoveRegister oldHost = register("old");
        ArchiveRecords records =
                new ArchiveRecords(archive, Runnable::run, new ArchivedMoves(archive, oldHost)::requireKnown);

        assertThat(records.writeClaim(new Generation(2, 1))).isCompletedExceptionally();
        assertThat(archive.listAll(ArchiveKeys.CLAIMS, Duration.ofSeconds(5))).isEmpty();
        assertThat(oldHost.book().endpoint("c")).isEqualTo(MOVE.endpoint());
    }

    @Test
    void aRestoreAtAnotherSiteIsNotSentToTheLostSitesAddresses() throws IOException {
        new ArchivedMoves(archive, register("lost")).store(MOVE);
        MoveRegister restored = register("restored");
        ArchivedMoves moves = new ArchivedMoves(archive, restored);

        moves.forgetUnknown();
        moves.requireKnown();

        assertThat(restored.book().moves()).isEmpty();
    }

    @Test
    void anOldHostDoesNotPutTheLostSitesMovesBack() throws Exception {
        MoveRegister known = register("node");
        known.learn(List.of(MOVE));
        ArchivedMoves moves = new ArchivedMoves(archive, known);

        assertThat(moves.upload(() -> CompletableFuture.completedFuture(true))).isFalse();
        assertThat(archive.listAll(ArchiveKeys.MOVES, Duration.ofSeconds(5))).isEmpty();

        assertThat(moves.upload(() -> CompletableFuture.completedFuture(false))).isTrue();
        assertThat(archive.listAll(ArchiveKeys.MOVES, Duration.ofSeconds(5))).hasSize(1);
    }

    @Test
    void norDoesACopyOfTheArchiveFromBeforeTheRestore() throws IOException {
        ArchivedMoves lost = new ArchivedMoves(archive, register("lost"));
        MoveRegister restored = register("restored");
        ArchivedMoves moves = new ArchivedMoves(archive, restored);
        lost.store(MOVE);
        moves.forgetUnknown();

        lost.store(MOVE);
        new ArchiveRecords(archive, Runnable::run, moves::requireKnown).writeClaim(new Generation(2, 1));

        KnownIssue.shows(() -> assertThat(restored.book().moves()).isEmpty());
    }

    @Test
    void aMoveThatTheStoreCannotReadStopsNoFoundingAndNoRestore() throws IOException {
        ArchivedMoves moves = new ArchivedMoves(archive, register("node"));
        moves.store(MOVE);
        archive.listAll(ArchiveKeys.MOVES, Duration.ofSeconds(5)).forEach(object -> store.makeUnreadable(object.key()));

        moves.requireKnown();
        moves.forgetUnknown();

        assertThat(archive.listAll(ArchiveKeys.MOVES, Duration.ofSeconds(5))).isEmpty();
    }

    @Test
    void aRestoreKeepsAMoveThatItsSettingsAgreeWithSoTheOldHostStaysOut() throws IOException {
        Move asInTheSettings = new Move("c", 7, register("restored").book().endpoint("c"), List.of());
        new ArchivedMoves(archive, register("lost")).store(asInTheSettings);

        new ArchivedMoves(archive, register("restored")).forgetUnknown();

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

    private MoveRegister register(String name) throws IOException {
        return new MoveRegister(folder.resolve(name), SEATS);
    }
}
