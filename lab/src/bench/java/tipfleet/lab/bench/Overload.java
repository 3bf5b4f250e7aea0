package tipfleet.lab.bench;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import tipfleet.lab.load.FollowedLedger;
import tipfleet.lab.load.Workload;
import tipfleet.lab.report.Count;
import tipfleet.lab.report.LoadReport;

/**
 * Offers a replica three times its highest rate. A shared host's speed drifts within seconds, so that rate is taken
 * again before and after each turn.
 */
record Overload(Rig rig, Meter meter, FollowedLedger ledger, Path mix) {
    static final Duration LONGEST = Duration.ofMinutes(3);

    private static final int TURNS = 3;
    private static final int PEAK_SECONDS = 5;
    private static final Duration WARM_UP = Duration.ofSeconds(2);
    private static final Duration SETTLING = Duration.ofSeconds(3);
    private static final Duration MEASURED = Duration.ofSeconds(8);
    private static final Pattern ANSWERS = Pattern.compile(
            "tipfleet_query_responses_total\\{route=\"(?!health|other)\\w+\",status=\"(?:200|404|409)\"} (\\S+)");
    private static final Pattern OTHER_REFUSALS =
            Pattern.compile("tipfleet_query_refusals_total\\{reason=\"(?!overloaded|too_many)\\w+\"} (\\S+)");

    void run() throws Exception {
        URI replica = rig.replica().url();
        double before = rig.wrk().rate(replica, mix, PEAK_SECONDS);
        for (int turn = 0; turn < TURNS; turn++) {
            Workload workload =
                    Workload.standard(3 * before, SETTLING.plus(MEASURED).plusSeconds(1), WARM_UP);
            Callable<LoadReport> load = () -> meter.measure(ledger, List.of(replica), workload, _ -> {});
            FutureTask<LoadReport> report = new FutureTask<>(load);
            double otherRefusals = -sum(OTHER_REFUSALS);
            Thread.startVirtualThread(report);
            Thread.sleep(WARM_UP.plus(SETTLING));
            double answered = answersPerSecond();
            LoadReport.Summary whole = report.get().whole();
            otherRefusals += sum(OTHER_REFUSALS);
            double after = rig.wrk().rate(replica, mix, PEAK_SECONDS);
            System.out.printf(
                    "importing, %,.0f/s offered: %,.0f/s answered, %.0f%% of the highest (%,.0f and %,.0f/s); %,d refused,"
                            + " %.0f not for load; %,d broken; tip lag max %.0f ms; %.0f MiB%n",
                    workload.rate(),
                    answered,
                    200 * answered / (before + after),
                    before,
                    after,
                    whole.count(Count.REFUSED),
                    otherRefusals,
                    whole.count(Count.BROKEN),
                    whole.tipLag().maxMillis(),
                    rig.anonymousMebibytes());
            before = after;
        }
    }

    /** By the replica's count. The client's would include the backlog that is answered after the offer has ended. */
    private double answersPerSecond() throws IOException, InterruptedException {
        double first = sum(ANSWERS);
        long startNanos = System.nanoTime();
        Thread.sleep(MEASURED);
        return (sum(ANSWERS) - first) / ((System.nanoTime() - startNanos) / 1e9);
    }

    private double sum(Pattern series) throws IOException {
        return series.matcher(Rig.get(rig.replica().url(), "/metrics"))
                .results()
                .mapToDouble(match -> Double.parseDouble(match.group(1)))
                .sum();
    }
}
