package tipfleet.coordinator.node;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.coordinator.raft.DiskLogFile;
import tipfleet.coordinator.raft.Group;
import tipfleet.coordinator.raft.MemberStatus;
import tipfleet.coordinator.raft.RaftMember;
import tipfleet.coordinator.raft.ReplacedException;
import tipfleet.coordinator.raft.TaskThread;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.roster.GatewayLoads;
import tipfleet.runtime.control.Seats;
import tipfleet.runtime.control.TipPolls;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiServer;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Ports;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.DataDirectory;
import tipfleet.runtime.os.FleetId;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.runtime.os.LowPriority;
import tipfleet.runtime.os.Metrics;
import tipfleet.runtime.os.Resources;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.archive.Archive;

/**
 * One coordinator node. It has four busy threads, so that none of their work can delay another's:
 *
 * <ul>
 *   <li>{@code fleet} owns the coordinator and the links from replicas and the feed, with help from
 *       {@link SpillingLoops more loops} in a very large fleet;
 *   <li>{@code polls} answers polls;
 *   <li>{@code peers} carries the links to the other nodes, and answers quorum rounds;
 *   <li>{@code log} runs Raft, and is the only one that waits for the disk.
 * </ul>
 */
public final class CoordinatorNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorNode.class);
    private static final String LOG_FILE = "raft.log";
    private static final String MOVES_FILE = "moves.json";
    private static final Duration HAND_OVER_PATIENCE = Duration.ofSeconds(1);
    private static final Duration LOOK_INTERVAL = Duration.ofMillis(100);
    private static final Duration FIRST_REMINDER = Duration.ofSeconds(5);
    private static final Duration LATER_REMINDERS = Duration.ofSeconds(30);

    private final Resources resources;
    private final RaftMember member;

    private CoordinatorNode(CoordinatorSettings settings, Network network, Archive archive, Resources resources)
            throws IOException {
        this.resources = resources;
        Group group = new Group(
                settings.id(), List.copyOf(settings.seats().endpoints().keySet()), network.zone());
        DataDirectory data = resources.add(network.openData(settings.data(), owner(settings.id(), settings.seats())));
        network.fleet().actAsCoordinator();
        MoveRegister moves = new MoveRegister(data.resolve(MOVES_FILE), settings.seats());
        ExecutorService planning = resources.add(Executors.newSingleThreadExecutor(LowPriority.threads("plan", 5)));
        TaskThread logThread = logThread();
        EventLoop peerLoop = stoppedAtClose(Transport.eventLoops("peers", 1)).next();
        NodeCounters counters = new NodeCounters();
        EventLoopGroup fleetLoops = stoppedAtClose(SpillingLoops.create("fleet", counters.openLinks::sum));
        EventLoop fleetLoop = fleetLoops.next();

        ArchivedMoves archivedMoves = resources.add(new ArchivedMoves(archive, moves, this::fleetsRestores));
        PeerLinks peers = new PeerLinks(network, peerLoop, group, moves, archivedMoves::learnIfStoredLater);
        DiskLogFile log = new DiskLogFile(data.resolve(LOG_FILE));
        RaftMember.upgrade(log, image -> {
            Bytes state = LogMigration.replay(image);
            new UpgradeArchive(archive, settings.seats())
                    .fleetOfOldCopy(StateEncoding.snapshot(state).chain())
                    .ifPresent(network.fleet()::adopt);
            return state;
        });
        RaftMember.Host raft = new RaftMember.Host(
                log,
                new ArchiveRecords(archive, Thread::startVirtualThread, archivedMoves::requireKnown),
                logThread,
                new ExecutorThread(peerLoop),
                peers::send,
                new Random(),
                InstantSource.system(),
                peers::holdsMovedSeat,
                moves.book()::addresses);
        TipPolls polls = resources.add(TipPolls.ofNode(network, fleetLoop, settings.seats(), settings.id()));
        CoordinatorHost host =
                new CoordinatorHost(fleetLoop, planning, polls, settings, group, raft, archive, counters, network);
        member = host.member();
        GatewayLoads gateways = new GatewayLoads();
        FleetLinks links = new FleetLinks(host, moves, counters, gateways);
        moves.onNewsForFronts(links::announceMoves);
        polls.askSelfAt(settings.id(), links.ownPolls());

        ApiClient api = resources.add(network.apiClient());
        FleetReporter reporter =
                new FleetReporter(settings.id(), host, moves.book(), api, network.credentials(), gateways);
        PrometheusRegistry metrics = CoordinatorMetrics.register(reporter, member, counters);
        Metrics.diskFree(metrics, data);
        ApiServer admin = resources.add(ApiServer.bind(network, settings.port()));
        new AdminRoutes(
                        host,
                        moves,
                        archivedMoves,
                        reporter,
                        api,
                        new PermitCheck(archive),
                        new PastCheck(archive),
                        new ArchiveBinding(archive),
                        new RestoreCheck(archive))
                .addTo(admin.monitoring(() -> member.leader().isPresent(), metrics), network.fleet());
        StatusPage.addTo(admin);

        resources.add(network.listen(fleetLoops, Ports.internal(settings.port()), links.offers()));
        MoveOrigin origin = new MoveOrigin(moves, member);
        peers.start(member, origin, settings.port(), resources);
        host.start();
        fleetLoop.scheduleWithFixedDelay(Lifecycle.orCrash(links::announceMergers), 1, 1, TimeUnit.SECONDS);
        archivedMoves.start(origin::isLeft);
        confirmOnceNeeded(logThread, archivedMoves, origin);
        admin.start();
        // Not at low priority: on a busy core it would starve while holding class-loading locks that the others need.
        Thread.ofPlatform().daemon().name("rehearsal").start(LeaderWarmUp::run);
        logThread.schedule(() -> remindWhileRecovering(logThread, peers, admin.endpoint()), FIRST_REMINDER.toNanos());
        LOG.info("{} is listening at {}", settings.id(), reporter.url(admin.endpoint()));
    }

    /** Makes a data folder that of a founding node. Each node of a new cluster needs this once; nothing else does. */
    public static void format(Path data, String cluster, FleetId fleet, String id, Seats seats) {
        try (DataDirectory folder = DataDirectory.open(data, cluster, owner(id, seats))) {
            RaftMember.format(new DiskLogFile(folder.resolve(LOG_FILE)));
            folder.join(fleet);
        } catch (IOException e) {
            throw new SetupException("cannot create a cluster in " + data + ": " + e.getMessage(), e);
        }
    }

    public static CoordinatorNode start(CoordinatorSettings settings, Network network, Archive archive)
            throws IOException {
        Resources resources = new Resources();
        try {
            // A restore must read a backup before it claims it. Records go only to an archive that is claimed.
            return new CoordinatorNode(settings, network, archive.claimedOrNot(), resources);
        } catch (ReplacedException e) {
            resources.close();
            throw new SetupException(String.valueOf(e.getMessage()), e);
        } catch (IOException | RuntimeException e) {
            resources.close();
            throw e;
        }
    }

    /** A leader first hands over, and stays until its heir leads. */
    @Override
    public void close() {
        if (member.handOver()) {
            long deadline = System.nanoTime() + HAND_OVER_PATIENCE.toNanos();
            while (!followsAnother() && System.nanoTime() - deadline < 0) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
            }
        }
        resources.close();
    }

    private CompletableFuture<List<Long>> fleetsRestores() {
        return member.fleetsRestores();
    }

    private boolean followsAnother() {
        return member.leader().filter(member.group().peers()::contains).isPresent();
    }

    /** The label names every seat: with other seats a majority would be another set, and the log could lose entries. */
    private static String owner(String id, Seats seats) {
        return id + " of " + String.join(",", seats.endpoints().keySet());
    }

    private void remindWhileRecovering(TaskThread thread, PeerLinks peers, Endpoint own) {
        Optional<String> advice = member.obstacle()
                .map(obstacle -> peers.seatIsElsewhere()
                        .map(seat -> moveAdvice(seat, own))
                        .orElse(obstacle));
        advice.ifPresent(text -> LOG.warn("this node takes no part yet: {}", text));
        thread.schedule(
                () -> remindWhileRecovering(thread, peers, own),
                (advice.isPresent() ? LATER_REMINDERS : FIRST_REMINDER).toNanos());
    }

    /** Usually the archive has confirmed the moves long before. */
    private void confirmOnceNeeded(TaskThread thread, ArchivedMoves moves, MoveOrigin origin) {
        MemberStatus.Role role = member.status().role();
        if (origin.isInDoubt(role) || !moves.confirmFor(role)) {
            thread.schedule(() -> confirmOnceNeeded(thread, moves, origin), LOOK_INTERVAL.toNanos());
        }
    }

    private String moveAdvice(Endpoint seat, Endpoint own) {
        return ("the other nodes look for %1$s at %2$s, and do not find this process there. If it replaces that one, make"
                        + " sure that the old one is stopped, and run `tipfleet members replace %1$s %3$s`, with --force"
                        + " if the coordinator has no leader. No other node's settings need to change")
                .formatted(member.group().self(), seat, own);
    }

    private EventLoopGroup stoppedAtClose(EventLoopGroup loops) {
        resources.add(() -> Transport.stop(loops));
        return loops;
    }

    private TaskThread logThread() {
        ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().daemon().name("log").factory());
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        resources.add(() -> {
            // An interrupt would close the file in mid-sync, which counts as a failed disk.
            executor.shutdown();
            executor.awaitTermination(2, TimeUnit.SECONDS);
        });
        return new ExecutorThread(executor);
    }
}
