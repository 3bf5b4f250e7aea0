package tipfleet.runtime.os;

import java.io.BufferedReader;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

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
    private static final String ALLOWED_CORES = "Cpus_allowed:";
    private static final Pattern CORE = Pattern.compile("cpu(\\d+) ");

    public static ProcessorTime now() throws IOException {
        try (BufferedReader stat = Files.newBufferedReader(Path.of("/proc/stat"))) {
            return parse(stat.readLine());
        }
    }

    /** Of only the cores that this process may run on. */
    static ProcessorTime ofOwnCores() throws IOException {
        String allowed = Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(ALLOWED_CORES))
                .map(line -> line.substring(ALLOWED_CORES.length()).strip())
                .findFirst()
                .orElse("0");
        return ofCores(allowed, Files.readAllLines(Path.of("/proc/stat")));
    }

    /** A container's file may number its cores anew. If it has none of those in the mask, all count. */
    static ProcessorTime ofCores(String hexMask, List<String> stat) {
        BigInteger mask = new BigInteger(hexMask.replace(",", ""), 16);
        return stat.stream()
                .filter(line -> {
                    Matcher core = CORE.matcher(line);
                    return core.lookingAt() && mask.testBit(Integer.parseInt(core.group(1)));
                })
                .map(ProcessorTime::parse)
                .reduce(ProcessorTime::plus)
                .orElseGet(() -> parse(stat.getFirst()));
    }

    private ProcessorTime plus(ProcessorTime other) {
        return new ProcessorTime(
                totalTicks + other.totalTicks, idleTicks + other.idleTicks, stolenTicks + other.stolenTicks);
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
