package tipfleet.ingest.publish;

import java.io.ByteArrayOutputStream;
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
import tipfleet.storage.blockjson.BlockJson;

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
                post(block, staged, Precondition.NONE);
            }
        }
    }

    /** Sends a block that has marks of its own, and does not end the branch. */
    void add(Block block, Finality marks) throws IOException, InterruptedException {
        post(block, new PostQuery(staged.placement().with(marks), false, true), Precondition.NONE);
    }

    /**
     * Returns when the rewind has committed. The fleet then needs nothing more.
     *
     * @param onBranch given by a caller that has seen the ledger on this branch since it read the head, to look again
     */
    public Receipt finish(Block last, Finality marks, @Nullable Precondition onBranch)
            throws IOException, InterruptedException {
        boolean current = onBranch != null;
        PostTerms terms = new PostTerms(false, replaced, marks, current, headOrder, false);
        while (true) {
            try {
                return post(
                        last,
                        new PostQuery(terms, false, true),
                        Objects.requireNonNullElse(onBranch, Precondition.NONE));
            } catch (RefusedException e) {
                // A new generation gives the same head a new order.
                LedgerView now = current || !e.code().equals("head_moved") ? null : client.ledger();
                if (now == null
                        || now.head() == null
                        || !now.head().hash().equals(replaced)
                        || Objects.equals(now.headOrder(), terms.afterOrder())) {
                    throw e;
                }
                terms = terms.onlyAfterOrder(now.headOrder());
            }
        }
    }

    /** A block that is too large in the binary form may still fit as JSON. */
    private Receipt post(Block block, PostQuery query, Precondition wanted) throws IOException, InterruptedException {
        try {
            return client.post(BinaryBlock.toBytes(block), BinaryBlock.MEDIA_TYPE, query, wanted);
        } catch (RefusedException e) {
            if (!e.code().equals("too_large")) {
                throw e;
            }
        }
        ByteArrayOutputStream json = new ByteArrayOutputStream();
        BlockJson.write(block, json);
        return client.post(json.toByteArray(), "application/json", query, wanted);
    }
}
