package tipfleet.lab.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tipfleet.cli.SizeConverter;
import tipfleet.lab.chaos.ChaosRun;
import tipfleet.lab.chaos.ChaosSettings;
import tipfleet.lab.chaos.FaultSchedule;
import tipfleet.lab.chaos.Sandbox;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.record.FaultKind;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.os.SetupException;

@Command(
        name = "chaos",
        description = {
            "Run a new fleet under load while its nodes are killed, paused, partitioned and given bad disks, then check"
                    + " every promise. Exits with 1 if any is broken.",
            "It works in network and mount namespaces of its own, and changes nothing outside its folder."
        })
final class ChaosCommand implements Callable<Integer> {
    /** The namespace is new, so every port is free. */
    private static final int BASE_PORT = 7000;

    private static final String BUDGET_OPTION = "--disk-budget";
    private static final long LEAST_BUDGET_BYTES = 20_000_000;
    private static final int BUDGET_BLOCKS = 170;
    private static final int FORK_PERCENT = 10;
    private static final double MAX_RATE = 1_000_000;

    @Spec
    private CommandSpec spec;

    @Option(names = "--dir", required = true, description = "A new folder, for the fleet, the record and the timeline.")
    private Path dir;

    @Option(
            names = "--tokens",
            description = "The ledger moves tokens, and the load also asks for transfers, logs, assets and counts.")
    private boolean tokens;

    @Option(
            names = "--deep-forks",
            description =
                    "Every 140 heights, the ledger replaces 17, 40, 400 or 1,000 blocks in turn, so the fleet must rewind.")
    private boolean deepForks;

    @Option(names = "--seed", paramLabel = "N", description = "Fixes the schedule, the ledger and the load.")
    private long seed = 1;

    @Option(names = "--duration", paramLabel = "TIME", defaultValue = "5m", description = "No episode begins later.")
    private Duration duration;

    @Option(
            names = "--script",
            paramLabel = "FILE",
            description = "Play these episodes, one a line, such as 'kill replica for 6s + 1.3s pause leader for 4s'."
                    + " By default the seed draws them.")
    private @Nullable Path script;

    @Option(names = "--power-loss", description = "Make every kill drop the node's unsynced writes. Needs root.")
    private boolean powerLoss;

    @Option(
            names = "--disasters",
            description = "Put a restore, an archive that goes back to a backup, or a damaged one before each episode.")
    private boolean disasters;

    @Option(
            names = "--bucket",
            description =
                    "Make the archive a bucket with a large store's waits and stray errors, which throttles before each episode.")
    private boolean bucket;

    @Option(names = "--replicas", paramLabel = "N", description = "How many replicas.")
    private int replicas = 5;

    @Option(names = "--coordinators", paramLabel = "N", description = "3 or 5.")
    private int coordinators = 3;

    @Option(
            names = "--zones",
            paramLabel = "N",
            description =
                    "Deal the nodes among this many zones, each with a feed. A drawn schedule then has a fault of a zone before each episode.")
    private int zones;

    @Option(names = "--gateways", paramLabel = "N", description = "Default: one, or one for each zone.")
    private @Nullable Integer gateways;

    @Option(
            names = "--block-size",
            paramLabel = "SIZE",
            defaultValue = "20KB",
            converter = SizeConverter.class,
            description = "The mean size of a block.")
    private long blockBytes;

    @Option(
            names = "--block-interval",
            paramLabel = "TIME",
            defaultValue = "250ms",
            description = "The shorter, the more sharply P4 is timed.")
    private Duration blockInterval;

    @Option(names = "--rate", paramLabel = "N", description = "Requests a second.")
    private double rate = 2000;

    @Option(names = "--exports", paramLabel = "N", description = "How many abandoned tips to export at the end.")
    private int exports = 10;

