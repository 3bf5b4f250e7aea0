package tipfleet.lab.report;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** One chart over a run's time, as SVG. An infinite value is drawn at the top edge. */
final class Panel {
    static final int WIDTH = 960;
    static final int HEIGHT = 200;

    private static final int LEFT = 76;
    private static final int RIGHT = WIDTH - 24;
    private static final int TOP = 36;
    private static final int BOTTOM = HEIGHT - 26;
    private static final int LEGEND_PITCH = 104;
    private static final List<String> COLOURS = List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7");

    enum Scale {
        LINEAR,
        LOGARITHMIC
    }

    enum Mark {
        LINE,
        DOTS
    }

    record Value(double second, double amount) {}

    private record Series(String name, Mark mark, List<Value> values) {}

    private final String title;
    private final Scale scale;
    private final List<Series> series = new ArrayList<>();

    Panel(String title, Scale scale) {
        this.title = title;
        this.scale = scale;
    }

    Panel with(String name, Mark mark, List<Value> values) {
        series.add(new Series(name, mark, values));
        return this;
    }

    String toSvg(long seconds, List<TimeRange> parts) {
        var svg = new StringBuilder();
        for (TimeRange part : parts) {
            int from = x((double) part.from(), seconds);
            svg.append("<rect x='%d' y='%d' width='%d' height='%d' fill='#000' opacity='0.06'/>\n"
                    .formatted(from, TOP, x((double) part.to(), seconds) - from, BOTTOM - TOP));
            svg.append(text(from + 3, TOP + 12, "fill='#555' font-size='10'", part.name()));
        }
        svg.append(text(LEFT, TOP - 12, "font-weight='bold'", title));
        List<Double> ticks = ticks();
        for (double tick : ticks) {
            svg.append("<path d='M%d %dH%d' stroke='#ddd'/>\n".formatted(LEFT, y(tick, ticks), RIGHT));
            svg.append(text(LEFT - 6, y(tick, ticks) + 4, "text-anchor='end'", plain(tick)));
        }
        long step = (long) Math.max(1, roundStep(seconds / 10.0));
        for (long second = 0; second <= seconds; second += step) {
            svg.append(text(x((double) second, seconds), BOTTOM + 16, "text-anchor='middle'", second + " s"));
        }
        for (int i = 0; i < series.size(); i++) {
            int legendAt = RIGHT - LEGEND_PITCH * (series.size() - i);
            svg.append(text(
                    legendAt,
                    TOP - 12,
                    "fill='" + COLOURS.get(i) + "'",
                    "● " + series.get(i).name()));
            svg.append(path(series.get(i), COLOURS.get(i), seconds, ticks));
        }
        return svg.toString();
    }

    private String path(Series drawn, String colour, long seconds, List<Double> ticks) {
        var steps = new StringBuilder();
        for (Value value : drawn.values()) {
            boolean alone = drawn.mark() == Mark.DOTS || steps.isEmpty();
            String place = x(value.second(), seconds) + " " + y(value.amount(), ticks);
            steps.append(alone ? "M" + place + "h0" : "L" + place);
        }
        return "<path d='%s' fill='none' stroke='%s' stroke-width='%s' stroke-linecap='round'/>\n"
                .formatted(steps, colour, drawn.mark() == Mark.DOTS ? "4" : "1.3");
    }

    private List<Double> ticks() {
        double highest = amounts().max().orElse(1);
        if (scale == Scale.LOGARITHMIC) {
            int low = (int) Math.floor(Math.log10(amounts().min().orElse(1)));
            int high = Math.max(low + 1, (int) Math.ceil(Math.log10(highest)));
            return IntStream.rangeClosed(low, high)
                    .mapToObj(power -> Math.pow(10, power))
                    .toList();
        }
        double step = roundStep(highest / 5);
        return IntStream.rangeClosed(0, (int) Math.ceil(highest / step))
                .mapToObj(i -> i * step)
                .toList();
    }

    private DoubleStream amounts() {
        return series.stream()
                .flatMap(each -> each.values().stream())
                .mapToDouble(Value::amount)
                .filter(amount -> amount > 0 && Double.isFinite(amount));
    }

    private int y(double amount, List<Double> ticks) {
        double share = scale == Scale.LINEAR
                ? amount / ticks.getLast()
                : Math.log(amount / ticks.getFirst()) / Math.log(ticks.getLast() / ticks.getFirst());
        return (int) Math.round(BOTTOM - Math.clamp(share, 0, 1) * (BOTTOM - TOP));
    }

    private static int x(double second, long seconds) {
        return (int) Math.round(LEFT + second / seconds * (RIGHT - LEFT));
    }

    /** The least of 1, 2 and 5 times a power of ten that is not below the given step. */
    private static double roundStep(double step) {
        double power = Math.pow(10, Math.floor(Math.log10(step)));
        return DoubleStream.of(1, 2, 5)
                .map(factor -> factor * power)
                .filter(round -> round >= step)
                .findFirst()
                .orElse(10 * power);
    }

    private static String plain(double amount) {
        return new BigDecimal(amount, new MathContext(6)).stripTrailingZeros().toPlainString();
    }

    private static String text(int x, int y, String attributes, String content) {
        String escaped = content.replace("&", "&amp;")
                .replace("<", "&lt;")
                .replace(">", "&gt;")
                .replaceAll("\\p{Cc}", " ");
        return "<text x='" + x + "' y='" + y + "' " + attributes + ">" + escaped + "</text>\n";
    }
}
