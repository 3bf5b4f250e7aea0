package tipfleet.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import tipfleet.net.Codec;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.log.ReplicatedState;
import tipfleet.protocol.log.RosterEntry;

/** The log that release 0.1.0 wrote for two replicas, of which one was drained at the end. */
class ReleasedLogTest {
    @Test
    void opensWholeAndCountsAsACopy() throws IOException {
        DurableLog log =
                DurableLog.open(new DiskLogFile(Path.of("src/test/resources/release-0.1.0/raft.log")), () -> 0);
        Codec<Command> commands = new Codec<>(Command.class);
        ReplicatedState state = new ReplicatedState(new Codec<>(ReplicatedState.Snapshot.class)
                .decode(log.image().snapshot().state().array()));
        log.image().entries().stream()
                .flatMap(entry -> entry.commands().stream())
                .forEach(command -> state.apply(commands.decode(command.array())));

        assertThat(log.isIntact()).isTrue();
        assertThat(log.isCopied()).isTrue();
        assertThat(state.chain().tip()).hasToString("Tip[epoch=376, block=361:0xe6f14bb4, finalHeight=345]");
        assertThat(state.roster()).extracting(RosterEntry::id).containsExactlyInAnyOrder("replica-0", "replica-1");
        assertThat(state.isDrained("replica-1")).isTrue();
        assertThat(state.inDoubt()).isFalse();
    }
}
