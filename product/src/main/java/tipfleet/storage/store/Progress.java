package tipfleet.storage.store;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;

/**
 * How far a base has come. It is written in one atomic step with the entry that it counts.
 *
 * @param top the entry of the final chain's highest block, or null while there is none
 */
record Progress(long count, @Nullable Settled top) {
    static final Progress NONE = new Progress(0, null);

    /** The version of the base's keys and values. A base of another version is rebuilt. */
    private static final int VERSION = 2;

    private static final int FIXED_BYTES = Integer.BYTES + Long.BYTES;

    /** Null if another version wrote it. */
    static @Nullable Progress decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        if (in.getInt() != VERSION) {
            return null;
        }
        return new Progress(in.getLong(), SettledRecord.decode(Arrays.copyOfRange(bytes, FIXED_BYTES, bytes.length)));
    }

    byte[] encode() {
        byte[] record = top == null ? new byte[0] : SettledRecord.encode(top);
        return ByteBuffer.allocate(FIXED_BYTES + record.length)
                .putInt(VERSION)
                .putLong(count)
                .put(record)
                .array();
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
