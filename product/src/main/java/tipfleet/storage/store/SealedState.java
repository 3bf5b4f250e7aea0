package tipfleet.storage.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.storage.disk.DiskBudget;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.HeightRange;

/**
 * What a replica stores of its sealed history, besides the files themselves. The names are part of the stored format.
 *
 * @param cached the heights whose block files are on this disk, as ranges that rise and do not touch
 * @param cachedBytes the room that those files take
 */
record SealedState(Catalog catalog, List<HeightRange> cached, long cachedBytes) {
    static final SealedState EMPTY = new SealedState(Catalog.EMPTY, List.of(), 0);

    boolean caches(long height) {
        return placeOf(height) >= 0;
    }

    long cachedCount() {
        return cached.stream()
                .mapToLong(range -> range.last() - range.first() + 1)
                .sum();
    }

    SealedState with(Catalog newer) {
        return new SealedState(newer, cached, cachedBytes);
    }

    /** With more block files, of heights that it lacks. */
    SealedState plus(List<BlockInfo> blocks) {
        if (blocks.isEmpty()) {
            return this;
        }
        List<HeightRange> all = new ArrayList<>(cached);
        blocks.forEach(block -> all.add(new HeightRange(block.height(), block.height())));
        all.sort(Comparator.comparingLong(HeightRange::first));
        List<HeightRange> joined = new ArrayList<>();
        for (HeightRange range : all) {
            boolean touches = !joined.isEmpty() && joined.getLast().last() + 1 == range.first();
            joined.add(touches ? new HeightRange(joined.removeLast().first(), range.last()) : range);
        }
        long bytes = blocks.stream()
                .mapToLong(block -> DiskBudget.onDisk(block.sizeBytes()))
                .sum();
        return new SealedState(catalog, joined, cachedBytes + bytes);
    }

    /** Without that block's file, which it has. */
    SealedState minus(BlockInfo block) {
        List<HeightRange> left = new ArrayList<>(cached);
        int place = placeOf(block.height());
        HeightRange split = left.remove(place);
        left.addAll(
                place,
                Stream.of(
                                new HeightRange(split.first(), block.height() - 1),
                                new HeightRange(block.height() + 1, split.last()))
                        .filter(rest -> rest.first() <= rest.last())
                        .toList());
        return new SealedState(catalog, left, cachedBytes - DiskBudget.onDisk(block.sizeBytes()));
    }

    /** The highest sealed height, at or below that one, whose file is not cached. It may be below the first block. */
    long highestUncached(long atMost) {
        int place = placeOf(atMost);
        return place < 0 ? atMost : cached.get(place).first() - 1;
    }

    /** The place of the range that has this height, or -1. A history host has thousands. */
    private int placeOf(long height) {
        for (int low = 0, high = cached.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (cached.get(middle).last() < height) {
                low = middle + 1;
            } else if (cached.get(middle).first() > height) {
                high = middle;
            } else {
                return middle;
            }
        }
        return -1;
    }
}
