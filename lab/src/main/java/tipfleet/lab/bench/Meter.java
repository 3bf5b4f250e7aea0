package tipfleet.lab.bench;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import tipfleet.lab.load.ClientDeadlines;
import tipfleet.lab.load.FollowedLedger;
import tipfleet.lab.load.LoadRun;
import tipfleet.lab.load.LoadSettings;
import tipfleet.lab.load.Workload;
import tipfleet.lab.report.Line;
import tipfleet.lab.report.LoadReport;
import tipfleet.lab.report.Results;

/** Runs one load after another on one ledger, and reports on each together with the blocks published meanwhile. */
final class Meter {
    private final List<Line> published = new CopyOnWriteArrayList<>();
    private long runs;
    private boolean everyAnswerRight = true;

    void notePublished(Line block) {
        published.add(block);
    }

    LoadReport measure(FollowedLedger ledger, List<URI> replicas, Workload workload, Consumer<Line> progress)
            throws IOException, InterruptedException {
        var results = new Results();
        var settings = new LoadSettings(
                replicas, workload, ++runs, LoadSettings.threadsFor(workload), ClientDeadlines.STANDARD, null, null);
        try (var run = LoadRun.start(settings, ledger, progress.andThen(results.newSource()::add))) {
            run.await();
        }
        published.forEach(results.newSource()::add);
        LoadReport report = results.report(List.of());
        everyAnswerRight &= report.everyAnswerRight();
        return report;
    }

    boolean everyAnswerRight() {
        return everyAnswerRight;
    }
}
