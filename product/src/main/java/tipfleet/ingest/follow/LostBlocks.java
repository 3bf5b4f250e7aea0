package tipfleet.ingest.follow;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.ingest.follow.FollowerStatus.NodeStatus;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.ingest.publish.LedgerView;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.SetupException;

/**
 * Posts again the blocks that the fleet lists as missing, as after a feed has lost its disk. A failure stops nothing: if
 * the node has abandoned such a block, publishing its rival frees the tip. Belongs to one node's {@link FollowLoop}.
 */
final class LostBlocks {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);
    private static final long RECENT_RETRY_NANOS = SECONDS.toNanos(1);

    /** The node may never have an old block's state again, and each try delays the new blocks. */
    private static final long OLD_RETRY_NANOS = SECONDS.toNanos(30);

    interface Reader {
        Block read(Hash hash) throws IOException, InterruptedException;
    }

    private interface BlockSource {
        Block read() throws IOException, InterruptedException;
    }

    private final FleetSide fleet;
    private final NodeStatus status;
    private final Map<Hash, Long> nextTryNanos = new HashMap<>();

    LostBlocks(FleetSide fleet, NodeStatus status) {
        this.fleet = fleet;
        this.status = status;
    }

    /** Those that this process still has. It needs no node. */
    void restoreKept(LedgerView ledger) throws InterruptedException {
        for (Hash hash : ledger.missing()) {
            Optional<Block> kept = fleet.posted().find(hash);
            if (kept.isPresent()) {
                restore(kept::get);
            }
        }
    }

    /** The others, up to the first that fails. Staged ones that the node still has are posted with their branch. */
    void restoreFromNode(LedgerView ledger, Reader node) throws InterruptedException {
        nextTryNanos.keySet().retainAll(ledger.missing());
        for (Hash hash : ledger.missing()) {
            boolean wanted = fleet.posted().find(hash).isEmpty()
                    && ledger.staged().stream().noneMatch(block -> block.hash().equals(hash));
            Long notBefore = nextTryNanos.get(hash);
            if (wanted
                    && (notBefore == null || System.nanoTime() - notBefore >= 0)
                    && !restore(() -> node.read(hash))) {
                boolean recent =
                        ledger.blocks().stream().anyMatch(block -> block.hash().equals(hash));
                nextTryNanos.put(hash, System.nanoTime() + (recent ? RECENT_RETRY_NANOS : OLD_RETRY_NANOS));
                return;
            }
        }
    }

    private boolean restore(BlockSource lost) throws InterruptedException {
        try {
            Block block = lost.read();
            fleet.feed().restore(block);
            LOG.info("Posted {} again, which the fleet had lost", block.header());
            return true;
        } catch (NodeException | IOException | SetupException e) {
            status.warn("cannot restore a block that the fleet has lost: " + e.getMessage());
            return false;
        }
    }
}