    @Option(
            names = "--replica-option",
            paramLabel = "OPTION",
            description = "A further option for every replica, as in --replica-option=--retained-bytes=50MB.")
    private List<String> replicaOptions = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        ChaosSettings settings = settings();
        if (settings.schedule().has(FaultKind.HUNG_DISK)
                && (settings.schedule().has(FaultKind.POWER_LOSS)
                        || settings.schedule().has(FaultKind.FULL_DISK))) {
            throw new SetupException(
                    "a run with hung-disk can have no power-loss or full-disk, which need other volumes");
        }
        if (!Sandbox.isInside()) {
            if (settings.schedule().has(FaultKind.POWER_LOSS) && !Sandbox.isRoot()) {
                throw new SetupException("power loss needs root, to mount each node's disk on a loop device");
            }
            List<String> arguments = spec.root().commandLine().getParseResult().originalArgs();
            List<String> options = new ArrayList<>(arguments);
            options.remove(spec.name());
            return Sandbox.relaunch(options);
        }
        ChaosRun.Result outcome = ChaosRun.run(settings);
        PrintWriter out = spec.commandLine().getOut();
        out.println(outcome.report());
        if (!outcome.unrecovered().isEmpty()) {
            out.println("The run ended early: " + outcome.unrecovered() + " did not become ready again.");
        }
        out.println("Seed " + seed + "; the timeline is " + dir.resolve(ChaosRun.TIMELINE));
        out.flush();
        return outcome.report().anyBroken() || !outcome.unrecovered().isEmpty() ? 1 : 0;
    }

    private ChaosSettings settings() throws IOException {
        requireNewFolder();
        if (coordinators < 3 || replicas < 3) {
            throw new SetupException("a fleet outlasts faults only with at least 3 replicas and 3 coordinators");
        }
        if (!(rate >= 1 && rate <= MAX_RATE) || exports < 0 || duration.compareTo(Duration.ofHours(12)) > 0) {
            throw new SetupException("--rate must be from 1 to 1000000, --exports 0 or more, --duration up to 12h");
        }
        FleetSettings fleet = new FleetSettings(dir, replicas, coordinators, BASE_PORT)
                .withOwnAddresses()
                .withZones(zones)
                .withFeeds(Math.max(1, zones))
                .withGateways(gateways == null ? zones : gateways)
                .with(Role.REPLICA, replicaOptionsWithBudget());
        try {
            FaultSchedule schedule = script == null
                    ? FaultSchedule.drawn(seed, duration)
                    : FaultSchedule.parse(Files.readString(script));
            schedule = zones > 1 && script == null ? schedule.withZoneFaults(seed) : schedule;
            schedule = disasters ? schedule.withDisasters(seed) : schedule;
            schedule = bucket ? schedule.withBucketFaults(seed) : schedule;
            return new ChaosSettings(
                    fleet,
                    LedgerSettings.of(seed, blockBytes, blockInterval)
                            .withForkPercent(FORK_PERCENT)
                            .withTokens(tokens)
                            .withDeepForks(deepForks),
                    powerLoss ? schedule.withPowerLoss() : schedule,
                    duration,
                    rate,
                    exports);
        } catch (IllegalArgumentException e) {
            throw new SetupException("cannot plan the run: " + e.getMessage(), e);
        }
    }

    /** So small that history is soon evicted, and reads go to owners and the archive. */
    private String[] replicaOptionsWithBudget() {
        List<String> options = new ArrayList<>(replicaOptions);
        if (options.stream().noneMatch(option -> option.startsWith(BUDGET_OPTION))) {
            options.add(BUDGET_OPTION + "=" + Math.max(LEAST_BUDGET_BYTES, BUDGET_BLOCKS * blockBytes));
        }
        return options.toArray(String[]::new);
    }

    /** The run wipes and damages what is in its folder, so it must never be given a real fleet's. */
    private void requireNewFolder() throws IOException {
        if (Files.exists(dir)) {
            try (Stream<Path> entries = Files.list(dir)) {
                if (entries.findAny().isPresent()) {
                    throw new SetupException(dir + " is not empty; a fault run needs a new folder");
                }
            }
        }
    }
}
