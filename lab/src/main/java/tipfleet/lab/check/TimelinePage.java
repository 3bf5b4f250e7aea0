package tipfleet.lab.check;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tipfleet.lab.record.Fault;

/** Draws a run: faults, tips, waits and refusals on one time axis, above the verdicts. */
final class TimelinePage {
    private static final int HEIGHT = 110;
    private static final int LANE = 16;
    private static final int MAX_LANES = 60;
    private static final int MAX_COLUMNS = Chart.PLOT_WIDTH / 2;

    /** The logarithmic charts run from 100 µs to 10 s. */
    private static final int FIRST_DECADE = 2;

    private static final int DECADES = 5;

    private static final String HEAD = """
            <!doctype html>
            <html lang="en"><meta charset="utf-8"><title>tipfleet: run timeline</title>
            <style>
            body { font: 14px system-ui, sans-serif; max-width: 1260px; margin: 1em auto; color: #1d2430 }
            h2 { font-size: 14px; margin: 1em 0 .2em } svg text { font-size: 10px; pointer-events: none }
            .grid { fill: #0001 } .answer { fill: #8fcf9b } .refusal { fill: #e8a33d } .silence { fill: #c9372c }
            .fault { fill: #f0867d; opacity: .8 } .mark { fill: #2f62c4 } .faint { fill: #b9cbee } .fork { fill: #a239b5 }
            .KEPT { color: #1c7a35 } .BROKEN { color: #c9372c } .UNTESTED { color: #777 }
            </style>
            <h1>Run timeline (UTC)</h1>
            """;

    private final Run run;
    private final Period period;
    private final long columnLength;
    private final List<Slice> columns;

    private TimelinePage(Run run) {
        this.run = run;
        period = run.watched();
        columnLength = Slice.LENGTH * Math.max(1, Math.ceilDiv(period.length(), Slice.LENGTH * MAX_COLUMNS));
        Map<Long, Slice> merged = new TreeMap<>();
        run.slices()
                .forEach(slice -> merged.merge((slice.start() - period.start()) / columnLength, slice, Slice::plus));
        columns = List.copyOf(merged.values());
    }

    static String render(Run run, List<PromiseResult> verdicts) {
        TimelinePage page = new TimelinePage(run);
        StringBuilder html = new StringBuilder(HEAD);
        verdicts.forEach(verdict ->
                html.append("<b class=\"%s\">%s %1$s</b> &nbsp;\n".formatted(verdict.status(), verdict.promise())));
        html.append(page.nodes()).append(page.tips()).append(page.lags());
        html.append(page.waits()).append(page.outcomes());
        verdicts.forEach(verdict -> html.append(details(verdict)));
        return html.append("</html>\n").toString();
    }

    private static String details(PromiseResult verdict) {
        StringBuilder html = new StringBuilder("<h2 class=\"%s\">%s %1$s: %s</h2>\n<ul>\n"
                .formatted(
                        verdict.status(), verdict.promise(), verdict.promise().text()));
        verdict.evidence().forEach(line -> html.append("<li class=\"BROKEN\">" + Chart.escape(line) + "</li>\n"));
        verdict.findings().forEach(line -> html.append("<li>" + Chart.escape(line) + "</li>\n"));
        return html.append("</ul>\n").toString();
    }

    private String nodes() {
        Set<String> names = new TreeSet<>();
        run.log().faults().forEach(fault -> names.addAll(fault.nodes()));
        if (names.size() + run.answerRuns().size() <= MAX_LANES) {
            names.addAll(run.answerRuns().keySet());
        }
        List<String> lanes = new ArrayList<>(names).subList(0, Math.min(names.size(), MAX_LANES));
        Chart chart = new Chart(period, LANE * lanes.size());
        for (int i = 0; i < lanes.size(); i++) {
            String node = lanes.get(i);
            int top = LANE * i;
            chart.label(top + 10, node.replaceFirst("^http://", ""));
            for (AnswerRun answers : run.answerRuns().getOrDefault(node, List.of())) {
                Period over = new Period(answers.first().sent(), answers.last().received() + 1);
                chart.box(over, top + 10, 4, "answer", "answering");
            }
            for (Fault fault : run.log().faults()) {
                if (fault.nodes().contains(node)) {
                    Period over = new Period(fault.startMicros(), fault.endMicros(node));
                    chart.box(over, top, 10, "fault", Times.moment(over.start()) + " " + fault);
                    chart.caption(over, top + 9, fault.kind().toString());
                }
            }
        }
        return chart.render("Faults (red), and when each replica answered (green): %d nodes".formatted(lanes.size()));
    }

