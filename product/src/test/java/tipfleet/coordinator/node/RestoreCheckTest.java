package tipfleet.coordinator.node;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.coordinator.raft.Checkpoint;
import tipfleet.coordinator.raft.LogPosition;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.log.ReplicatedState;
import tipfleet.runtime.control.AddressBook;
import tipfleet.runtime.control.Move;
import tipfleet.runtime.control.Seats;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.testing.ReservedPort;

/** The addresses are reserved for examples, and nothing is sent to them. */
class RestoreCheckTest {
    private static final Seats SEATS = Seats.parse("a=192.0.2.1:7100,b=192.0.2.2:7100,c=192.0.2.3:7100");

    private final Archive archive = Archives.over(new FakeObjectStore());
    private final AddressBook book = new AddressBook(SEATS);
    private final RestoreCheck besideAll = new RestoreCheck(archive, book, book::seats);

    @Test
    void noAcknowledgementIsNeededIfEveryNodeTakesPartWhereTheRecordHasIt() {
        record(1, book.addresses());

        assertThatNoException().isThrownBy(besideAll::requireNoSurvivors);
    }

    @Test
    void aNodeThatIsNotHeardNeedsOne() {
        record(1, book.addresses());

        assertThatThrownBy(new RestoreCheck(archive, book, () -> Set.of("a", "b"))::requireNoSurvivors)
                .hasMessageContainingAll("alive at 192.0.2.3:7100, and", "--force");
    }

    @Test
    void soDoesAnAddressThatOnlyTheRecordNames() {
        record(1, Map.of("a", "192.0.2.9:7100", "b", "192.0.2.2:7100", "c", "192.0.2.3:7100"));

        assertThatThrownBy(besideAll::requireNoSurvivors)
                .hasMessageContainingAll("alive at 192.0.2.9:7100, and", "--clone");
    }

    @Test
    void orOneThatASeatWasLastMovedToAfterTheRecord(@TempDir Path folder) throws IOException {
        record(1, book.addresses());
        MoveRegister register = new MoveRegister(folder.resolve("moves"), SEATS);
        try (ArchivedMoves moves =
                new ArchivedMoves(archive, register, () -> CompletableFuture.completedFuture(List.of()))) {
            moves.store(new Move("c", 1, new Endpoint("192.0.2.8", 7100), List.of()));
            moves.store(new Move("c", 2, new Endpoint("192.0.2.9", 7100), List.of()));
        }

        assertThatThrownBy(besideAll::requireNoSurvivors).hasMessageContaining("alive at 192.0.2.9:7100, and");
    }

    @Test
    void unlessItIsAFreePortOfThisHost() throws IOException {
        try (ReservedPort port = new ReservedPort()) {
            record(1, Map.of("a", "127.0.0.1:" + port.number()));
            assertThatNoException().isThrownBy(besideAll::requireNoSurvivors);

            try (var _ = new ServerSocket(port.number(), 1, InetAddress.getLoopbackAddress())) {
                assertThatThrownBy(besideAll::requireNoSurvivors).hasMessageContaining("alive at 127.0.0.1");
            }
        }
    }

    @Test
    void aRecordThatNamesNoAddressNeedsOne() {
        record(1, null);

        assertThatThrownBy(besideAll::requireNoSurvivors).hasMessageContainingAll("before 0.7.0", "--force");
    }

    @Test
    void aCloneNeedsABackupOnWhichNoFleetHasRun() throws IOException {
        record(1, book.addresses());
        assertThatThrownBy(besideAll::requireUnusedBackup).hasMessageContaining("tipfleet backup");

        byte[] newest = ArchiveRecords.newestStored(archive, LogPosition.START)
                .content()
                .array();
        archive.put(ArchiveKeys.SPARE_RECORD, newest, Duration.ofSeconds(5));
        assertThatNoException().isThrownBy(besideAll::requireUnusedBackup);

        record(2, book.addresses());
        assertThatThrownBy(besideAll::requireUnusedBackup).hasMessageContaining("tipfleet backup");
    }

    private void record(int generation, Map<String, String> addresses) {
        new ArchiveRecords(archive, Runnable::run)
                .writeRecord(new Checkpoint(
                        new LogPosition(generation, 1, 1),
                        StateEncoding.encode(ReplicatedState.Snapshot.EMPTY),
                        addresses))
                .join();
    }
}
