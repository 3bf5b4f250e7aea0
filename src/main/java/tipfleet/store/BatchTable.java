package tipfleet.store;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;
import tipfleet.blockfile.BlockIndex;
import tipfleet.chain.Settled;

/** Writes a batch as one RocksDB table. Block files' tables are already sorted, so this only merges and copies. */
final class BatchTable {
    private final DirectEntry scratch = DirectEntry.allocate();
    private final ByteBuffer key = scratch.key();
    private final ByteBuffer value = scratch.value();
    private final Batch batch;
    private final BlockFiles files;
    private final SstFileWriter out;

    /** The few entries that are not from tables. Each is written when the key order reaches it. */
    private final TreeMap<byte[], byte[]> records = new TreeMap<>(Arrays::compareUnsigned);

    private BatchTable(Batch batch, BlockFiles files, SstFileWriter out) {
        this.batch = batch;
        this.files = files;
        this.out = out;
        for (Settled entry : batch.entries()) {
            byte[] record = SettledRecord.encode(entry);
            records.put(BaseKeys.block(entry.block().hash()), record);
            records.put(BaseKeys.sequence(entry.sequence()), record);
            if (!entry.abandoned()) {
                records.put(BaseKeys.height(entry.block().height()), record);
            }
        }
        records.put(BaseKeys.progress(), batch.progress().encode());
    }

    /** Throws {@link DamagedDataException} if a block file is at fault. */
    static void write(Batch batch, BlockFiles files, Options options, Path file) throws RocksDBException {
        try (EnvOptions environment = new EnvOptions();
                SstFileWriter out =
                        new SstFileWriter(environment.setBytesPerSync(BaseOptions.BYTES_PER_SYNC), options)) {
            out.open(file.toString());
            BatchTable table = new BatchTable(batch, files, out);
            table.writeAccounts();
            table.writeRecordsBelow(BaseKeys.HISTORY);
            table.writeHistory();
            table.writeRecordsBelow(BaseKeys.TRANSACTION);
            table.writeTransactions();
            table.writeRecordsBelow(Byte.MAX_VALUE);
            out.finish();
        }
    }

    private void writeAccounts() throws RocksDBException {
        for (var merge = new TableMerge(batch.finalBlocks(), BlockIndex::accounts, files);
                merge.hasEntry();
                merge.nextName()) {
            merge.entry().copyName(key.put(BaseKeys.ACCOUNT));
            merge.entry().copyValue(value);
            emit();
        }
    }

    private void writeHistory() throws RocksDBException {
        for (var merge = new TableMerge(batch.finalBlocks(), BlockIndex::history, files);
                merge.hasEntry();
                merge.next()) {
            merge.entry().copyName(key.put(BaseKeys.HISTORY));
            key.putLong(~merge.height()).putInt(merge.entry().keySuffix());
            merge.entry().copyValue(value);
            emit();
        }
    }

    private void writeTransactions() throws RocksDBException {
        for (var merge = new TableMerge(batch.finalBlocks(), BlockIndex::transactions, files);
                merge.hasEntry();
                merge.nextName()) {
            merge.entry().copyName(key.put(BaseKeys.TRANSACTION));
            merge.entry().copyValue(value.putLong(merge.height()));
            emit();
        }
    }

    private void writeRecordsBelow(byte kind) throws RocksDBException {
        Map<byte[], byte[]> due = records.headMap(new byte[] {kind});
        for (Map.Entry<byte[], byte[]> record : due.entrySet()) {
            out.put(record.getKey(), record.getValue());
        }
        due.clear();
    }

    private void emit() throws RocksDBException {
        out.put(key.flip(), value.flip());
        key.clear();
        value.clear();
    }
}