    private String tips() {
        Chart chart = new Chart(period, HEIGHT);
        List<Run.TipChange> changes = run.tipChanges();
        LongSummaryStatistics heights = changes.stream()
                .mapToLong(change -> change.tip().block().height())
                .summaryStatistics();
        for (int i = 0; i < changes.size(); i++) {
            Summary.Named tip = changes.get(i).tip();
            long until = i + 1 < changes.size() ? changes.get(i + 1).seen() : period.end();
            double share = (double) (tip.block().height() - heights.getMin())
                    / Math.max(1, heights.getMax() - heights.getMin());
            boolean fork = run.switchesBranch(i);
            chart.box(
                    new Period(changes.get(i).seen(), until),
                    (HEIGHT - 6) * (1 - share),
                    fork ? 6 : 2,
                    fork ? "fork" : "mark",
                    tip.toString());
        }
        if (!changes.isEmpty()) {
            chart.label(4, Long.toString(heights.getMax()));
            chart.label(HEIGHT, Long.toString(heights.getMin()));
        }
        return chart.render("The tip's height; branch switches in purple");
    }

    private String lags() {
        Chart chart = logarithmicChart();
        for (LedgerHistory.Published block : run.ledger().blocks()) {
            if (run.reached(block) != Fault.NEVER && period.contains(block.accepted())) {
                long lag = run.reached(block) - block.accepted();
                Period at = new Period(block.accepted(), block.accepted() + columnLength);
                chart.box(at, logarithmicY(lag) - 1, 3, "mark", block.name() + ": " + Times.span(lag));
            }
        }
        return chart.render("Tip lag of each block");
    }

    private String waits() {
        Chart chart = logarithmicChart();
        for (Slice column : columns) {
            long worst = column.waitAt(1);
            long p99 = column.waitAt(0.99);
            String tooltip = "%s: p99 %s, longest %s, %,d failed"
                    .formatted(Times.moment(column.start()), Times.span(p99), Times.span(worst), column.failed());
            chart.box(over(column), logarithmicY(worst), HEIGHT - logarithmicY(worst), "faint", tooltip);
            chart.box(over(column), logarithmicY(p99), HEIGHT - logarithmicY(p99), "mark", tooltip);
            chart.box(over(column), -6, column.failed() > 0 ? 6 : 0, "silence", tooltip);
        }
        return chart.render("Wait for an answer, with retries: p99 (dark), longest (light), failed requests (red)");
    }

    private String outcomes() {
        Chart chart = new Chart(period, HEIGHT);
        for (Slice column : columns) {
            double scale = (double) HEIGHT / (column.answered() + column.refused() + column.unanswered());
            String tooltip = "%s: %,d answered, %,d refused, %,d with no response"
                    .formatted(Times.moment(column.start()), column.answered(), column.refused(), column.unanswered());
            double silent = scale * column.unanswered();
            double refused = scale * column.refused();
            chart.box(over(column), 0, silent, "silence", tooltip);
            chart.box(over(column), silent, refused, "refusal", tooltip);
            chart.box(over(column), silent + refused, scale * column.answered(), "answer", tooltip);
        }
        chart.label(4, "100%");
        return chart.render("Attempts: answered (green), refused (orange), with no response (red)");
    }

    private Period over(Slice column) {
        return new Period(column.start(), column.start() + columnLength);
    }

    private Chart logarithmicChart() {
        Chart chart = new Chart(period, HEIGHT);
        for (int decade = FIRST_DECADE; decade <= FIRST_DECADE + DECADES; decade++) {
            long micros = Math.powExact(10L, decade);
            chart.label(logarithmicY(micros) + 3, Times.span(micros));
            chart.box(period, logarithmicY(micros), 1, "grid", "");
        }
        return chart;
    }

    private static double logarithmicY(long micros) {
        double decades = Math.log10((double) Math.max(1, micros)) - FIRST_DECADE;
        return HEIGHT * (1 - Math.clamp(decades / DECADES, 0, 1));
    }
}
