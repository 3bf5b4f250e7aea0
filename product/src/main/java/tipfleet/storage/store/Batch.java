package tipfleet.storage.store;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Hash;

/**
 * The settled entries that are not in the base yet. They are merged many at a time, which saves RocksDB two rewrites of
 * everything and spares each read a sorted run for each block. Until then they are searched like unsettled blocks.
 *
 * @param finalBlocks the blocks of those entries that are not abandoned, oldest first
 * @param progress how far the base will have come with them
 */
record Batch(List<Settled> entries, List<IndexedBlock> finalBlocks, Progress progress) {
    /** Each block adds a filter probe to reads, and an index to load at a restart. */
    private static final int MOST_ENTRIES = 64;

    static Batch over(Progress base) {
        return new Batch(List.of(), List.of(), base);
    }

    /** The block is null for an abandoned entry. */
    Batch with(Settled entry, @Nullable IndexedBlock block) {
        return new Batch(
                plus(entries, entry), block == null ? finalBlocks : plus(finalBlocks, block), progress.after(entry));
    }

    boolean isFull(long batchBytes) {
        return entries.size() >= MOST_ENTRIES || bytes() >= batchBytes;
    }

    /** Nothing may be added to it until a merge has finished. */
    boolean isOverfull(long batchBytes) {
        return entries.size() >= 2 * MOST_ENTRIES || bytes() >= 2 * batchBytes;
    }

    /** What is left of it once the base has come that far. */
    Batch above(Progress base) {
        if (progress.count() <= base.count()) {
            return over(base);
        }
        return new Batch(
                entries.stream()
                        .filter(entry -> entry.sequence() >= base.count())
                        .toList(),
                finalBlocks.stream()
                        .filter(block -> !base.reaches(block.info().height()))
                        .toList(),
                progress);
    }

    long bytes() {
        return finalBlocks.stream().mapToLong(block -> block.info().sizeBytes()).sum();
    }

    @Nullable
    Settled entry(Hash block) {
        return entries.stream()
                .filter(entry -> entry.block().hash().equals(block))
                .findFirst()
                .orElse(null);
    }

    @Nullable
    Settled entry(long sequence) {
        long index = sequence - (progress.count() - entries.size());
        return index >= 0 && index < entries.size() ? entries.get((int) index) : null;
    }

    private static <T> List<T> plus(List<T> list, T last) {
        List<T> longer = new ArrayList<>(list);
        longer.add(last);
        return longer;
    }
}
