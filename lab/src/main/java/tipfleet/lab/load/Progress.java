package tipfleet.lab.load;

import java.io.PrintWriter;
import java.util.function.Consumer;
import tipfleet.lab.report.IntervalStats;
import tipfleet.lab.report.Line;
import tipfleet.lab.report.ReportText;

/** Prints a line for every five seconds of a client's results, and each wrong answer that they describe. */
public final class Progress implements Consumer<Line> {
    private static final int SECONDS_PER_LINE = 5;

    private final PrintWriter out;
    private final long durationSeconds;
    private long startSecond;
    private IntervalStats sum = new IntervalStats(0);
    private int seconds;

    public Progress(PrintWriter out, Workload workload) {
        this.out = out;
        durationSeconds = workload.duration().toSeconds();
    }

    @Override
    public void accept(Line line) {
        if (line instanceof Line.Start start) {
            startSecond = start.second();
        } else if (line instanceof Line.Second second) {
            sum.add(IntervalStats.of(second));
            seconds++;
            long elapsed = second.second() + 1 - startSecond;
            if (elapsed % SECONDS_PER_LINE == 0 || elapsed == durationSeconds) {
                String when = elapsed <= 0 ? "warm-up" : elapsed + "/" + durationSeconds + " s";
                out.println(ReportText.progress(when, sum, seconds));
                sum.problems().forEach(problem -> out.println("  " + problem));
                out.flush();
                sum = new IntervalStats(0);
                seconds = 0;
            }
        }
    }
}
