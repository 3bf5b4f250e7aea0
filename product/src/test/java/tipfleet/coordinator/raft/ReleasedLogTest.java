package tipfleet.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.log.ReplicatedState;
import tipfleet.protocol.log.RosterEntry;
import tipfleet.runtime.net.Codec;

/** The log that release 0.1.0 wrote for two replicas, of which one was drained at the end. */
class ReleasedLogTest {
    private Path file;

    @BeforeEach
    void write(@TempDir Path folder) throws IOException {
        file = Files.copy(Path.of("product/src/test/resources/release-0.1.0/raft.log"), folder.resolve("raft.log"));
    }

    @Test
    void opensWhole() throws IOException {
        DurableLog log = open();
        Codec<Command> commands = new Codec<>(Command.class);
        ReplicatedState state = new ReplicatedState(new Codec<>(ReplicatedState.Snapshot.class)
                .decode(log.image().snapshot().state().array()));
        log.image().entries().stream()
                .flatMap(entry -> entry.commands().stream())
                .forEach(command -> state.apply(commands.decode(command.array())));

        assertThat(log.isIntact()).isTrue();
        assertThat(log.isCopied()).isFalse();
        assertThat(state.chain().tip()).hasToString("Tip[epoch=376, block=361:0xe6f14bb4, finalHeight=345]");
        assertThat(state.roster()).extracting(RosterEntry::id).containsExactlyInAnyOrder("replica-0", "replica-1");
        assertThat(state.isDrained("replica-1")).isTrue();
        assertThat(state.inDoubt()).isFalse();
    }

    @Test
    void itsBackupIsKnownByItsTimesAlone() throws IOException {
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));

        assertThat(open().isCopied()).isTrue();
    }

    private DurableLog open() throws IOException {
        return DurableLog.open(new DiskLogFile(file), () -> 0);
    }
}
