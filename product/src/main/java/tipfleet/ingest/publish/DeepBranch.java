package tipfleet.ingest.publish;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.BinaryBlock;

/**
 * Sends a branch that forks below the final height, parents first. The feeds keep it in the archive, and nothing changes for clients
 * until {@link #finish} has started the rewind. Belongs to one thread.
 */
public final class DeepBranch {
    private final FeedClient client;
    private final Hash replaced;
    private final PostQuery staged;
    private final @Nullable Long headOrder;

    /** @param seen the ledger whose head the branch replaces */
    public DeepBranch(FeedClient client, LedgerView seen) {
        this.client = client;
        replaced = Objects.requireNonNull(seen.head()).hash();
        staged = new PostQuery(PostTerms.STAGED.onlyAfter(replaced), false, true);
        headOrder = seen.headOrder();
    }

    /** Sends a line of blocks that does not end the branch. Small ones share requests. */
    public void add(List<Block> line) throws IOException, InterruptedException {
        for (List<Block> piece : line.stream()
                .gather(Gatherers.windowFixed(BranchBody.MAX_BLOCKS))
                .toList()) {
            Optional<byte[]> packed = BranchBody.pack(piece);
            if (packed.isPresent()) {
                client.post(packed.get(), BranchBody.MEDIA_TYPE, staged);
                continue;
            }
            for (Block block : piece) {
                client.post(BinaryBlock.toBytes(block), BinaryBlock.MEDIA_TYPE, staged);
            }
        }
    }

    /**
     * Returns when the rewind has committed. The fleet then needs nothing more.
     *
     * @param current whether the caller has seen the ledger on this branch since it read the head
     */
    public Receipt finish(Block last, Finality marks, boolean current) throws IOException, InterruptedException {
        PostTerms terms = new PostTerms(false, replaced, marks, current, headOrder, false);
        return client.post(BinaryBlock.toBytes(last), BinaryBlock.MEDIA_TYPE, new PostQuery(terms, false, true));
    }
}
