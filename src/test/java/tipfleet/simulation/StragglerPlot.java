package tipfleet.simulation;

import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import tipfleet.protocol.leader.Policy;
import tipfleet.simulation.StragglerStudy.Result;

/** Draws tip lag against the share serving: a line for each share, with a point for each grace. */
final class StragglerPlot {
    private static final List<String> COLOURS = List.of("#000000", "#d55e00", "#e69f00", "#0072b2", "#009e73");
    private static final int PANEL_WIDTH = 460;

    private final StringBuilder svg = new StringBuilder();
    private final List<Result> results;
    private final double leastServing;

    private StragglerPlot(List<Result> results) {
        this.results = results;
        leastServing = Math.floor(2
                        * results.stream()
                                .mapToDouble(Result::servingPercent)
                                .min()
                                .orElseThrow())
                / 2;
    }

    static String svg(List<Result> results) {
        StragglerPlot plot = new StragglerPlot(results);
        plot.add(
                "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 920 450' font-family='sans-serif' font-size='12'>");
        plot.add("<rect width='920' height='450' fill='white'/>");
        plot.panel(0, "Tip lag p50", Result::lagP50);
        plot.panel(PANEL_WIDTH, "Tip lag p99", Result::lagP99);
        plot.add("</svg>");
        return plot.svg.toString();
    }

    private void panel(int left, String title, ToDoubleFunction<Result> lag) {
        add(
                "<g transform='translate(%d)'><text x='60' y='20' font-size='14'>%s (points: short grace, ms)</text>",
                left, title);
        for (double seconds : new double[] {0.5, 1, 2, 4, 8, 16, 32, 64}) {
            double y = y(1_000 * seconds);
            add(
                    "<path d='M60 %.0fH430' stroke='#ddd'/><text x='54' y='%.0f' text-anchor='end'>%s s</text>",
                    y, y + 4, seconds);
        }
        for (double percent = 100; percent >= leastServing; percent -= (100 - leastServing) / 5) {
            add("<text x='%.0f' y='410' text-anchor='middle'>%.1f%%</text>", x(percent), percent);
        }
        add("<text x='245' y='435' text-anchor='middle'>healthy replicas serving, mean over time</text>");
        List<Double> shares = results.stream().map(Result::share).distinct().toList();
        for (int i = 0; i < shares.size(); i++) {
            double share = shares.get(i);
            String name = share == 0 ? "wait for all" : "share %.0f%%".formatted(100 * share);
            add("<g fill='%s'><text x='70' y='%d'>%s</text>", COLOURS.get(i), 55 + 16 * i, name);
            series(results.stream().filter(result -> result.share() == share).toList(), lag, COLOURS.get(i));
            add("</g>");
        }
        add("</g>");
    }

    private void series(List<Result> points, ToDoubleFunction<Result> lag, String colour) {
        String line = points.stream()
                .map(point -> Math.round(x(point.servingPercent())) + "," + Math.round(y(lag.applyAsDouble(point))))
                .collect(Collectors.joining(" "));
        add("<polyline points='%s' fill='none' stroke='%s'/>", line, colour);
        for (Result point : points) {
            double x = x(point.servingPercent());
            double y = y(lag.applyAsDouble(point));
            add("<circle cx='%.0f' cy='%.0f' r='3'/>", x, y);
            if (point.share() == Policy.DEFAULT.shortShare()) {
                add("<text x='%.0f' y='%.0f' font-size='10'>%d</text>", x + 4, y + 13, point.graceMillis());
            }
        }
    }

    private double x(double percent) {
        return 60 + 360 * (percent - leastServing) / (100 - leastServing);
    }

    /** A doubling of the lag is 50 units. */
    private static double y(double millis) {
        return 390 - 50 * Math.log(millis / 500) / Math.log(2);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void add(String format, Object... values) {
        svg.append(String.format(Locale.ROOT, format, values)).append('\n');
    }
}
