package tipfleet.storage.store;

import java.util.Objects;
import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import tipfleet.runtime.os.Resources;

/** How RocksDB is tuned for the base. The measurements are in {@code journal/base-merges-and-compaction.md}. */
final class BaseOptions {
    /** Merges wait at this many sorted runs, since ingestion ignores RocksDB's own write stalls. */
    static final int MOST_SORTED_RUNS = 24;

    /**
     * Each sorted run costs every read a filter probe, and each rewrite costs CPU. Merging six or more runs of similar
     * size keeps about 5 runs for one rewrite at 1,000 blocks. Only past 20 runs are unlike ones merged; that setting has
     * no Java setter, hence the text.
     */
    private static final String UNIVERSAL_COMPACTION =
            "{size_ratio=1;min_merge_width=6;max_size_amplification_percent=400;max_read_amp=20}";

    /**
     * A table that compaction deletes takes its blocks out of the cache, which would otherwise fill with them. At this
     * value RocksDB stops looking when under 5% of a table turns out to be cached. It has no Java setter either.
     */
    private static final String UNCACHE_AGGRESSIVENESS = "300";

    /** Dirty pages are written out as they are made, or they would pile up in front of a block's fsync. */
    static final long BYTES_PER_SYNC = 1 << 20;

    private static final long MIB = 1 << 20;

    private BaseOptions() {}

    static Cache cache(StoreSettings settings) {
        return new HyperClockCache(settings.cacheBytes(), 0, 0, false);
    }

    /** For the database. The options, and the native objects that they refer to, are closed with {@code owner}. */
    static Options forBase(StoreSettings settings, Cache cache, Resources owner) {
        // Index and filter blocks grow with the history, so they are partitioned and live in the bounded cache.
        BlockBasedTableConfig table = table(owner)
                .setBlockCache(cache)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setMetadataBlockSize(8 * 1024)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinTopLevelIndexAndFilter(true);
        Properties compaction = new Properties();
        compaction.setProperty("compaction_options_universal", UNIVERSAL_COMPACTION);
        compaction.setProperty("uncache_aggressiveness", UNCACHE_AGGRESSIVENESS);
        ColumnFamilyOptions family =
                owner.add(Objects.requireNonNull(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(compaction)));
        return keys(owner.add(new Options(owner.add(new DBOptions()), family)), table)
                .setCreateIfMissing(true)
                .setCompactionStyle(CompactionStyle.UNIVERSAL)
                .setNumLevels(MOST_SORTED_RUNS)
                .setLevel0FileNumCompactionTrigger(8)
                // By default everything is rewritten every 30 days, on all replicas at once. There is nothing to drop.
                .setTtl(0)
                .setPeriodicCompactionSeconds(0)
                // By default the query that lets go of a compacted table is the one that waits for its deletion.
                .setAvoidUnnecessaryBlockingIO(true)
                .setTargetFileSizeBase(256 * MIB)
                // RocksDB gives a quarter of the jobs to flushes.
                .setMaxBackgroundJobs(RocksLibrary.COMPACTION_THREADS + 1)
                // Everything arrives as table files.
                .setWriteBufferSize(64 * 1024)
                .setMaxOpenFiles(settings.openFiles())
                .setTableCacheNumshardbits(2)
                .setMaxFileOpeningThreads(1)
                .setBytesPerSync(BYTES_PER_SYNC)
                .setAllowFAllocate(false)
                .setMaxManifestFileSize(8 * MIB)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setMaxLogFileSize(MIB)
                .setKeepLogFileNum(2)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0);
    }

    /** For the table of one batch. Its filter and index are small, and quicker to search in one piece. */
    static Options forOneBatch(Resources owner) {
        return keys(owner.add(new Options()), table(owner).setNoBlockCache(true));
    }

    private static BlockBasedTableConfig table(Resources owner) {
        return new BlockBasedTableConfig()
                .setFilterPolicy(owner.add(new BloomFilter(10)))
                .setWholeKeyFiltering(false);
    }

    private static Options keys(Options options, BlockBasedTableConfig table) {
        return options.setTableFormatConfig(table)
                .useCappedPrefixExtractor(BaseKeys.PREFIX_BYTES)
                .setCompressionType(CompressionType.NO_COMPRESSION);
    }
}
