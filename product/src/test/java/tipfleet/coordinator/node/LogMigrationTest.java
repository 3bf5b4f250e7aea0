package tipfleet.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.coordinator.raft.DiskLogFile;
import tipfleet.coordinator.raft.RaftMember;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.log.ReplicatedState.Snapshot;
import tipfleet.testing.PowerCuts;

/**
 * The log is one that release 0.4.0 wrote. It was restored from a backup, and took its lost tips from the replicas. Then
 * two replicas were drained, one was let back, and the drain of an unknown name was refused. The expected values are those
 * that the release's {@code status} gave.
 */
class LogMigrationTest {
    private static final Path OLD_LOG = Path.of("product/src/test/resources/release-0.4.0/restored-raft.log");

    @Test
    void keepsTheTipTheTreeAndTheDrainsAndRunsOnce(@TempDir Path folder) throws IOException {
        Path log = Files.copy(OLD_LOG, folder.resolve("raft.log"));

        Snapshot state = upgrade(log).getFirst();

        Tip tip = state.chain().tip();
        assertThat(tip.block().hash())
                .hasToString("0x1b4fef483769c6c3be902eab2db4c996ed08373bad8934f5768e3d6811807009");
        assertThat(tip.epoch()).isEqualTo(34);
        assertThat(tip.finalHeight()).isEqualTo(16);
        assertThat(state.chain().blocks()).hasSize(22);
        assertThat(state.drained()).containsExactly("replica-1");
        assertThat(upgrade(log)).isEmpty();
    }

    @Test
    void aPowerCutLeavesTheOldLogOrTheNew(@TempDir Path scratch) throws Exception {
        byte[] before = Files.readAllBytes(OLD_LOG);
        Path whole = Files.write(scratch.resolve("whole"), before);
        upgrade(whole);
        byte[] after = Files.readAllBytes(whole);

        PowerCuts.atEveryStep(
                scratch,
                root -> new DiskLogFile(root.resolve("raft.log")).replace(before),
                root -> upgrade(root.resolve("raft.log")),
                (root, finished) -> assertThat(Files.readAllBytes(root.resolve("raft.log")))
                        .isIn(after, finished ? after : before));
    }

    /** Returns the state, if the log was converted. */
    private static List<Snapshot> upgrade(Path log) throws IOException {
        List<Snapshot> converted = new ArrayList<>();
        RaftMember.upgrade(new DiskLogFile(log), image -> {
            Bytes state = LogMigration.replay(image);
            converted.add(StateEncoding.snapshot(state));
            return state;
        });
        return converted;
    }
}
