package tipfleet.lab.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The time from {@code start} up to {@code end}; empty if the end is not later. */
record Period(long start, long end) {
    long length() {
        return Math.max(0, end - start);
    }

    boolean contains(long moment) {
        return start <= moment && moment < end;
    }

    boolean overlaps(Period other) {
        return start < other.end && other.start < end;
    }

    boolean overlapsAny(List<Period> others) {
        return others.stream().anyMatch(this::overlaps);
    }

    /** The longest part of this period that none of the others covers. They must be in order and apart. */
    Period longestOutside(List<Period> others) {
        List<Period> parts = new ArrayList<>();
        long from = start;
        for (Period other : others) {
            if (overlaps(other)) {
                parts.add(new Period(from, other.start));
                from = other.end;
            }
        }
        parts.add(new Period(from, end));
        return parts.stream().max(Comparator.comparingLong(Period::length)).orElseThrow();
    }
}
