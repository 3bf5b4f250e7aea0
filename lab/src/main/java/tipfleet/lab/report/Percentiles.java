package tipfleet.lab.report;

import java.util.stream.DoubleStream;

/** The exact percentiles of a few values. */
public final class Percentiles {
    private final double[] sorted;

    public Percentiles(DoubleStream values) {
        sorted = values.sorted().toArray();
    }

    public int count() {
        return sorted.length;
    }

    /** The least value that this percentage of them, from 1 to 100, does not exceed. It is 0 if there are none. */
    public double at(int percent) {
        return sorted.length == 0 ? 0 : sorted[Math.ceilDiv(sorted.length * percent, 100) - 1];
    }
}
