package tipfleet.storage.run;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import tipfleet.storage.index.Indexes;

/**
 * Chooses the runs of {@link Indexes#TOTALS} to merge. A rewind cannot truncate such a run, so its lower heights are counted again from their
 * blocks. That takes no longer than the rewind itself if no run is longer than the chain above it:
 *
 * <pre>
 * |-------- 4,096 --------|-- 2,048 --|-- 2,048 --|1,024|1,024|||||     the top
 * </pre>
 *
 * <p>So heights are divided into <i>cells</i> of each such width, and the runs that begin in one cell are merged once it is that old. Cells nest,
 * so the runs of replicas with different catalogs never overlap in part.
 */
final class TotalsMerges {
    /** Runs in a row, and the level of the one that they become. */
    record Group(List<SizedRun> runs, int level) {}

    /** Cells are counted from a {@linkplain Catalog#seams seam}, since a tip from before an import must see no subtotal that includes it. */
    private record Cell(long seam, long number) {}

    private final RunPolicy policy;
    private final List<SizedRun> runs;
    private final NavigableSet<Long> seams;
    private final long top;

    TotalsMerges(RunPolicy policy, Catalog catalog) {
        this.policy = policy;
        runs = catalog.runs(Indexes.TOTALS);
        seams = catalog.seams();
        top = catalog.topHeight();
    }

    /** The oldest that is due of each width. The narrowest need not age, and the others wait until no ordinary fork can reach them. */
    List<Group> due() {
        List<Group> due = new ArrayList<>();
        long narrower = (long) policy.fanIn() * policy.segmentBlocks();
        due.add(new Group(oldestDue(1, narrower, top), 1));
        long heights = runs.isEmpty() ? 0 : top - first(0);
        for (long width = policy.forkHeights(); width <= heights / 2 + 1; width *= 2) {
            int level = Math.min(due.size() + 1, MergePlanner.PERIOD_LEVEL);
            due.add(new Group(oldestDue(narrower, width, top - width), level));
            narrower = width;
        }
        return due.stream().filter(group -> !group.runs().isEmpty()).toList();
    }

    private List<SizedRun> oldestDue(long narrower, long width, long highest) {
        int end;
        for (int start = 0; start < runs.size(); start = end) {
            Cell cell = cell(first(start), width);
            boolean ready = follows(start) || !cell(first(start) - 1, width).equals(cell);
            for (end = start + 1; end < runs.size() && cell(first(end), width).equals(cell); end++) {
                ready &= follows(end) && !cell(first(end), narrower).equals(cell(first(end - 1), narrower));
            }
            long last = runs.get(end - 1).run().last();
            if (ready
                    && end - start > 1
                    && last <= highest
                    && !cell(last + 1, width).equals(cell)) {
                return runs.subList(start, end);
            }
        }
        return List.of();
    }

    private boolean follows(int place) {
        return place > 0 && runs.get(place - 1).run().last() + 1 == first(place);
    }

    private long first(int place) {
        return runs.get(place).run().first();
    }

    private Cell cell(long height, long width) {
        long seam = Objects.requireNonNullElse(seams.floor(height), -1L);
        return new Cell(seam, (height - seam) / width);
    }
}
