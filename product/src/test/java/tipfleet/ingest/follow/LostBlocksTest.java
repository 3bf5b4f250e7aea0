package tipfleet.ingest.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.ingest.publish.LedgerView;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;

class LostBlocksTest {
    @Test
    void everyLostBlockThatIsNotStagedIsAskedForThoughAnOldOneCannotBeRead() throws Exception {
        BlockHeader old = block(3);
        BlockHeader head = block(90);
        BlockHeader staged = block(91);
        LedgerView ledger = new LedgerView(
                head,
                head,
                74,
                0,
                null,
                null,
                List.of(head),
                List.of(staged),
                List.of(old.hash(), staged.hash(), head.hash()),
                null,
                null,
                false,
                null);
        LostBlocks lost = new LostBlocks(
                new FleetSide(null, null, null, new PostedBlocks(), null, null, null),
                new FollowerStatus(new PrometheusRegistry()).add("node"));
        List<Hash> asked = new ArrayList<>();

        for (int round = 0; round < 2; round++) {
            lost.restoreFromNode(ledger, hash -> {
                asked.add(hash);
                throw new NodeException("no state");
            });
        }

        assertThat(asked).containsExactly(old.hash(), head.hash());
    }

    private static BlockHeader block(int height) {
        return new BlockHeader(height, new Hash(0, 0, 0, height), new Hash(0, 0, 0, height - 1), 0, 0);
    }
}
