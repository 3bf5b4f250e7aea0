package tipfleet.storage.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.runtime.os.ReadMeter;
import tipfleet.storage.index.Index;
import tipfleet.storage.run.BlockEntries;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.ScanRange;

/** Finds a key's entries of any index in one block's file. Any thread may use it. */
final class BlockSearches {
    private static final long CACHE_BYTES = Runtime.getRuntime().maxMemory() / 8;
    private static final int BYTES_BESIDE_ENTRIES = 512;

    private record Source(Index kind, BlockInfo block) {}

    private final BlockFiles files;

    /** Making one reads a whole block, so it is left to the first query that needs it. That query is costly unless the block is small. */
    private final Cache<Source, BlockEntries> extracted = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(CACHE_BYTES)
            .weigher((Source _, BlockEntries entries) -> entries.sizeBytes() + BYTES_BESIDE_ENTRIES)
            .build();

    BlockSearches(BlockFiles files) {
        this.files = files;
    }

    List<RunEntry> find(Index kind, BlockInfo block, Bytes key, ScanRange range) {
        return extracted(new Source(kind, block)).find(key, range);
    }

    /** The values as a block's entries, numbered from 0, as far as the range has them. */
    static List<RunEntry> entries(BlockInfo block, List<Bytes> values, ScanRange range) {
        ReadMeter.charge((1L + Math.min(values.size(), range.limit())) * ReadMeter.ENTRY_BYTES);
        List<RunEntry> found = new ArrayList<>();
        for (int i = 0; i < values.size() && found.size() < range.limit(); i++) {
            int index = range.ascending() ? i : values.size() - 1 - i;
            if (range.contains(block.height(), index)) {
                found.add(new RunEntry(block.height(), index, values.get(index)));
            }
        }

        return found;
    }

    /** Two queries may both read the block. One that waited for the other would be held past its own deadline. */
    private BlockEntries extracted(Source source) {
        BlockEntries entries = extracted.getIfPresent(source);
        if (entries == null) {
            ReadMeter.charge(source.block().sizeBytes());
            try {
                entries = new BlockEntries(source.kind(), files.reader(source.block()), () -> ReadMeter.charge(0));
            } catch (IOException e) {
                throw files.failed(source.block(), e);
            }
            extracted.put(source, entries);
        }
        return entries;
    }
}
