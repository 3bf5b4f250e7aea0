package tipfleet.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tipfleet.blockfile.Table;
import tipfleet.chain.Settled;
import tipfleet.store.run.Entries;
import tipfleet.store.run.MergedEntries;

/**
 * What a batch adds to the base, under the {@link BaseKeys}. Block files' tables are already sorted, so this only merges
 * and copies. A cursor throws {@link DamagedDataException} if a block file is at fault.
 */
final class BatchEntries {
    private BatchEntries() {}

    static Entries of(Batch batch, BlockFiles files) {
        List<Entries> sources = new ArrayList<>();
        batch.finalBlocks().reversed().forEach(block -> sources.add(new OfBlock(block, files)));
        sources.add(new Records(batch.entries()));
        return new MergedEntries(sources);
    }

    /** A block's three tables, in the order of their kinds of key. */
    private static final class OfBlock extends Entries {
        private final ByteBuffer out = ByteBuffer.allocate(LONGEST_BYTES);
        private final IndexedBlock block;
        private final BlockFiles files;
        private final long height;
        private final Table.Cursor accounts;
        private final Table.Cursor history;
        private final Table.Cursor transactions;

        OfBlock(IndexedBlock block, BlockFiles files) {
            this.block = block;
            this.files = files;
            this.height = block.info().height();
            this.accounts = block.index().accounts().cursor();
            this.history = block.index().history().cursor();
            this.transactions = block.index().transactions().cursor();
        }

        @Override
        public boolean next() {
            try {
                out.position(1);
                if (accounts.next()) {
                    accounts.copyName(out.put(BaseKeys.ACCOUNT));
                    accounts.copyValue(endKey());
                } else if (history.next()) {
                    history.copyName(out.put(BaseKeys.HISTORY));
                    out.putLong(~height).putInt(history.keySuffix());
                    history.copyValue(endKey());
                } else if (transactions.next()) {
                    transactions.copyName(out.put(BaseKeys.TRANSACTION));
                    transactions.copyValue(endKey().putLong(height));
                } else {
                    return false;
                }
            } catch (IOException e) {
                throw files.failed(block.info(), e);
            }
            int keyEnd = 1 + out.get(0);
            show(out.put(keyEnd, (byte) (out.position() - keyEnd - 1)).array(), 0);
            return true;
        }

        /** Fills in the key's length, and leaves room for the value's. */
        private ByteBuffer endKey() {
            return out.put(0, (byte) (out.position() - 1)).put((byte) 0);
        }
    }

    /** The settled records, each under every key by which it is found. */
    private static final class Records extends Entries {
        private final Iterator<Map.Entry<byte[], byte[]>> records;

        Records(List<Settled> entries) {
            Map<byte[], byte[]> sorted = new TreeMap<>(Arrays::compareUnsigned);
            for (Settled entry : entries) {
                byte[] record = SettledRecord.encode(entry);
                sorted.put(BaseKeys.block(entry.block().hash()), record);
                sorted.put(BaseKeys.sequence(entry.sequence()), record);
                if (!entry.abandoned()) {
                    sorted.put(BaseKeys.height(entry.block().height()), record);
                }
            }
            records = sorted.entrySet().iterator();
        }

        @Override
        public boolean next() {
            if (!records.hasNext()) {
                return false;
            }
            Map.Entry<byte[], byte[]> record = records.next();
            ByteBuffer out = ByteBuffer.allocate(LONGEST_BYTES);
            out.put((byte) record.getKey().length).put(record.getKey());
            out.put((byte) record.getValue().length).put(record.getValue());
            show(out.array(), 0);
            return true;
        }
    }
}
