package tipfleet.storage.store;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import org.rocksdb.RocksDBException;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Address;

/**
 * Writes a batch as one RocksDB table, a part at a time. It throws {@link DamagedDataException} if a block file is at fault.
 */
final class BatchTable {
    private final TableFile out;
    private final TableMerge accounts;
    private final TableMerge history;
    private final TableMerge transactions;

    /** The few entries that are not from tables. Each is written when the key order reaches it. */
    private final Queue<Map.Entry<byte[], byte[]>> records;

    private final HistoryEntry historyEntry = new HistoryEntry();
    private final ByteBuffer address = ByteBuffer.allocate(Address.BYTES);

    BatchTable(Batch batch, BlockFiles files, TableFile out) {
        this.out = out;
        accounts = new TableMerge(batch.finalBlocks(), SortedEntries::accounts, files);
        history = new TableMerge(batch.finalBlocks(), SortedEntries::history, files);
        transactions = new TableMerge(batch.finalBlocks(), SortedEntries::transactions, files);
        Map<byte[], byte[]> sorted = new TreeMap<>(Arrays::compareUnsigned);
        for (Settled entry : batch.entries()) {
            byte[] record = SettledRecord.encode(entry);
            sorted.put(BaseKeys.block(entry.block().hash()), record);
            sorted.put(BaseKeys.sequence(entry.sequence()), record);
            if (!entry.abandoned()) {
                sorted.put(BaseKeys.height(entry.block().height()), record);
            }
        }
        sorted.put(BaseKeys.progress(), batch.progress().encode());
        records = new ArrayDeque<>(sorted.entrySet());
    }

    /** Writes the entries of up to that many names, and returns whether the table is now complete. */
    boolean write(long names) throws RocksDBException {
        for (long left = names; left > 0; left--) {
            if (accounts.hasEntry()) {
                writeAccount();
            } else if (history.hasEntry()) {
                writeRecordsBelow(BaseKeys.HISTORY);
                writeHistory();
            } else if (transactions.hasEntry()) {
                writeRecordsBelow(BaseKeys.TRANSACTION);
                writeTransaction();
            } else {
                writeRecordsBelow(Byte.MAX_VALUE);
                out.finish();
                return true;
            }
        }
        return false;
    }

    private void writeAccount() throws RocksDBException {
        out.key.put(BaseKeys.ACCOUNT).put(accounts.entry().name());
        out.value.put(accounts.entry().value());
        out.put();
        accounts.nextName();
    }

    private void writeHistory() throws RocksDBException {
        address.clear().put(history.entry().name());
        do {
            addPlace(history.entry().value().getInt());
        } while (history.nextOfName());
        putHistoryEntry();
    }

    private void addPlace(int position) throws RocksDBException {
        if (historyEntry.isFull()) {
            putHistoryEntry();
        }
        historyEntry.add(history.height(), position);
    }

    private void putHistoryEntry() throws RocksDBException {
        historyEntry.moveTo(out.key.put(BaseKeys.HISTORY).put(address.array()), out.value);
        out.put();
    }

    private void writeTransaction() throws RocksDBException {
        out.key.put(BaseKeys.TRANSACTION).put(transactions.entry().name());
        out.value.putLong(transactions.height()).put(transactions.entry().value());
        out.put();
        transactions.nextName();
    }

    private void writeRecordsBelow(byte kind) throws RocksDBException {
        while (!records.isEmpty() && records.element().getKey()[0] < kind) {
            Map.Entry<byte[], byte[]> record = records.remove();
            out.key.put(record.getKey());
            out.value.put(record.getValue());
            out.put();
        }
    }
}
