package tipfleet.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tipfleet.coordinator.raft.Checkpoint;
import tipfleet.coordinator.raft.LogPosition;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.GrowingChain;
import tipfleet.protocol.log.ReplicatedState;
import tipfleet.runtime.os.FleetId;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.archive.FakeObjectStore;

class FleetFoundingTest {
    private final Archive archive = Archives.over(new FakeObjectStore());

    @Test
    void aNodeMayBeCreatedUntilTheFleetHasABlock() throws IOException {
        FleetId fleet = FleetFounding.create(archive);
        record(2, Chain.EMPTY);
        assertThat(FleetFounding.create(archive)).isEqualTo(fleet);

        GrowingChain chain = new GrowingChain(16);
        chain.add(null);
        record(3, chain.get());
        assertThatThrownBy(() -> FleetFounding.create(archive)).isInstanceOf(SetupException.class);
    }

    @Test
    void anUpgradeRefusesAnArchiveThatHasARecord() {
        FleetFounding.requireUnusedForUpgrade(archive);

        record(2, Chain.EMPTY);

        assertThatThrownBy(() -> FleetFounding.requireUnusedForUpgrade(archive))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("An upgrade needs an empty archive");
    }

    private void record(int index, Chain chain) {
        new ArchiveRecords(archive, Runnable::run)
                .writeRecord(new Checkpoint(new LogPosition(1, 2, index), StateEncoding.encode(ReplicatedState.Snapshot.of(chain, List.of()))))
                .join();
    }
}
