package tipfleet.coordinator.node;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import org.HdrHistogram.Histogram;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.lab.synthetic.FeedDestination;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.Publisher;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiException;
import tools.jackson.databind.JsonNode;

/**
 * Stops one real replica with SIGSTOP while blocks keep coming, so that a handover must wait out its lease, and times
 * reads from the others meanwhile. Arguments: an empty folder and the number of trials.
 */
public final class PausedReplicaBenchmark {
    private static final Duration PAUSE = Duration.ofSeconds(2);
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final LocalFleet fleet;
    private final ApiClient api;
    private final Histogram waitMicros = new Histogram(3);
    private final Map<String, Integer> failures = new TreeMap<>();

    private PausedReplicaBenchmark(LocalFleet fleet, ApiClient api) {
        this.fleet = fleet;
        this.api = api;
    }

    public static void main(String[] args) throws Exception {
        try (LocalFleet fleet = LocalFleet.start(FleetSettings.onFreePorts(Path.of(args[0]), 4, 3));
                ApiClient api = new ApiClient(fleet.credentials());
                Publisher _ = Publisher.start(
                        LedgerSettings.of(1, 20_000, Duration.ofMillis(250)),
                        new FeedDestination(api, fleet.feed().url()),
                        Publisher.ENDLESS,
                        new Publisher.Listener() {})) {
            new PausedReplicaBenchmark(fleet, api).run(Integer.parseInt(args[1]));
        }
    }

    private void run(int trials) throws Exception {
        List<LocalNode> replicas = fleet.nodes(Role.REPLICA);
        LocalNode victim = replicas.getFirst();
        List<LocalNode> others = replicas.subList(1, replicas.size());
        read(others, Duration.ofSeconds(30));
        waitMicros.reset();
        failures.clear();
        read(others, PAUSE.multipliedBy(trials));
        report("nobody paused");

        int heldUp = 0;
        for (int trial = 0; trial < trials; trial++) {
            HollowFleet.until("it serves", () -> failure(victim).isEmpty());
            Thread.sleep(ThreadLocalRandom.current().nextInt(1_000, 1_250));
            long slidesBefore = slides();
            victim.pause();
            read(others, PAUSE);
            heldUp += slides() > slidesBefore ? 1 : 0;
            victim.resume();
        }
        report("one paused, which held up a handover in %d of %d trials".formatted(heldUp, trials));
    }

    private void read(List<LocalNode> replicas, Duration length) throws InterruptedException {
        for (long end = System.nanoTime() + length.toNanos(); System.nanoTime() < end; ) {
            for (LocalNode replica : replicas) {
                long start = System.nanoTime();
                failure(replica).ifPresent(code -> failures.merge(code, 1, Integer::sum));
                waitMicros.recordValue((System.nanoTime() - start) / 1_000);
            }
        }
    }

    private Optional<String> failure(LocalNode replica) throws InterruptedException {
        try {
            api.get(replica.url().resolve("/v1/tip"), JsonNode.class, PATIENCE);
            return Optional.empty();
        } catch (ApiException e) {
            return Optional.of(e.code());
        } catch (IOException e) {
            return Optional.of("no answer");
        }
    }

    private long slides() throws IOException {
        long slides = 0;
        for (LocalNode node : fleet.nodes(Role.COORDINATOR)) {
            slides += HollowFleet.count(node, "tipfleet_fleet_handover_slides_total");
        }
        return slides;
    }

    private void report(String what) {
        System.out.printf(
                "%s: %d reads, failed: %s, longest wait %.1f ms%n",
                what, waitMicros.getTotalCount(), failures, waitMicros.getMaxValue() / 1e3);
        waitMicros.reset();
        failures.clear();
    }
}
