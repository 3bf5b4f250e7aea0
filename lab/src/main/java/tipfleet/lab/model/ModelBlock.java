package tipfleet.lab.model;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import tipfleet.lab.synthetic.AccountStates;
import tipfleet.lab.synthetic.Payments;
import tipfleet.lab.synthetic.SyntheticBlock;
import tipfleet.protocol.ledger.BlockHeader;

/** A block in the model's tree. It also stands for the chain that ends at it. */
public final class ModelBlock {
    /** A transaction's place. */
    record Place(ModelBlock block, int row) {}

    /** Where this block's own payments are in a later block: a row for each of them, or -1. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Copies(ModelBlock block, int[] rows) {}

    private final SyntheticBlock content;
    private final long height;
    private final ModelBlock parent;
    private final ModelBlock jump;
    private final Touches touches;
    private final List<Copies> copies = new CopyOnWriteArrayList<>();

    ModelBlock(SyntheticBlock content, @Nullable ModelBlock parent, Touches touches) {
        this.content = content;
        this.touches = touches;
        height = content.header().height();
        this.parent = parent == null ? this : parent;
        jump = parent == null ? this : parent.jumpForChild();
    }

    public BlockHeader header() {
        return content.header();
    }

    public int sequence() {
        return content.sequence();
    }

    public Payments payments() {
        return content.payments();
    }

    /** The block at that height on this chain, if there is one. */
    public @Nullable ModelBlock atHeight(long wanted) {
        ModelBlock block = this;
        while (block.height > wanted && block.parent.height < block.height) {
            block = block.jump.height >= wanted ? block.jump : block.parent;
        }
        return block.height == wanted ? block : null;
    }

    /** Whether the other block is this one or an ancestor. */
    public boolean includes(ModelBlock other) {
        return other.equals(atHeight(other.height));
    }

    AccountStates accounts() {
        return content.accounts();
    }

    Touches touches() {
        return touches;
    }

    /** Notes that a payment first seen in this block is also in a later one. Later blocks must come in order. */
    void noteCopy(int ownRow, ModelBlock later, int laterRow) {
        if (copies.isEmpty() || !copies.getLast().block().equals(later)) {
            int[] rows = new int[payments().size()];
            Arrays.fill(rows, -1);
            copies.add(new Copies(later, rows));
        }
        copies.getLast().rows()[ownRow] = laterRow;
    }

    /** Where a payment first seen in this block is on the given chain, if anywhere. */
    @Nullable
    Place placeOn(ModelBlock chain, int ownRow) {
        if (chain.includes(this)) {
            return new Place(this, ownRow);
        }
        for (Copies copy : copies) {
            if (chain.includes(copy.block()) && copy.rows()[ownRow] >= 0) {
                return new Place(copy.block(), copy.rows()[ownRow]);
            }
        }
        return null;
    }

    /** Skew-binary jump pointers, which reach any ancestor in a logarithmic number of steps. */
    private ModelBlock jumpForChild() {
        return height - jump.height == jump.height - jump.jump.height ? jump.jump : this;
    }
}
