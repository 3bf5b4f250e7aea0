package tipfleet.storage.store;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.TransactionValue;

/**
 * Where a transaction is: at a position in its block's file, and perhaps whole in a run's entry too.
 *
 * @param file a reader of the block, if one is at hand
 */
record TransactionPlace(
        BlockInfo block,
        int position,
        @Nullable RunEntry whole,
        @Nullable BlockFile file) {
    static TransactionPlace of(BlockInfo block, RunEntry entry) {
        return new TransactionPlace(
                block, TransactionValue.position(entry), TransactionValue.isWhole(entry) ? entry : null, null);
    }

    /** The same place, with a reader of its own, and with its bytes asked for if they are on this disk. */
    TransactionPlace ahead(BlockFiles files) {
        return whole == null ? new TransactionPlace(block, position, null, files.readerAhead(block, position)) : this;
    }

    boolean isInArchive(BlockFiles files) {
        return whole == null && !files.isLocal(block);
    }

    StoredTransaction read(BlockFiles files) {
        if (whole != null) {
            return new StoredTransaction(block.header(), whole.index(), TransactionValue.transaction(whole));
        }
        try {
            return (file == null ? files.reader(block) : file).transaction(position, StoredTransaction::new);
        } catch (IOException e) {
            throw files.failed(block, e);
        }
    }
}
