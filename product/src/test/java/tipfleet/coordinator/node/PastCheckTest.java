package tipfleet.coordinator.node;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ImportedPast;
import tipfleet.protocol.chain.LogHash;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.leader.FleetStatus;
import tipfleet.protocol.message.NodeReport;
import tipfleet.serving.api.Sample;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

class PastCheckTest {
    private final FakeObjectStore archive = new FakeObjectStore();
    private final BlockInfo own = EncodedBlock.of(Sample.A8).info();
    private final Chain chain = FirstRecord.chain(Catalog.EMPTY, List.of(), List.of(own), 0);

    @Test
    void aPastThatTheFleetsArchiveLacksIsRefused() {
        assertThatThrownBy(this::check).hasMessageContaining("lacks what this import has written");
    }

    @Test
    void aPastWaitsForEveryServingReplicaAndNoOther() throws IOException {
        Settled imported = new Settled(-1, EncodedBlock.of(Sample.A7).info(), false);
        SizedRun run = new SizedRun(new SortedRun(Indexes.BLOCKS, 7, 7, 0, 0), 0, 1);
        new ArchivedCatalogs(archive, chain)
                .putTwice(new Catalog(1, own.header(), imported, LogHash.EMPTY, List.of(run)));
        FleetStatus.Replica ready = replica("ready", ReplicaState.SERVING, 7);

        assertThatThrownBy(() -> check(ready, replica("sealing", ReplicaState.SERVING, 8)))
                .hasMessageEndingWith("such as sealing");
        assertThatCode(() -> check(ready, replica("stuck", ReplicaState.BENCHED, 8)))
                .doesNotThrowAnyException();
    }

    private void check(FleetStatus.Replica... replicas) {
        new PastCheck(archive)
                .require(new ImportedPast(7, 8, 0), new FleetStatus(chain, null, List.of(replicas), null, false, null));
    }

    private static FleetStatus.Replica replica(String id, ReplicaState state, long lowestSealed) {
        NodeReport report = new NodeReport("test", 0, 0, 0, 0, List.of(), null, null, lowestSealed);
        return new FleetStatus.Replica(id, state, null, null, false, 8L, false, null, report);
    }
}
