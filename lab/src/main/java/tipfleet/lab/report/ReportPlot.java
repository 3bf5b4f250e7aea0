package tipfleet.lab.report;

import static tipfleet.lab.report.Panel.Mark.DOTS;
import static tipfleet.lab.report.Panel.Mark.LINE;
import static tipfleet.lab.report.Panel.Scale.LINEAR;
import static tipfleet.lab.report.Panel.Scale.LOGARITHMIC;

import java.util.List;
import java.util.function.ToDoubleFunction;

/** A report as one SVG picture: waits, traffic, tip lag and the share serving, over the same time. */
public final class ReportPlot {
    private ReportPlot() {}

    public static String of(LoadReport report) {
        List<Panel> panels = List.of(
                new Panel("Wait, ms (failures at the top edge)", LOGARITHMIC)
                        .with(
                                "p50",
                                LINE,
                                eachSecond(report, at -> at.waitMillis().p50()))
                        .with(
                                "p99",
                                LINE,
                                eachSecond(report, at -> at.waitMillis().p99()))
                        .with(
                                "p99.9",
                                LINE,
                                eachSecond(report, at -> at.waitMillis().p999())),
                new Panel("Requests a second", LINEAR)
                        .with("answered", LINE, counts(report, Count.ANSWERED))
                        .with("failed", LINE, counts(report, Count.FAILED))
                        .with("retries", LINE, counts(report, Count.RETRIES)),
                new Panel("Tip lag, ms", LINEAR)
                        .with("block", DOTS, lags(report, false))
                        .with("fork block", DOTS, lags(report, true)),
                new Panel("Replicas serving, %", LINEAR)
                        .with("serving", LINE, eachSecond(report, LoadReport.Point::servingPercent)));
        List<TimeRange> parts =
                report.parts().stream().map(LoadReport.Summary::range).toList();
        var svg = new StringBuilder("<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 " + Panel.WIDTH + " "
                + Panel.HEIGHT * panels.size() + "' font-family='sans-serif' font-size='12'>\n"
                + "<rect width='100%' height='100%' fill='#fff'/>\n");
        for (int i = 0; i < panels.size(); i++) {
            svg.append("<g transform='translate(0 ").append(i * Panel.HEIGHT).append(")'>\n");
            svg.append(panels.get(i).toSvg(report.whole().range().to(), parts)).append("</g>\n");
        }
        return svg.append("</svg>\n").toString();
    }

    private static List<Panel.Value> eachSecond(LoadReport report, ToDoubleFunction<LoadReport.Point> amount) {
        return report.seconds().stream()
                .map(point -> new Panel.Value(point.second() + 0.5, amount.applyAsDouble(point)))
                .toList();
    }

    private static List<Panel.Value> counts(LoadReport report, Count count) {
        return eachSecond(report, point -> point.counts().getOrDefault(count, 0L));
    }

    private static List<Panel.Value> lags(LoadReport report, boolean fork) {
        return report.tipLags().stream()
                .filter(lag -> lag.fork() == fork)
                .map(lag -> new Panel.Value(lag.acceptedMicros() / 1e6 - report.startSecond(), lag.millis()))
                .toList();
    }
}
