package tipfleet.serving.importing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tipfleet.storage.archive.Archives.TIMEOUT;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.GrowingChain;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.FleetId;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.Archives;

class FolderUpgradeTest {
    private static final Hash OURS = new Hash(1, 1, 1, 1);
    private static final Hash OTHER = new Hash(2, 2, 2, 2);

    private final Archive archive = Archives.inMemory();

    @Test
    void folderWithTheFleetsFinalBlockOrWithNoneTakesItsId() throws IOException {
        FleetId fleet = archive.marker(TIMEOUT).orElseThrow();

        assertThat(FolderUpgrade.provenFleet(rootedAt(OURS), archive, _ -> rootedAt(OURS)))
                .isEqualTo(fleet);
        assertThat(FolderUpgrade.provenFleet(Chain.EMPTY, archive, _ -> null)).isEqualTo(fleet);
    }

    @Test
    void folderThatIsFarBehindWaitsUntilTheArchiveHasItsFinalBlock() throws IOException {
        assertThatThrownBy(() -> FolderUpgrade.provenFleet(rootedAt(OURS), archive, _ -> rootedAt(OTHER)))
                .hasMessageContaining("not known to be on the chain");

        archive.put(ArchiveKeys.block(OURS, OTHER), new byte[1], TIMEOUT);

        assertThat(archive.marker(TIMEOUT))
                .contains(FolderUpgrade.provenFleet(rootedAt(OURS), archive, _ -> rootedAt(OTHER)));
    }

    @Test
    void folderThatIsBehindNeedNotWaitForTheUploadOfAllThatWentBefore() throws IOException {
        GrowingChain fleet = new GrowingChain(1);
        BlockInfo ownRoot = fleet.serve(fleet.add(null));
        fleet.serve(fleet.add(ownRoot, 30));

        assertThat(archive.marker(TIMEOUT))
                .contains(FolderUpgrade.provenFleet(rootedAt(ownRoot.hash()), archive, _ -> fleet.get()));
    }

    private static Chain rootedAt(Hash hash) {
        return new Chain(1, new Chain.Root(100, hash, null), List.of(), List.of(), null, 0, 0, List.of());
    }
}
