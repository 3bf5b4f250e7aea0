package tipfleet.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import tipfleet.coordinator.raft.Checkpoint;
import tipfleet.coordinator.raft.Generation;
import tipfleet.coordinator.raft.LogPosition;
import tipfleet.coordinator.raft.RecoveryArchive.Listing;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.archive.FakeObjectStore;

class ArchiveRecordsTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Generation OWN = new Generation(7, 1);

    private final FakeObjectStore store = new FakeObjectStore();
    private final Archive archive = Archives.over(store);
    private final ArchiveRecords records = new ArchiveRecords(archive, Runnable::run);

    @Test
    void theNewestRecordIsThatOfTheHighestPositionInWhateverOrderWritesLand() {
        Checkpoint newest = write(3, 2, 2);
        write(2, 9, 300);
        write(3, 1, 1000);

        assertThat(list(LogPosition.START).record()).isEqualTo(newest);
        assertThat(list(newest.position()).record()).isNull();
    }

    @Test
    void aFounderSeesARivalWithItsOwnNumberButNotItself() {
        records.writeClaim(new Generation(4, -1)).join();
        records.writeClaim(OWN).join();
        assertThat(list(LogPosition.START).highestRival()).isEqualTo(4);

        records.writeClaim(new Generation(7, 2)).join();
        assertThat(list(LogPosition.START).highestRival()).isEqualTo(7);
    }

    @Test
    void aNewestRecordThatIsCutFlippedOrMisplacedFailsTheListing() throws IOException {
        write(1, 2, 3);
        write(1, 2, 4);
        String key = ArchiveKeys.record(1, 2, 4);
        byte[] sound = archive.get(key, TIMEOUT).orElseThrow();
        for (int at = 0; at < sound.length; at++) {
            byte[] flipped = sound.clone();
            flipped[at] ^= 1;
            assertDamaged(key, flipped);
            assertDamaged(key, Arrays.copyOf(sound, at));
        }
        assertDamaged(key, archive.get(ArchiveKeys.record(1, 2, 3), TIMEOUT).orElseThrow());
    }

    @Test
    void anEmptiedArchiveIsAwayAndNotWithoutRecords() {
        write(1, 2, 3);
        store.wipe();

        assertThatThrownBy(() -> list(LogPosition.START)).hasMessageContaining("no marker");
    }

    @Test
    void collectionKeepsTheNewestRecordsAndEveryClaim() throws IOException {
        records.writeClaim(OWN).join();
        int last = 10 * ArchiveRecords.WRITES_BETWEEN_COLLECTIONS;
        for (int index = 1; index <= last; index++) {
            write(7, 2, index);
        }

        assertThat(archive.listAll(ArchiveKeys.RECORDS, TIMEOUT)).hasSize(ArchiveRecords.RECORDS_KEPT);
        assertThat(archive.listAll(ArchiveKeys.CLAIMS, TIMEOUT)).hasSize(1);
        assertThat(list(LogPosition.START).record().position().index()).isEqualTo(last);
    }

    private void assertDamaged(String key, byte[] content) throws IOException {
        archive.put(key, content, TIMEOUT);
        assertThatThrownBy(() -> list(LogPosition.START)).hasMessageContaining(key + ", is damaged");
    }

    private Checkpoint write(int generation, int term, long index) {
        Checkpoint record = new Checkpoint(new LogPosition(generation, term, index), Bytes.wrap(new byte[] {1, 2, 3}));
        records.writeRecord(record).join();
        return record;
    }

    private Listing list(LogPosition have) {
        return records.list(OWN, have).join();
    }
}
