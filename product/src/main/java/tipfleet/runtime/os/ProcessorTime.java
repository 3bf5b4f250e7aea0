package tipfleet.runtime.os;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * The kernel's count of this machine's processor time since it started, over all cores.
 *
 * @param idleTicks the part in which it had nothing to run, if only because all were waiting for a disk
 * @param stolenTicks the part in which it had work, and its hypervisor did not let it run
 */
public record ProcessorTime(long totalTicks, long idleTicks, long stolenTicks) {
    /** The first line's columns are user, nice, system, idle, iowait, irq, softirq and steal. Later ones repeat those. */
    private static final int COLUMNS = 8;

    private static final int IDLE = 3;

    public static ProcessorTime now() throws IOException {
        try (BufferedReader stat = Files.newBufferedReader(Path.of("/proc/stat"))) {
            return parse(stat.readLine());
        }
    }

    static ProcessorTime parse(String line) {
        long[] ticks = Arrays.stream(line.split(" +"))
                .skip(1)
                .limit(COLUMNS)
                .mapToLong(Long::parseLong)
                .toArray();
        return new ProcessorTime(Arrays.stream(ticks).sum(), ticks[IDLE] + ticks[IDLE + 1], ticks[COLUMNS - 1]);
    }

    public double idleShareSince(ProcessorTime earlier) {
        return (double) (idleTicks - earlier.idleTicks) / Math.max(1, totalTicks - earlier.totalTicks);
    }

    public double stolenShareSince(ProcessorTime earlier) {
        return (double) (stolenTicks - earlier.stolenTicks) / Math.max(1, totalTicks - earlier.totalTicks);
    }
}
