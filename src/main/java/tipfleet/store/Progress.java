package tipfleet.store;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import tipfleet.chain.BlockInfo;
import tipfleet.chain.Settled;

/**
 * How far a base has come. It is written in one atomic step with the entry that it counts.
 *
 * @param top the entry of the final chain's highest block, or null while there is none
 */
record Progress(long count, @Nullable Settled top) {
    static final Progress NONE = new Progress(0, null);

    static final int BYTES = Long.BYTES + SettledRecord.BYTES;

    static Progress read(ByteBuffer in) {
        return new Progress(in.getLong(), SettledRecord.read(in));
    }

    /** Zeros stand for no top block: they are no valid record. */
    ByteBuffer write(ByteBuffer out) {
        return out.putLong(count).put(top == null ? new byte[SettledRecord.BYTES] : SettledRecord.encode(top));
    }

    @Nullable
    BlockInfo topBlock() {
        return top == null ? null : top.block();
    }

    /** Whether the base has a block at or above that height. */
    boolean reaches(long height) {
        return top != null && top.block().height() >= height;
    }

    /** Refuses an entry that is out of order, or that does not extend the final chain. */
    Progress after(Settled entry) {
        if (entry.sequence() != count) {
            throw new IllegalArgumentException("entry " + entry.sequence() + " cannot follow " + count + " entries");
        }
        if (entry.abandoned()) {
            return new Progress(count + 1, top);
        }
        BlockInfo block = entry.block();
        if (top != null
                && (!block.parent().equals(top.block().hash())
                        || block.height() != top.block().height() + 1)) {
            throw new IllegalArgumentException("block " + block + " does not extend the final block " + top.block());
        }
        return new Progress(count + 1, entry);
    }
}
