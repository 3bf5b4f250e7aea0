package tipfleet.storage.run;

import java.util.ArrayList;
import java.util.List;
import tipfleet.storage.index.Index;

/** Sealed heights that no run of some index covers. Both ends are included. */
public record Gap(long first, long last) {
    /** Lowest first, in an imported past too. None crosses a {@linkplain Catalog#seams seam}. */
    public static List<Gap> of(Index kind, Catalog catalog) {
        List<Gap> gaps = new ArrayList<>();
        long covered = Math.min(catalog.firstHeight(), catalog.lowestHeight()) - 1;
        for (SizedRun each : catalog.runs(kind)) {
            if (each.run().first() - 1 > covered) {
                split(covered + 1, each.run().first() - 1, catalog, gaps);
            }
            covered = Math.max(covered, each.run().last());
        }
        if (covered < catalog.topHeight()) {
            split(covered + 1, catalog.topHeight(), catalog, gaps);
        }
        return gaps;
    }

    private static void split(long first, long last, Catalog catalog, List<Gap> gaps) {
        long from = first;
        for (long seam : catalog.seams().subSet(first, false, last, true)) {
            gaps.add(new Gap(from, seam - 1));
            from = seam;
        }
        gaps.add(new Gap(from, last));
    }

    public static long heights(Index kind, Catalog catalog) {
        return of(kind, catalog).stream()
                .mapToLong(gap -> gap.last - gap.first + 1)
                .sum();
    }

    public boolean meets(ScanRange range) {
        return !range.within(first, last).isEmpty();
    }
}
