package tipfleet.lab.simulation;

import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import tipfleet.lab.simulation.StragglerStudy.Result;
import tipfleet.protocol.leader.Policy;

/** Draws tip lag against the share serving: a line for each share, with a point for each grace. */
final class StragglerPlot {
    private static final List<String> COLOURS = List.of("#d55e00", "#e69f00", "#0072b2", "#009e73");
    private static final int PANEL_WIDTH = 460;

    private final StringBuilder svg = new StringBuilder();
    private final Result waitForAll;
    private final List<Result> benching;

    private StragglerPlot(List<Result> results) {
        waitForAll = results.getFirst();
        benching = results.subList(1, results.size());
    }

    /** The first result is that of waiting for all. */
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
        add("<g transform='translate(%d)'><text x='60' y='20' font-size='14'>%s</text>", left, title);
        add("<circle cx='436' cy='40' r='3'/>");
        add(
                "<text x='428' y='44' text-anchor='end'>wait for all: %.0f s at 100%%, off the scale</text>",
                lag.applyAsDouble(waitForAll) / 1_000);
        for (int millis = 500; millis <= 3_000; millis += 500) {
            add("<path d='M60 %.0fH440' stroke='#ddd'/>", y(millis));
            add("<text x='54' y='%.0f' text-anchor='end'>%.1f s</text>", y(millis) + 4, millis / 1_000.0);
        }
        for (double percent : new double[] {90, 95, 98, 99, 99.5, 99.8}) {
            add("<path d='M%.0f 65V390' stroke='#eee'/>", x(percent));
            add("<text x='%.0f' y='410' text-anchor='middle'>%s%%</text>", x(percent), percent);
        }
        add("<text x='245' y='435' text-anchor='middle'>healthy replicas serving (numbers: short grace, ms)</text>");
        List<Double> shares = benching.stream().map(Result::share).distinct().toList();
        for (int i = 0; i < shares.size(); i++) {
            double share = shares.get(i);
            add("<g fill='%s'><text x='70' y='%d'>share %.0f%%</text>", COLOURS.get(i), 82 + 14 * i, 100 * share);
            series(benching.stream().filter(result -> result.share() == share).toList(), lag, COLOURS.get(i));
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
                add(
                        "<text x='%.0f' y='%.0f' font-size='10' text-anchor='end'>%d</text>",
                        x - 4, y - 4, point.graceMillis());
            }
        }
    }

    /** Logarithmic in the share that does not serve. */
    private static double x(double percent) {
        return 70 + 200 * Math.log10(10 / (100 - percent));
    }

    private static double y(double millis) {
        return 390 - 0.13 * (millis - 500);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void add(String format, Object... values) {
        svg.append(String.format(Locale.ROOT, format, values)).append('\n');
    }
}
