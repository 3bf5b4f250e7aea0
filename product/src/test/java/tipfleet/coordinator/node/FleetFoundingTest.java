package tipfleet.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import tipfleet.coordinator.raft.Checkpoint;
import tipfleet.coordinator.raft.LogPosition;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.GrowingChain;
import tipfleet.protocol.log.ReplicatedState;
import tipfleet.runtime.control.Seats;
import tipfleet.runtime.os.FleetId;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.archive.FakeObjectStore;

class FleetFoundingTest {
    private Archive archive = Archives.over(new FakeObjectStore());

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
    void anUpgradeRefusesAUsedArchiveUnlessItsFolderIsAnOldCopyFromThatFleet() throws IOException {
        archive = new Archive(new FakeObjectStore(), () -> null);
        UpgradeArchive upgrade = new UpgradeArchive(archive, Seats.parse("a=a.example:7100"));
        GrowingChain chain = new GrowingChain(16);
        BlockInfo first = chain.add(null);
        chain.serve(first);
        Chain atTheUpgrade = chain.get();
        assertThat(upgrade.fleetOfOldCopy(atTheUpgrade)).isEmpty();
        FleetId fleet = upgrade.markUnused();
        archive = archive.of(fleet);
        record(2, atTheUpgrade);
        chain.serve(chain.add(first));

        assertThat(upgrade.fleetOfOldCopy(atTheUpgrade)).contains(fleet);
        UpgradeArchive ofAnotherFleet = new UpgradeArchive(archive, Seats.parse("a=elsewhere.example:7100"));
        assertRefused(() -> ofAnotherFleet.fleetOfOldCopy(atTheUpgrade));
        assertRefused(() -> upgrade.fleetOfOldCopy(chain.get()));
        assertRefused(upgrade::markUnused);
    }

    private static void assertRefused(ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("An upgrade needs an empty archive");
    }

    private void record(int index, Chain chain) {
        new ArchiveRecords(archive, Runnable::run)
                .writeRecord(new Checkpoint(
                        new LogPosition(1, 2, index),
                        StateEncoding.encode(ReplicatedState.Snapshot.of(chain, List.of()))))
                .join();
    }
}
