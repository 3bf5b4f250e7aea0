package tipfleet.lab.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import tipfleet.lab.fleet.Cores;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.lab.load.FollowedLedger;
import tipfleet.lab.report.Count;
import tipfleet.lab.report.LoadReport;
import tipfleet.lab.report.ReportText;
import tipfleet.runtime.control.AdminClient;
import tipfleet.runtime.os.Folders;

/**
 * Restarts one replica on a single core, and finds the rate that it can serve there while it goes on importing: first when
 * clients ask it directly, and then behind a gateway that asks no other replica.
 */
final class OneCorePhase {
    /** The pinned replica and one more, with which the tip moves on if the pinned one is late and gets benched. */
    static final int REPLICAS = 2;

    /** On one core the compiler competes with the queries, so the warm-up is long and gentle. */
    private static final int WARM_UP_STEPS = 5;

    private static final long FIRST_DIRECT_RATE = 10_000;
    private static final long FIRST_GATEWAY_RATE = 50_000;
    private static final Duration SETTLING = Duration.ofSeconds(2);
    private static final Duration BETWEEN_STEPS = Duration.ofSeconds(3);

    /** A replica whose blocks take longer than this is serving at the cost of importing. */
    private static final double MAX_LAG_MILLIS = 5000;

    /** In requests a second. */
    record Rates(long direct, long behindGateway) {}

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
        return search.steps() == 0
                ? Duration.ZERO
                : step.multipliedBy(search.steps() + gatewaySteps(search) + 2L * WARM_UP_STEPS);
    }

    /** The replicas beyond the first two are drained and stopped, and their data deleted. */
    Rates run(List<LocalNode> replicas, LocalNode gateway, AdminClient admin) throws IOException, InterruptedException {
        BenchSettings.Search search = settings.search();
        LocalNode pinned = replicas.getFirst();
        out.printf("Restarting %s on core %d alone%n", pinned, search.core());
        for (LocalNode spare : replicas.stream().skip(REPLICAS).toList()) {
            admin.setDrained(spare.id(), true);
            spare.stop();
            Folders.delete(spare.data());
        }
        pinned.stop();
        pinned.start(process -> process.command(Cores.pinned(List.of(search.core()), process.command())));
        pinned.awaitListening();
        long direct = highestRate(pinned, FIRST_DIRECT_RATE, search.steps());

        out.printf("Starting a gateway in front of %s%n", pinned);
        gateway.start(process ->
                process.command().addAll(List.of("--urls", pinned.url().toString())));
        gateway.awaitListening();
        return new Rates(direct, highestRate(gateway, FIRST_GATEWAY_RATE, gatewaySteps(search)));
    }

    /** That search starts nearer to its result. */
    private static int gatewaySteps(BenchSettings.Search search) {
        return Math.ceilDiv(2 * search.steps(), 3);
    }

    private long highestRate(LocalNode front, long firstRate, int steps) throws IOException, InterruptedException {
        FollowedLedger.awaitServing(List.of(front.url()));
        measure(front, firstRate / 2.0, settings.search().stepTime().multipliedBy(WARM_UP_STEPS - 1));

        var rates = new RateSearch(firstRate);
        for (int step = 0; step < steps; step++) {
            long rate = rates.nextRate();
            LoadReport.Summary figures = measure(front, (double) rate, SETTLING);
            boolean passed = meetsGoal(figures);
            out.printf(
                    Locale.ROOT,
                    "%,9d requests/s: p99 %s, %,d failed, longest tip lag %s: %s%n",
                    rate,
                    ReportText.millis(figures.worstP99().millis()),
                    figures.count(Count.FAILED),
                    ReportText.millis(longestLagMillis(figures)),
                    passed ? "within the goal" : "too much");
            rates.note(passed);
        }
        return rates.result();
    }

    private LoadReport.Summary measure(LocalNode front, double rate, Duration warmUp)
            throws IOException, InterruptedException {
        var workload = settings.workload().paced(rate, settings.search().stepTime(), warmUp);
        LoadReport report = meter.measure(ledger, List.of(front.url()), workload, line -> {});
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
