package tipfleet.serving.executor;

import io.prometheus.metrics.core.metrics.Counter;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.QueryMetrics;
import tipfleet.serving.query.Read;
import tipfleet.storage.search.Need;
import tipfleet.storage.search.Round;

/** Counts what a replica's calls have waited for, by route. Any thread may use it. */
final class WaitMetrics {
    private final Counter needs;
    private final Counter ownNeeds;
    private final Counter rounds;
    private final Counter diskWaits;
    private final Counter coldCalls;

    WaitMetrics(QueryMetrics port) {
        needs = port.counter(
                "tipfleet_query_needs_total", "Searches and reads that calls lacked", "route", "need", "index");
        ownNeeds =
                port.counter("tipfleet_query_own_needs_total", "Needs that this replica met, and no gateway", "reason");
        rounds = port.counter("tipfleet_query_rounds_total", "Times that a call waited for its needs", "route");
        diskWaits = port.counter(
                "tipfleet_query_disk_waits_total", "Times that a call was suspended for the disk", "route");
        coldCalls =
                port.counter("tipfleet_query_cold_calls_total", "Calls that left the event loop to wait for the disk");
    }

    void ended(Call call, Round round, boolean hadLink) {
        String route = labelOf(call);
        rounds.labelValues(route).inc();
        for (Need need : round.needs()) {
            var point = switch (need) {
                case Need.AtOwners search ->
                    needs.labelValues(route, "owners", search.search().kind().name());
                case Need.InRun search ->
                    needs.labelValues(route, "run", search.run().kind().name());
                case Need.BlockRange _ -> needs.labelValues(route, "block", "none");
                case Need.Bundle _ -> needs.labelValues(route, "bundle", "none");
            };
            point.inc();
        }
        int own = hadLink ? round.keptFromLink() : round.needs().size();
        if (own > 0) {
            ownNeeds.labelValues(hadLink ? "declined" : "direct").inc(own);
        }
    }

    void suspendedForDisk(Call call) {
        diskWaits.labelValues(labelOf(call)).inc();
    }

    void leftLoopForDisk() {
        coldCalls.inc();
    }

    private static String labelOf(Call call) {
        Read<?> read = call.route().read();
        return read != null ? read.label() : QueryMetrics.labelOf(call.route());
    }
}
