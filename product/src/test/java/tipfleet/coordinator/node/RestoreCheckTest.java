package tipfleet.coordinator.node;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import tipfleet.coordinator.raft.Checkpoint;
import tipfleet.coordinator.raft.LogPosition;
import tipfleet.protocol.log.ReplicatedState;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.archive.FakeObjectStore;

class RestoreCheckTest {
    private final Archive archive = Archives.over(new FakeObjectStore());
    private final RestoreCheck check = new RestoreCheck(archive);

    @Test
    void aCloneNeedsABackupOnWhichNoFleetHasRun() throws IOException {
        record(1);
        assertThatThrownBy(check::requireUnusedBackup).hasMessageContaining("tipfleet backup");

        byte[] newest = ArchiveRecords.newestStored(archive, LogPosition.START)
                .content()
                .array();
        archive.put(ArchiveKeys.SPARE_RECORD, newest, Duration.ofSeconds(5));
        assertThatNoException().isThrownBy(check::requireUnusedBackup);

        record(2);
        assertThatThrownBy(check::requireUnusedBackup).hasMessageContaining("tipfleet backup");
    }

    private void record(int generation) {
        new ArchiveRecords(archive, Runnable::run)
                .writeRecord(new Checkpoint(
                        new LogPosition(generation, 1, 1), StateEncoding.encode(ReplicatedState.Snapshot.EMPTY)))
                .join();
    }
}
