package tipfleet.lab.chaos;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tipfleet.lab.check.CheckReport;
import tipfleet.lab.check.Summaries;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.lab.load.ClientDeadlines;
import tipfleet.lab.load.FollowedLedger;
import tipfleet.lab.load.LoadRun;
import tipfleet.lab.load.LoadSettings;
import tipfleet.lab.load.PublishLog;
import tipfleet.lab.load.Workload;
import tipfleet.lab.record.FaultLog;
import tipfleet.lab.record.FaultLogParser;
import tipfleet.lab.record.FaultLogWriter;
import tipfleet.lab.record.Holding;
import tipfleet.lab.record.RecordWriter;
import tipfleet.lab.synthetic.FeedDestination;
import tipfleet.lab.synthetic.Publisher;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.os.SetupException;

/** One fault run from start to verdict. The publisher, the clients and the fault log share this process's clock. */
public final class ChaosRun {
    public static final String TIMELINE = "timeline.html";

    private static final String HOST = "chaos";
    private static final Duration START_PATIENCE = Duration.ofMinutes(2);
    private static final Duration LONGEST_EPISODE = Duration.ofMinutes(30);
    private static final Duration PATROL = Duration.ofMillis(100);
    private static final Duration RPC_PAUSE = Duration.ofMillis(20);
    private static final Duration SAMPLING = Duration.ofSeconds(5);
    private static final int REQUESTS_PER_CHAIN = 1000;
    private static final int REQUESTS_PER_THREAD = 10_000;

    /**
     * How a run came out.
     *
     * @param unrecovered the nodes that ended it early, by not becoming ready again
     */
    public record Result(CheckReport report, List<String> unrecovered) {}

    private final ChaosSettings settings;
    private final Sandbox sandbox;
    private final Testbed testbed;
    private final FaultLogWriter log;
    private final Path records;

    private ChaosRun(ChaosSettings settings, Sandbox sandbox, Testbed testbed, FaultLogWriter log, Path records) {
        this.settings = settings;
        this.sandbox = sandbox;
        this.testbed = testbed;
        this.log = log;
        this.records = records;
    }

    /** Must be called in a process that {@link Sandbox#relaunch} started. */
    public static Result run(ChaosSettings settings) throws IOException, InterruptedException {
        Sandbox sandbox = Sandbox.enter();
        var fleet = settings.fleet();
        Path records = fleet.directory().resolve("record");
        try (var testbed = new Testbed(sandbox, fleet, settings.schedule());
                var log = new FaultLogWriter(records, fleet.replicas(), fleet.coordinators())) {
            return new ChaosRun(settings, sandbox, testbed, log, records).run();
        }
    }

    private Result run() throws IOException, InterruptedException {
        requireNamedNodes();
        testbed.startAll();
        Stream.concat(testbed.fronts().stream(), testbed.fleet().nodes(Role.FEED).stream())
                .forEach(node -> log.node(node.id(), node.url().toString()));
        List<LocalNode> unrecovered;
        try (RecordWriter record = RecordWriter.create(records, HOST, Duration.ZERO);
                Publisher ledger = startLedger(record)) {
            unrecovered = underLoad(ledger, record);
            if (ledger.finished().isCompletedExceptionally()) {
                Throwable cause = ledger.finished().exceptionNow();
                throw new IOException("the ledger could not go on: " + cause.getMessage(), cause);
            }
        }
        Path directory = settings.fleet().directory();
        for (LocalNode replica : testbed.fleet().nodes(Role.REPLICA)) {
            Files.copy(replica.log(), records.resolve(replica.id() + Holding.LOG_SUFFIX));
        }
        Summaries summaries = Summaries.read(List.of(records));

        Exports.verify(directory, settings.ledger(), summaries.tips(), settings.exports(), log);
        CheckReport report = new CheckReport(summaries, FaultLogParser.read(records.resolve(FaultLog.FILE_NAME)));
        report.writeTimeline(directory.resolve(TIMELINE));
        return new Result(report, unrecovered.stream().map(LocalNode::id).toList());
    }

    private List<LocalNode> underLoad(Publisher ledger, RecordWriter record) throws IOException, InterruptedException {
        List<URI> fronts = testbed.fronts().stream().map(LocalNode::url).toList();
        Supervisor supervisor = new Supervisor(testbed, log);
        Injector injector = new Injector(sandbox, settings.schedule(), testbed, supervisor, log);
        List<LocalNode> unready = supervisor.awaitAllReady(START_PATIENCE);
        if (!unready.isEmpty()) {
            throw new IOException(
                    unready + " did not become ready; see " + unready.getFirst().log());
        }
        try (var model = FollowedLedger.of(fronts, settings.length());
                var rpc = new RpcProbe(fronts, record);
                var resources = new ResourceLog(
                        settings.fleet().directory(), testbed.fleet().nodes());
                LoadRun _ = LoadRun.start(load(fronts), model, _ -> {});
                var _ = new Repeater("rpc-probe", RPC_PAUSE, rpc::askNext);
                var _ = new Repeater("resource-log", SAMPLING, resources::sample);
                var _ = new Repeater("supervisor", PATROL, supervisor::patrol)) {
            return new Director(testbed, supervisor, injector, ledger, log)
                    .play(
                            settings.schedule(),
                            settings.length(),
                            settings.ledger().seed());
        }
    }

    private Publisher startLedger(RecordWriter record) {
        var feed = new FeedDestination(testbed.api(), testbed.fleet().feedUrls());
        return Publisher.start(
                settings.ledger(), feed, Publisher.ENDLESS, new RewindLog(new PublishLog(_ -> {}, record), log));
    }

    private LoadSettings load(List<URI> fronts) {
        Workload standard = Workload.standard(settings.rate(), settings.length().plus(LONGEST_EPISODE), Duration.ZERO);
        return new LoadSettings(
                fronts,
                settings.ledger().tokens() ? standard.withExplorerLists() : standard,
                settings.ledger().seed(),
                (int) Math.ceil(settings.rate() / REQUESTS_PER_THREAD),
                ClientDeadlines.STANDARD,
                null,
                new LoadSettings.Recording(
                        records, HOST, Duration.ZERO, (int) Math.ceil(settings.rate() / REQUESTS_PER_CHAIN)));
    }

    private void requireNamedNodes() {
        Set<String> ids = testbed.fleet().nodes().stream().map(LocalNode::id).collect(Collectors.toSet());
        settings.schedule()
                .steps()
                .flatMap(step -> step.targets().stream())
                .filter(target -> target.matches(".*-[0-9]+")
                        && !ids.contains(target)
                        && testbed.fleet().inZone(target).isEmpty())
                .findFirst()
                .ifPresent(target -> {
                    throw new SetupException("the script names " + target + ", which this fleet does not have");
                });
    }
}
