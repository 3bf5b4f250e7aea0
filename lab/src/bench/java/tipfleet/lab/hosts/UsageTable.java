package tipfleet.lab.hosts;

import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;
import tipfleet.lab.report.Percentiles;

/** What a group of like hosts used, with a column for each period. */
final class UsageTable {
    /** Rows that stay below this in every period are left out. */
    private static final double LEAST_SHOWN = 0.3;

    private static final int BUSIEST_SHOWN = 3;
    private static final String SECONDS_SUM = "_seconds_sum";

    private final Map<String, List<HostPeriod>> byPeriod;
    private final StringBuilder text = new StringBuilder();

    private UsageTable(Map<String, List<HostPeriod>> byPeriod) {
        this.byPeriod = byPeriod;
    }

    static String of(String title, Map<String, List<HostPeriod>> byPeriod) {
        var table = new UsageTable(byPeriod);
        table.line(title, byPeriod.keySet().stream().map("%10s"::formatted).collect(joining()));
        table.processorTime();
        table.counters();
        table.busiestHosts();
        return table.text.toString();
    }

    private void processorTime() {
        for (int percent : List.of(50, 90, 100)) {
            row(
                    "busy, % of the host: p" + percent,
                    hosts -> new Percentiles(hosts.stream().mapToDouble(HostPeriod::busyPercent)).at(percent));
        }
        mean("% of the host: the node, outside the kernel", host -> host.percent("node user"));
        mean("% of the host: the node, in the kernel", host -> host.percent("node kernel"));
        mean(
                "% of the host: other programs and interrupts",
                host -> host.percent("cpu user") + host.percent("cpu kernel") - host.percent("node "));
        mean("% of the host: stolen by the hypervisor", host -> host.percent("cpu stolen"));
        mean("% of the host: idle, waiting for the disk", host -> host.percent("cpu disk"));
        mean("% of the host: idle otherwise", host -> host.percent("cpu idle"));
    }

    private void counters() {
        SortedSet<String> names = new TreeSet<>();
        byPeriod.values()
                .forEach(
                        hosts -> hosts.forEach(host -> names.addAll(host.rises().keySet())));
        for (String name : names) {
            if (name.matches("(thread|queued) .*|busiest thread")) {
                mean("% of a core: " + name, host -> rate(host, name) / HostPeriod.NANOS_PER_PERCENT);
            } else if (name.contains(SECONDS_SUM)) {
                String count = name.replace(SECONDS_SUM, "_seconds_count");
                row(
                        "mean ms: " + name.replace(SECONDS_SUM, ""),
                        hosts -> 1000 * total(hosts, name) / Math.max(1, total(hosts, count)));
            } else if (!name.matches("seconds|(cpu|node) .*|.*_seconds_count.*")) {
                mean("a second: " + name, host -> rate(host, name));
            }
        }
    }

    private void busiestHosts() {
        byPeriod.forEach((period, hosts) -> text.append("  busiest in %s: %s%n"
                .formatted(
                        period,
                        hosts.stream()
                                .sorted(comparingDouble(HostPeriod::busyPercent).reversed())
                                .limit(BUSIEST_SHOWN)
                                .map(host -> "%s %.0f%% (%.0f%% stolen, %.0f responses/s)"
                                        .formatted(
                                                host.host(),
                                                host.busyPercent(),
                                                host.percent("cpu stolen"),
                                                host.perSecond("tipfleet_query_responses_total")))
                                .collect(joining(", ")))));
    }

    private static double rate(HostPeriod host, String name) {
        return host.rises().getOrDefault(name, 0.0) / host.sum("seconds");
    }

    private static double total(List<HostPeriod> hosts, String name) {
        return hosts.stream()
                .mapToDouble(host -> host.rises().getOrDefault(name, 0.0))
                .sum();
    }

    private void mean(String label, ToDoubleFunction<HostPeriod> figure) {
        row(label, hosts -> hosts.stream().mapToDouble(figure).average().orElse(0));
    }

    private void row(String label, ToDoubleFunction<List<HostPeriod>> figure) {
        List<Double> values =
                byPeriod.values().stream().map(figure::applyAsDouble).toList();
        if (values.stream().anyMatch(value -> value >= LEAST_SHOWN)) {
            line(
                    "  " + label.replace("tipfleet_", ""),
                    values.stream()
                            .map(value -> (value < 1e6 ? "%10.1f" : "%10.2e").formatted(value))
                            .collect(joining()));
        }
    }

    private void line(String label, String columns) {
        text.append("%-84s%s%n".formatted(label, columns));
    }
}
