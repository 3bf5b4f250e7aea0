package tipfleet.store;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import tipfleet.blockfile.BlockIndex;
import tipfleet.chain.Settled;

/**
 * Applies settled entries to RocksDB, each in one atomic step. One thread uses it.
 *
 * <p>There is no write-ahead log: the settled log is one already. A crash leaves the base at some earlier entry, never
 * with a gap, because every entry writes the progress key, and RocksDB flushes its write buffer before it ingests a file
 * that overlaps it.
 */
final class BaseWriter {
    /** Bounds what a restart after a crash has to merge again. */
    private static final int ENTRIES_PER_FLUSH = 256;

    private static final Duration COMPACTION_POLL = Duration.ofMillis(50);
    private static final int COMPACTION_POLLS = 40;

    private final RocksDB db;
    private final Options options;
    private final Path tableFile;
    private final long smallestIngested;
    private final BaseEntries entries = new BaseEntries();
    private int unflushed;

    BaseWriter(RocksDB db, Options options, StoreFolder folder, StoreSettings settings) {
        this.db = db;
        this.options = options;
        this.tableFile = folder.staging().resolve("merge.sst");
        this.smallestIngested = settings.writeBufferBytes() / 8;
    }

    /** Waits a little for compactions that are behind. Returns false if they still are. */
    boolean awaitCompactions() throws RocksDBException, InterruptedIOException {
        for (int polls = 0; polls < COMPACTION_POLLS; polls++) {
            if (sortedRuns() < BaseOptions.MOST_SORTED_RUNS) {
                return true;
            }
            try {
                Thread.sleep(COMPACTION_POLL);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while waiting for compactions");
            }
        }
        return false;
    }

    /** Throws {@link BaseEntries.SinkException} or {@link RocksDBException} unless the block's file is at fault. */
    void apply(Settled entry, @Nullable BlockIndex index, Progress after) throws IOException, RocksDBException {
        if (index != null && entry.block().sizeBytes() >= smallestIngested) {
            ingest(entry, index, after);
        } else {
            buffer(entry, index, after);
        }
    }

    /** Each file of level 0 is a run, and so is each other level that has files. Ingestion fills empty levels first. */
    private int sortedRuns() throws RocksDBException {
        int runs = 0;
        for (int level = 0; level < db.numberLevels(); level++) {
            int files = Integer.parseInt(db.getProperty("rocksdb.num-files-at-level" + level));
            runs += level == 0 ? files : Math.min(1, files);
        }
        return runs;
    }

    private void ingest(Settled entry, BlockIndex index, Progress after) throws IOException, RocksDBException {
        // After a failure the name may still be linked to a table of the base, which must not be overwritten.
        removeTableFile();
        try (EnvOptions environment = new EnvOptions();
                SstFileWriter writer = new SstFileWriter(environment, options);
                IngestExternalFileOptions ingestion = new IngestExternalFileOptions().setMoveFiles(true)) {
            writer.open(tableFile.toString());
            entries.write(entry, index, after, writer::put);
            writer.finish();
            warm();
            db.ingestExternalFile(List.of(tableFile.toString()), ingestion);
            unflushed = 0;
        } finally {
            removeTableFile();
        }
    }

    private void buffer(Settled entry, @Nullable BlockIndex index, Progress after)
            throws IOException, RocksDBException {
        if (unflushed == ENTRIES_PER_FLUSH) {
            try (FlushOptions flush = new FlushOptions().setAllowWriteStall(true)) {
                db.flush(flush);
            }
            unflushed = 0;
        }
        try (WriteBatch batch = new WriteBatch();
                WriteOptions unlogged = new WriteOptions().setDisableWAL(true)) {
            entries.write(entry, index, after, batch::put);
            db.write(unlogged, batch);
            unflushed++;
        }
    }

    /** {@link SstFileWriter} drops its file from the page cache, and queries would read it back from the disk. */
    private void warm() throws RocksDBException {
        try (InputStream in = Files.newInputStream(tableFile)) {
            in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            throw new RocksDBException("cannot read back " + tableFile + ": " + e);
        }
    }

    private void removeTableFile() throws RocksDBException {
        try {
            Files.deleteIfExists(tableFile);
        } catch (IOException e) {
            throw new RocksDBException("cannot delete " + tableFile + ": " + e);
        }
    }
}
