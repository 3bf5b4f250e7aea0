package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.coordinator.raft.DiskLogFile;
import tipfleet.protocol.ledger.Block;
import tipfleet.storage.blockfile.RandomBlocks;

/** The flight recorder sees each fsync, so these need neither root nor a loop device. */
class SyncsTest {
    @TempDir
    Path folder;

    @Test
    void anAppendToTheRaftLogIsSynced() throws Throwable {
        Path log = Files.createFile(folder.resolve("raft.log"));

        assertThat(syncedBy(() -> new DiskLogFile(log).append(new byte[1]))).contains(log);
    }

    @Test
    void aBlocksMarkerAndThenItsNameAreSynced() throws Throwable {
        Path data = folder.resolve("data");
        Block block = new RandomBlocks(1, 8, 100).block(10, Stores.ORIGIN, 5);
        try (BlockStore store = Stores.open(data)) {
            assertThat(syncedBy(() -> Stores.add(store, block)))
                    .containsSubsequence(
                            StoreFolder.in(data).markers(),
                            store.path(block.hash()).getParent());
        }
    }

    private List<Path> syncedBy(Executable work) throws Throwable {
        Path events = folder.resolve("syncs.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
            recording.start();
            work.execute();
            recording.stop();
            recording.dump(events);
        }
        return RecordingFile.readAllEvents(events).stream()
                .map(event -> Path.of(event.getString("path")))
                .toList();
    }
}
