package tipfleet.lab.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tipfleet.cli.ArchiveOptions;
import tipfleet.cli.ReplicaOptions;
import tipfleet.cli.SizeConverter;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.lab.fleet.MachineSize;
import tipfleet.lab.synthetic.Derived;
import tipfleet.lab.synthetic.FeedDestination;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.Publisher;
import tipfleet.runtime.control.AdminClient;
import tipfleet.runtime.control.FleetView;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiException;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.runtime.os.Resources;
import tipfleet.runtime.os.SetupException;
import tipfleet.runtime.os.Units;

@Command(
        name = "up",
        description = {
            "Run a whole fleet on this machine, each node its own process, until Ctrl-C.",
            "On a folder that has a fleet, it resumes that fleet with the options that it had."
        })
final class UpCommand implements Callable<Integer> {
    private static final long LARGE_BLOCK_BYTES = 10_000_000;
    private static final Duration POLL = Duration.ofMillis(250);

    /** Nodes raise alarms until they have found each other and elected a leader. */
    private static final Duration START_UP = Duration.ofSeconds(20);

    @Option(names = "--dir", defaultValue = "fleet", description = "The fleet's folder.")
    private Path dir;

    @Option(
            names = "--replicas",
            paramLabel = "N",
            description =
                    "Default: 5, or 3 with under four cores. Resuming with fewer drains the rest, and with more undoes that.")
    private @Nullable Integer replicas;

    @Option(names = "--coordinators", paramLabel = "N", description = "1, 3 or 5. Default: 3.")
    private @Nullable Integer coordinators;

    @Option(names = "--feeds", paramLabel = "N", description = "Any of them takes any block. Default: 1.")
    private @Nullable Integer feeds;

    @Option(
            names = "--gateways",
            paramLabel = "N",
            description = "All but the first have the ports after the last replica's. Default: 1.")
    private @Nullable Integer gateways;

    @Option(
            names = "--zones",
            paramLabel = "N",
            description = "Deal each role's nodes among this many zones. Default: none.")
    private @Nullable Integer zones;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The first gateway's port, which three ports a node follow. Default: 7000.")
    private @Nullable Integer basePort;

    @Option(
            names = "--upstream",
            paramLabel = "URL",
            description = "The gateway's upstream Ethereum node, in this run.")
    private @Nullable URI upstream;

    @Option(
            names = "--upstream-methods",
            paramLabel = "METHOD",
            split = ",",
            description = "More JSON-RPC methods that the gateway passes to that node, in this run.")
    private List<String> upstreamMethods = List.of();

    @Option(names = "--ledger", description = "synthetic, or none to publish blocks yourself. Default: synthetic.")
    private UpSettings.@Nullable Ledger ledger;

    @Option(
            names = "--block-size",
            paramLabel = "SIZE",
            converter = SizeConverter.class,
            description = "Such as 25MB. Default: 20KB, and the ledger stops after using 1 GB of disk.")
    private @Nullable Long blockBytes;

    @Option(names = "--block-interval", paramLabel = "TIME", description = "Default: 2s.")
    private @Nullable Duration blockInterval;

    @Option(names = "--seed", paramLabel = "N", description = "The synthetic ledger's seed. Default: 1.")
    private @Nullable Long seed;

    @Mixin
    private ArchiveOptions archive;

    @Option(
            names = "--disk-budget",
            paramLabel = "SIZE",
            converter = SizeConverter.class,
            description = ReplicaOptions.DISK_BUDGET)
    private @Nullable Long diskBudget;

    private final MachineSize machine = MachineSize.ofThisMachine();
    private volatile boolean stopping;

    @Override
    public Integer call() throws Exception {
        UpSettings settings = settings();
        LedgerSettings synthetic = settings.synthetic();
        int replicasBefore = (UpSettings.savedIn(dir) ? UpSettings.read(dir) : settings).replicas();
        // The signal handler is there before any node starts, so that a signal during the start leaves none behind.
        try (Resources open = new Resources();
                AutoCloseable _ = Lifecycle.closeOnSignal(open)) {
            FleetSettings shape = settings.fleet(dir);
            LocalFleet fleet = open.add(LocalFleet.open(
                    shape.withGateway(gatewayOptions(shape.gateways())), role -> jvmOptions(settings, role)));
            settings.save(dir);
            fleet.startAll();

            ApiClient api = open.add(new ApiClient(fleet.credentials()));
            Optional<Publisher> publisher = Optional.empty();
            if (settings.ledger() == UpSettings.Ledger.SYNTHETIC) {
                FeedDestination feed = new FeedDestination(api, fleet.feedUrls());
                publisher = Optional.of(open.add(
                        Publisher.startUpTo(synthetic, feed, settings.blockLimit(), new Publisher.Listener() {})));
            }
            introduce(settings, fleet);
            AdminClient admin = new AdminClient(
                    api,
                    fleet.nodes(Role.COORDINATOR).stream().map(LocalNode::url).toList());
            publisher.ifPresent(UpCommand::reportEnd);
            // Closed first, so that stopping the fleet is not reported as a fault.
            open.add(() -> stopping = true);
            watch(admin, new Resizing(replicasBefore, settings.replicas()), new FullParts(fleet.processes()));
            return 0;
        }
    }

