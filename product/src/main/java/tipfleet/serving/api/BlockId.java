package tipfleet.serving.api;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.serving.admission.TipGate.Admitted;

/** The ways in which a query names a block. */
public sealed interface BlockId {
    /** The block, if it is on the tip's chain. */
    @Nullable
    BlockHeader find(Admitted at);

    /** A name that means the same block for as long as that block is on the chain, so that its pages can be turned. */
    sealed interface Fixed extends BlockId {
        /** Whether the cursor could have come from a page of this block. */
        boolean matches(Cursor cursor);
    }

    record ByHeight(long height) implements Fixed {
        @Override
        public @Nullable BlockHeader find(Admitted at) {
            return at.snapshot().block(height);
        }

        @Override
        public boolean matches(Cursor cursor) {
            return cursor.block().height() == height;
        }
    }

    record ByHash(Hash hash) implements Fixed {
        @Override
        public @Nullable BlockHeader find(Admitted at) {
            return at.snapshot().block(hash);
        }

        @Override
        public boolean matches(Cursor cursor) {
            return cursor.block().hash().equals(hash);
        }
    }

    /** The ledger's own marks, which its publisher gives with each block. */
    enum Mark implements BlockId {
        SAFE,
        FINALIZED;

        /** Null until the publisher has given this mark. */
        public @Nullable Long height(Admitted at) {
            return this == SAFE
                    ? at.tip().finality().safe()
                    : at.tip().finality().finalized();
        }

        @Override
        public @Nullable BlockHeader find(Admitted at) {
            Long height = height(at);
            return height == null ? null : at.snapshot().block(height);
        }
    }
}
