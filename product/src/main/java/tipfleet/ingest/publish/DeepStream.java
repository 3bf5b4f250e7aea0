package tipfleet.ingest.publish;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.BinaryBlock;

/** A {@link DeepBranch} whose blocks come one by one. It gathers small ones, and holds the newest back. Belongs to one thread. */
final class DeepStream {
    private final DeepBranch branch;
    private final long headHeight;
    private final Consumer<Receipt> receipts;
    private final List<Block> unsent = new ArrayList<>();
    private final List<Hash> line = new ArrayList<>();
    private final FeedClient client;

    private BlockHeader newest;
    private boolean newestHasMarks;

    /** The newest of each kind that the stream has given, which the end repeats: the fleet keeps none of settled blocks. */
    private Finality marks;

    DeepStream(
            FeedClient client,
            LedgerView seen,
            Block first,
            Finality own,
            Finality inherited,
            Consumer<Receipt> receipts) {
        branch = new DeepBranch(client, seen);
        headHeight = Objects.requireNonNull(seen.head()).height();
        newestHasMarks = !own.equals(Finality.NONE);
        marks = own.inheriting(inherited);
        this.receipts = receipts;
        unsent.add(first);
        line.add(first.hash());
        this.client = client;
        newest = first.header();
    }

    /** Whether a fleet with that head is on this branch, or beyond its end. */
    boolean hasReached(BlockHeader head) throws IOException, InterruptedException {
        return line.contains(head.hash()) || client.blockAt(newest.height()).equals(Optional.of(newest));
    }

    List<Hash> above(Hash block) {
        return line.stream().dropWhile(hash -> !hash.equals(block)).skip(1).toList();
    }

    Finality marks() {
        return marks;
    }

    BlockHeader newest() {
        return newest;
    }

    boolean contains(Hash block) {
        return line.contains(block);
    }

    boolean isExtendedBy(Block block) {
        return newest.hash().equals(block.parent());
    }

    void add(Block child, Finality own) throws IOException, InterruptedException {
        if (newestHasMarks
                || unsent.size() == BranchBody.MAX_BLOCKS
                || unsent.stream().mapToLong(BinaryBlock::size).sum() > BranchBody.MAX_PACKED_BYTES / 2) {
            stage();
        }
        unsent.add(child);
        line.add(child.hash());
        newest = child.header();
        newestHasMarks = !own.equals(Finality.NONE);
        marks = own.inheriting(marks);
    }

    void addAncestor(Block block) throws IOException, InterruptedException {
        branch.add(List.of(block));
    }

    /** How far it has got above the head that it replaces. */
    long lead() {
        return newest.height() - headHeight;
    }

    /** Sends what is held back, and starts no rewind. */
    void stage() throws IOException, InterruptedException {
        if (unsent.isEmpty() || !newestHasMarks) {
            branch.add(unsent);
        } else {
            branch.add(unsent.subList(0, unsent.size() - 1));
            branch.add(unsent.getLast(), marks);
        }
        unsent.forEach(
                block -> receipts.accept(new Receipt(block.height(), block.hash(), Receipt.Status.STAGED, null)));
        unsent.clear();
    }

    void finish() throws IOException, InterruptedException {
        Block last = unsent.removeLast();
        newestHasMarks = false;
        stage();
        receipts.accept(branch.finish(last, marks, null));
    }
}
