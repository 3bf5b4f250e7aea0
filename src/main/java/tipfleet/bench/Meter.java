package tipfleet.bench;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import tipfleet.load.FollowedLedger;
import tipfleet.load.LoadRun;
import tipfleet.load.LoadSettings;
import tipfleet.load.Patience;
import tipfleet.load.Workload;
import tipfleet.report.Line;
import tipfleet.report.Report;
import tipfleet.report.Results;

/** Runs one load after another on one ledger, and reports on each together with the blocks published meanwhile. */
final class Meter {
    private final List<Line> published = new CopyOnWriteArrayList<>();
    private long runs;
    private boolean everyAnswerRight = true;

    void notePublished(Line block) {
        published.add(block);
    }

    Report measure(FollowedLedger ledger, List<URI> replicas, Workload workload, Consumer<Line> progress)
            throws IOException, InterruptedException {
        var results = new Results();
        var settings = new LoadSettings(
                replicas, workload, ++runs, LoadSettings.threadsFor(workload), Patience.STANDARD, null, null);
        try (var run = LoadRun.start(settings, ledger, progress.andThen(results.newSource()::add))) {
            run.await();
        }
        published.forEach(results.newSource()::add);
        Report report = results.report(List.of());
        everyAnswerRight &= report.everyAnswerRight();
        return report;
    }

    boolean everyAnswerRight() {
        return everyAnswerRight;
    }
}
