package tipfleet.lab.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.lab.load.FollowedLedger;
import tipfleet.lab.report.Count;
import tipfleet.lab.report.LoadReport;
import tipfleet.lab.report.ReportText;
import tipfleet.runtime.control.AdminClient;
import tipfleet.runtime.os.Folders;

/** Restarts one replica on a single core, and finds the rate that it can serve there while it goes on importing. */
final class OneCorePhase {
    /** The pinned replica and one more, with which the tip moves on if the pinned one is late and gets benched. */
    static final int REPLICAS = 2;

    /** On one core the compiler competes with the queries, so the warm-up is long and gentle. */
    private static final int WARM_UP_STEPS = 3;

    private static final double WARM_UP_RATE = 5000;
    private static final Duration SETTLING = Duration.ofSeconds(2);
    private static final Duration BETWEEN_STEPS = Duration.ofSeconds(3);

    /** A replica whose blocks take longer than this is serving at the cost of importing. */
    private static final double MAX_LAG_MILLIS = 5000;

    private final BenchSettings settings;
    private final Meter meter;
    private final FollowedLedger ledger;
    private final PrintWriter out;

    OneCorePhase(BenchSettings settings, Meter meter, FollowedLedger ledger, PrintWriter out) {
        this.settings = settings;
        this.meter = meter;
        this.ledger = ledger;
        this.out = out;
    }

    static Duration expectedTime(BenchSettings.Search search) {
        Duration step = search.stepTime().plus(SETTLING).plus(BETWEEN_STEPS);
        return search.steps() == 0 ? Duration.ZERO : step.multipliedBy(search.steps() + WARM_UP_STEPS);
    }

    /** Returns requests a second. The replicas beyond the first two are drained and stopped, and their data deleted. */
    long run(List<LocalNode> replicas, AdminClient admin) throws IOException, InterruptedException {
        BenchSettings.Search search = settings.search();
        LocalNode pinned = replicas.getFirst();
        out.printf("Restarting %s on core %d alone%n", pinned, search.core());
        for (LocalNode spare : replicas.stream().skip(REPLICAS).toList()) {
            admin.setDrained(spare.id(), true);
            spare.stop();
            Folders.delete(spare.data());
        }
        pinned.stop();
        pinned.start(process -> process.command(Cores.pinned(search.core(), process.command())));
        pinned.awaitListening();
        FollowedLedger.awaitServing(List.of(pinned.url()));
        measure(pinned, WARM_UP_RATE, search.stepTime().multipliedBy(WARM_UP_STEPS - 1));

        var rates = new RateSearch();
        for (int step = 0; step < search.steps(); step++) {
            long rate = rates.nextRate();
            LoadReport.Summary figures = measure(pinned, (double) rate, SETTLING);
            boolean passed = meetsGoal(figures);
            out.printf(
                    Locale.ROOT,
                    "%,9d requests/s: p99 %s, %,d failed, longest tip lag %s: %s%n",
                    rate,
                    ReportText.millis(figures.worstP99().millis()),
                    figures.count(Count.FAILED),
                    ReportText.millis(longestLagMillis(figures)),
                    passed ? "within the goal" : "too much");
            rates.note(rate, passed);
        }
        return rates.best();
    }

    private LoadReport.Summary measure(LocalNode replica, double rate, Duration warmUp)
            throws IOException, InterruptedException {
        var workload = settings.workload().paced(rate, settings.search().stepTime(), warmUp);
        LoadReport report = meter.measure(ledger, List.of(replica.url()), workload, line -> {});
        report.problems().forEach(out::println);
        return report.whole();
    }

    private boolean meetsGoal(LoadReport.Summary figures) {
        return figures.worstP99().millis() <= settings.search().waitGoal().toNanos() / 1e6
                && figures.count(Count.FAILED) == 0
                && longestLagMillis(figures) <= MAX_LAG_MILLIS;
    }

    private static double longestLagMillis(LoadReport.Summary figures) {
        return Math.max(figures.tipLag().maxMillis(), figures.forkLag().maxMillis());
    }
}