    private UpSettings settings() throws IOException {
        if (gateways != null && gateways < 1) {
            throw new SetupException("--gateways must be 1 or more");
        }
        boolean resuming = UpSettings.savedIn(dir);
        UpSettings old = resuming ? UpSettings.read(dir) : UpSettings.demo(machine.demoReplicas());
        UpSettings settings = new UpSettings(
                UpSettings.VERSION,
                requireNonNullElse(replicas, old.replicas()),
                requireNonNullElse(coordinators, old.coordinators()),
                feeds == null ? old.feeds() : feeds,
                gateways == null ? old.gateways() : gateways,
                zones == null ? old.zones() : zones,
                requireNonNullElse(basePort, old.basePort()),
                requireNonNullElse(ledger, old.ledger()),
                requireNonNullElse(blockBytes, old.blockBytes()),
                blockInterval == null ? old.blockIntervalMillis() : blockInterval.toMillis(),
                requireNonNullElse(seed, old.seed()),
                archive.given().orElse(old.archive()),
                diskBudget == null ? old.diskBudget() : diskBudget);
        if (resuming && settings.coordinators() != old.coordinators()) {
            throw new SetupException(
                    "the fleet in %s has %d coordinators, which cannot change".formatted(dir, old.coordinators()));
        }
        if (resuming
                && old.ledger() == UpSettings.Ledger.SYNTHETIC
                && settings.ledger() == old.ledger()
                && !settings.synthetic().equals(old.synthetic())) {
            throw new SetupException("the fleet in %s holds the ledger with %s; another ledger needs another --dir"
                    .formatted(dir, old.synthetic()));
        }
        return settings;
    }

    private void introduce(UpSettings settings, LocalFleet fleet) {
        String url = "http://127.0.0.1:" + fleet.settings().balancerPort();
        System.out.printf(
                "%d replicas, %d coordinators and %s are up; %s lists them. Ctrl-C stops them.%n",
                settings.replicas(),
                settings.coordinators(),
                fleet.feedUrls().size() == 1 ? "a feed" : fleet.feedUrls().size() + " feeds",
                dir.resolve("fleet.json"));
        System.out.printf(
                "Queries:      %s%nStatus page:  %s/#token=%s%n",
                fleet.nodes(Role.GATEWAY).stream()
                        .map(gateway -> gateway.url().toString())
                        .collect(Collectors.joining(" ")),
                fleet.nodes(Role.COORDINATOR).getFirst().url(),
                fleet.credentials().secret());
        if (settings.ledger() == UpSettings.Ledger.NONE) {
            System.out.printf("Publish to:   %s/v1/blocks%n%n", fleet.feed().url());
            return;
        }
        String account = new Derived(settings.seed()).address(0).toString();
        System.out.printf("""
                Ledger:       synthetic, %2$s every %3$d ms

                Once the first block appears below, try:
                  curl %1$s/v1/tip
                  curl %1$s/v1/accounts/%4$s
                  curl '%1$s/v1/accounts/%4$s/transactions?limit=2'
                  curl -N %1$s/v1/stream

                """, url, Units.formatBytes(settings.blockBytes()), settings.blockIntervalMillis(), account);
    }

    private static void reportEnd(Publisher publisher) {
        publisher
                .finished()
                .whenComplete((_, failure) -> System.out.println(
                        "The ledger has stopped" + (failure == null ? "." : ": " + failure.getMessage())));
    }

    private void watch(AdminClient admin, Resizing resizing, FullParts full) throws IOException, InterruptedException {
        TipTicker ticker = new TipTicker();
        long beganNanos = System.nanoTime();
        boolean reachable = true;
        while (!Thread.interrupted()) {
            boolean starting = System.nanoTime() - beganNanos < START_UP.toNanos();
            full.look().filter(_ -> !starting).ifPresent(part -> System.out.println("Full: " + part));
            try {
                FleetView view = admin.fleet();
                resizing.advance(view, admin);
                ticker.lines(view, starting).forEach(System.out::println);
                reachable = true;
            } catch (IOException | ApiException e) {
                if (reachable && !stopping) {
                    System.out.println("No coordinator answers.");
                }
                reachable = false;
            }
            Thread.sleep(POLL);
        }
    }

    private List<String> jvmOptions(UpSettings settings, Role role) {
        if (settings.hasDemoLedger()) {
            return machine.demoJvmOptions();
        }
        return settings.blockBytes() >= LARGE_BLOCK_BYTES ? machine.jvmOptions(role, settings.replicas()) : List.of();
    }

    private String[] gatewayOptions(int count) {
        List<String> options = new ArrayList<>(List.of("--threads", Integer.toString(machine.gatewayThreads(count))));
        if (upstream != null) {
            Collections.addAll(options, "--upstream", upstream.toString());
        }
        upstreamMethods.forEach(method -> Collections.addAll(options, "--upstream-methods", method));
        return options.toArray(String[]::new);
    }
}
