package tipfleet.lab.hosts;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How much one host's counters rose in one period, as {@code bench/hosts/counters.sh} saves it. */
record HostPeriod(String host, String period, Map<String, Double> rises) {
    static final String SUFFIX = ".counters";

    /** A client or a server of the archive beyond one of these shares may be what limited the run. */
    private static final double MOST_STOLEN_PERCENT = 15;

    private static final double MOST_BUSY_PERCENT = 75;

    /** A virtual network may pass all of a host's packets through one thread, which fills while the other cores are idle. */
    private static final double MOST_THREAD_PERCENT = 85;

    static final double NANOS_PER_PERCENT = 1e7;

    static List<HostPeriod> read(Path file) throws IOException {
        String host = file.getFileName().toString().replace(SUFFIX, "");
        Map<String, Map<String, Double>> periods = new TreeMap<>();
        for (String line : Files.readAllLines(file)) {
            String[] fields = line.split("\t", 3);
            periods.computeIfAbsent(fields[0], _ -> new TreeMap<>()).put(fields[1], Double.valueOf(fields[2]));
        }
        return periods.entrySet().stream()
                .map(each -> new HostPeriod(host, each.getKey(), each.getValue()))
                .toList();
    }

    String role() {
        return host.replaceFirst("-[0-9]+$", "");
    }

    /** The rise of all counters whose names begin so. */
    double sum(String prefix) {
        return rises.entrySet().stream()
                .filter(each -> each.getKey().startsWith(prefix))
                .mapToDouble(Map.Entry::getValue)
                .sum();
    }

    double perSecond(String prefix) {
        return sum(prefix) / sum("seconds");
    }

    /** The share of all of the host's processor time, for counters of clock ticks. */
    double percent(String prefix) {
        return 100 * sum(prefix) / sum("cpu ");
    }

    /** Stolen time counts as busy, since a host loses it only while it has work. */
    double busyPercent() {
        return 100 - percent("cpu idle") - percent("cpu disk");
    }

    /** The share of a core that the busiest thread of any program took. */
    double busiestThreadPercent() {
        return perSecond("busiest thread") / NANOS_PER_PERCENT;
    }

    /** A slow replica or gateway voids nothing, since real fleets have them. */
    boolean voidsTheRun() {
        return (role().equals("client") || role().equals("store"))
                && (percent("cpu stolen") > MOST_STOLEN_PERCENT
                        || busyPercent() > MOST_BUSY_PERCENT
                        || busiestThreadPercent() > MOST_THREAD_PERCENT);
    }
}
