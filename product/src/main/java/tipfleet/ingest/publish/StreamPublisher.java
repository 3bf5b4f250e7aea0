package tipfleet.ingest.publish;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.chain.Placement;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.storage.blockjson.BlockJson;

/**
 * Publishes blocks that come one by one, with nothing to say where a branch ends. Belongs to one thread.
 *
 * <p>A child of the head is posted at once. Any other block begins a branch, which lasts while each block is the child
 * of the one before. So a branch's newest block is held back until it is known whether it is the last.
 */
public final class StreamPublisher {
    private record Held(BlockHeader header, BranchPoster.Piece piece, BranchPoster branch) {}

    private final FeedClient client;
    private final boolean stageOnly;
    private final Consumer<Receipt> receipts;
    private @Nullable Held held;
    private byte[] lastJson = new byte[0];

    /** @param stageOnly true to leave the head where it is */
    public StreamPublisher(FeedClient client, boolean stageOnly, Consumer<Receipt> receipts) {
        this.client = client;
        this.stageOnly = stageOnly;
        this.receipts = receipts;
    }

    public void publish(Block block) throws IOException, InterruptedException {
        publish(block, 0);
    }

    /** Posts a block that begins the ledger with its {@code stateFrom} mark, unless that is 0. */
    public void publish(Block block, long stateFrom) throws IOException, InterruptedException {
        // JSON, since the binary form has a lower size limit.
        ByteArrayOutputStream json = new ByteArrayOutputStream();
        BlockJson.write(block, json);
        lastJson = json.toByteArray();
        if (held != null && held.header().hash().equals(block.parent())) {
            receipts.accept(held.branch().add(held.piece()));
            held = new Held(block.header(), piece(lastJson), held.branch());
            return;
        }
        finishBranch();
        BlockHeader head = client.ledger().head();
        Placement last =
                new Placement(stageOnly, head == null ? null : head.hash(), new Finality(null, null, stateFrom));
        held = new Held(block.header(), piece(lastJson), new BranchPoster(last));
        if (stageOnly || head == null || head.hash().equals(block.parent())) {
            finishBranch();
        }
    }

    /** Posts the block that is held back, if there is one, as the last of its branch. */
    public void finishBranch() throws IOException, InterruptedException {
        if (held != null) {
            receipts.accept(held.branch().finish(held.piece()));
            held = null;
        }
    }

    /** Waits until the last block that was published, or a newer one, is the tip. */
    public Receipt awaitTip() throws IOException, InterruptedException {
        return client.publishJson(lastJson, new PostQuery(Placement.STAGED, true));
    }

    private BranchPoster.Piece piece(byte[] json) {
        return placement -> client.publishJson(json, new PostQuery(placement, false));
    }
}
