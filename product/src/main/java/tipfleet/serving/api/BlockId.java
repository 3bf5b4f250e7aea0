package tipfleet.serving.api;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.store.Snapshot;

/** The two ways in which a path names a block. */
public sealed interface BlockId {
    /** The block, if it is on the snapshot's chain. */
    @Nullable
    BlockHeader find(Snapshot snapshot);

    /** Whether the cursor could have come from a page of this block. */
    boolean matches(Cursor cursor);

    record ByHeight(long height) implements BlockId {
        @Override
        public @Nullable BlockHeader find(Snapshot snapshot) {
            return snapshot.block(height);
        }

        @Override
        public boolean matches(Cursor cursor) {
            return cursor.block().height() == height;
        }
    }

    record ByHash(Hash hash) implements BlockId {
        @Override
        public @Nullable BlockHeader find(Snapshot snapshot) {
            return snapshot.block(hash);
        }

        @Override
        public boolean matches(Cursor cursor) {
            return cursor.block().hash().equals(hash);
        }
    }
}
