package tipfleet.store;

import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import tipfleet.node.Resources;

/** How RocksDB is tuned for the base. The measurements are in {@code journal/base-tuning.md}. */
final class BaseOptions {
    /** Merges wait when level 0 has this many files, since ingestion ignores RocksDB's own write stalls. */
    static final int MOST_LEVEL_0_FILES = 40;

    private static final long MIB = 1 << 20;

    private BaseOptions() {}

    /** The options and the native objects that they refer to are closed with {@code owner}. */
    static Options create(StoreSettings settings, Resources owner) {
        // Index and filter blocks grow with the history, so they are partitioned and live in the bounded cache.
        BlockBasedTableConfig table = new BlockBasedTableConfig()
                .setBlockCache(owner.add(new LRUCache(settings.cacheBytes(), 2, false, 0.7)))
                .setFilterPolicy(owner.add(new BloomFilter(10)))
                .setWholeKeyFiltering(false)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinTopLevelIndexAndFilter(true);
        CompactionOptionsUniversal compaction = owner.add(new CompactionOptionsUniversal())
                .setSizeRatio(Integer.getInteger("ratio", 20))
                .setMinMergeWidth(Integer.getInteger("width", 4))
                .setMaxSizeAmplificationPercent(Integer.getInteger("amp", 400));
        return owner.add(new Options())
                .setCreateIfMissing(true)
                .setTableFormatConfig(table)
                .useCappedPrefixExtractor(BaseKeys.PREFIX_BYTES)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setCompactionStyle(CompactionStyle.UNIVERSAL)
                .setCompactionOptionsUniversal(compaction)
                .setNumLevels(24)
                .setLevel0FileNumCompactionTrigger(Integer.getInteger("trigger", 10))
                .setLevel0SlowdownWritesTrigger(2 * MOST_LEVEL_0_FILES)
                .setLevel0StopWritesTrigger(2 * MOST_LEVEL_0_FILES)
                .setSoftPendingCompactionBytesLimit(0)
                .setHardPendingCompactionBytesLimit(0)
                .setTargetFileSizeBase(256 * MIB)
                // RocksDB gives a quarter of the jobs to flushes.
                .setMaxBackgroundJobs(RocksLibrary.COMPACTION_THREADS + 1)
                .setWriteBufferSize(settings.writeBufferBytes())
                .setMaxOpenFiles(settings.openFiles())
                .setTableCacheNumshardbits(2)
                .setMaxFileOpeningThreads(1)
                // A compaction's dirty pages must not pile up in front of a block's fsync.
                .setBytesPerSync(MIB)
                .setAllowFAllocate(false)
                .setMaxManifestFileSize(8 * MIB)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setMaxLogFileSize(MIB)
                .setKeepLogFileNum(2)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0);
    }
}
