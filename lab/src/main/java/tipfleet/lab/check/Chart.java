package tipfleet.lab.check;

import java.util.Locale;

/** One strip of the timeline, as SVG. All strips of a page share their time axis. */
final class Chart {
    static final int PLOT_WIDTH = 1100;
    private static final int MARGIN = 120;
    private static final int AXIS_HEIGHT = 20;
    private static final int TICKS = 8;

    private final Period period;
    private final int height;
    private final StringBuilder shapes = new StringBuilder();

    Chart(Period period, int height) {
        this.period = period;
        this.height = height;
    }

    static String escape(String text) {
        return text.replace("&", "&amp;")
                .replace("<", "&lt;")
                .replace(">", "&gt;")
                .replace("\"", "&quot;");
    }

    /** Draws a box over the period, from {@code top} pixels down, with a tooltip. */
    void box(Period over, double top, double boxHeight, String style, String tooltip) {
        if (boxHeight > 0 && over.overlaps(period)) {
            shapes.append(String.format(
                    Locale.ROOT,
                    "<rect class=\"%s\" x=\"%.1f\" y=\"%.1f\" width=\"%.1f\" height=\"%.1f\"><title>%s</title></rect>\n",
                    style,
                    x(over.start()),
                    top,
                    Math.max(1, x(over.end()) - x(over.start())),
                    boxHeight,
                    escape(tooltip)));
        }
    }

    /** Writes in the left margin. */
    void label(double y, String text) {
        text(MARGIN - 6, y, "end", text);
    }

    /** Writes inside a box, if the text fits. */
    void caption(Period over, double y, String text) {
        if (x(over.end()) - x(over.start()) > 6.0 * text.length()) {
            text(x(over.start()) + 2, y, "start", text);
        }
    }

    private void text(double x, double y, String anchor, String text) {
        shapes.append(String.format(
                Locale.ROOT, "<text x=\"%.1f\" y=\"%.1f\" text-anchor=\"%s\">%s</text>\n", x, y, anchor, escape(text)));
    }

    private double x(long moment) {
        long inside = Math.clamp(moment, period.start(), period.end()) - period.start();
        return MARGIN + (double) PLOT_WIDTH * inside / Math.max(1, period.length());
    }

    String render(String title) {
        for (int tick = 0; tick < TICKS; tick++) {
            long moment = period.start() + period.length() * tick / TICKS;
            box(new Period(moment, moment + 1), 0, height + 4, "grid", "");
            text(x(moment), height + 15, "middle", Times.moment(moment));
        }
        return "<h2>%s</h2>\n<svg viewBox=\"0 -8 %d %d\" role=\"img\" aria-label=\"%1$s\">\n%s</svg>\n"
                .formatted(escape(title), MARGIN + PLOT_WIDTH, height + AXIS_HEIGHT + 8, shapes);
    }
}
