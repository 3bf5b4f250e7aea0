package tipfleet.coordinator.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.io.InputStream;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.HdrHistogram.Recorder;
import org.awaitility.core.ConditionFactory;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.Terms;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.message.FromFeed;
import tipfleet.protocol.message.ToFeed;
import tipfleet.runtime.control.AdminClient;
import tipfleet.runtime.control.CoordinatorLinks;
import tipfleet.runtime.control.FleetFile;
import tipfleet.runtime.control.FleetView;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.control.Seats;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Ports;
import tipfleet.runtime.net.Transport;

/** Real coordinator processes, with hollow replicas and a hollow feed in this JVM. */
final class HollowFleet implements AutoCloseable {
    private static final Duration WATCH_INTERVAL = Duration.ofMillis(20);

    final LocalFleet local;
    final Seats seats;
    final ApiClient api;
    final AdminClient admin;
    final List<HollowReplica> replicas = new CopyOnWriteArrayList<>();
    final Recorder gaps = new Recorder(3);

    /** How late the hollow replicas' own threads run. Gaps of that length are not the coordinator's doing. */
    final LongAccumulator latenessNanos = new LongAccumulator(Math::max, 0);

    /** When the feed last heard a node say that it leads. */
    volatile long announcedNanos;

    private final Network network;
    private final EventLoopGroup loops;
    private final EventLoopGroup feedLoop = Transport.eventLoops("hollow-feed", 1);
    private CoordinatorLinks feed;
    private final Set<Outbox<FromFeed>> feedLinks = ConcurrentHashMap.newKeySet();
    private volatile Outbox<FromFeed> leaderLink;
    private volatile BlockInfo head;

    HollowFleet(Path folder, int coordinators) throws IOException {
        this(folder, coordinators, 2, LocalNode::start);
    }

    HollowFleet(Path folder, int coordinators, int threads, Consumer<LocalNode> starter) throws IOException {
        this(FleetSettings.onFreePorts(folder, 2, coordinators), threads, starter);
    }

    HollowFleet(FleetSettings settings, int threads, Consumer<LocalNode> starter) throws IOException {
        local = LocalFleet.open(settings);
        coordinators().forEach(starter);
        seats = local.coordinators();
        network = Network.loopback(local.credentials());
        api = network.apiClient();
        admin = new AdminClient(
                api,
                coordinators().stream()
                        .map(node -> api.uri(node.endpoint(), ""))
                        .toList());
        loops = Transport.eventLoops("hollow", threads);
        loops.forEach(this::watchLateness);
        feedLoop.scheduleAtFixedRate(this::heartbeat, 0, Timing.RENEWAL_INTERVAL, TimeUnit.NANOSECONDS);
        feed = CoordinatorLinks.ofFeed(
                network, feedLoop.next(), seats, feedLinks::add, this::toFeed, feedLinks::remove);
    }

    static void until(String what, Callable<Boolean> condition) {
        patiently(what).until(condition);
    }

    private static ConditionFactory patiently(String what) {
        return await(what)
                .atMost(Duration.ofSeconds(60))
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(5))
                .pollInSameThread()
                .ignoreExceptionsInstanceOf(IOException.class);
    }

    List<LocalNode> coordinators() {
        return local.nodes(Role.COORDINATOR);
    }

    LocalNode leader() throws Exception {
        return local.node(patiently("a leader")
                .until(admin::fleet, view -> view.source().equals(view.leader()))
                .leader());
    }

    List<LocalNode> followers() throws Exception {
        return others(leader());
    }

    /** For a story that gives each node a part: two questions about the leader can have an election between them. */
    List<LocalNode> others(LocalNode chosen) {
        return coordinators().stream().filter(node -> !node.equals(chosen)).toList();
    }

    FleetView viewOf(LocalNode node) throws Exception {
        return api.get(node.url().resolve("/v1/fleet"), FleetView.class, Duration.ofSeconds(5));
    }

    FleetView ownViewOf(LocalNode node) throws Exception {
        return api.get(node.url().resolve("/v1/fleet?local=true"), FleetView.class, Duration.ofSeconds(5));
    }

    static long count(LocalNode node, String metric) throws IOException {
        return metrics(node.url().toString())
                .lines()
                .filter(line -> line.startsWith(metric + " "))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(metric.length())))
                .sum();
    }

    static String metrics(String url) throws IOException {
        try (InputStream body = URI.create(url + "/metrics").toURL().openStream()) {
            return new String(body.readAllBytes(), UTF_8);
        }
    }

    /** The options that point an operator's command at this fleet. */
    List<Object> options() {
        return List.of(
                "--coordinators",
                seats,
                "--credentials",
                FleetFile.credentials(local.settings().directory()));
    }

    void awaitAllVoting() {
        until(
                "every node votes",
                () -> admin.fleet().coordinators().stream()
                        .allMatch(node ->
                                node.role().equals("leader") || node.role().equals("follower")));
    }

    /** Returns the term of that leader. */
    long cutReplicasOffFromLeader() throws Exception {
        long term = term();
        replicas.forEach(replica -> replica.cutOffFromTerm = term);
        return term;
    }

    long term() throws Exception {
        return patiently("a view").until(admin::fleet, _ -> true).coordinators().stream()
                .mapToLong(node -> Terms.of(node.generation(), node.term()))
                .max()
                .orElseThrow();
    }

    /** The feed dials afresh, and for this node it gets a port that is ours and never answers. */
    void cutFeedOffFrom(LocalNode node, ServerSocket deadEnd) {
        Map<String, Endpoint> endpoints = new HashMap<>(seats.endpoints());
        endpoints.put(node.id(), new Endpoint(node.endpoint().host(), deadEnd.getLocalPort() - Ports.internal(0)));
        feed.close();
        feed = CoordinatorLinks.ofFeed(
                network, feedLoop.next(), new Seats(endpoints), feedLinks::add, this::toFeed, feedLinks::remove);
    }

    void addReplicas(int count) {
        for (int added = 0; added < count; added++) {
            replicas.add(startReplica(replicas.size()));
        }
    }

    void restart(IntPredicate numbers) {
        IntStream.range(0, replicas.size()).filter(numbers).forEach(number -> {
            replicas.get(number).close();
            replicas.set(number, startReplica(number));
        });
    }

    private HollowReplica startReplica(int number) {
        return new HollowReplica("replica-" + number, networkOf(number), loopOf(number), seats, gaps::recordValue);
    }

    /** Hollow nodes are dealt among the zones, and among the threads, by their numbers. */
    Network networkOf(int number) {
        return new Network(
                local.credentials(), "127.0.0.1", "127.0.0.1", local.settings().zone(number));
    }

    private EventLoop loopOf(int number) {
        List<EventExecutor> all =
                StreamSupport.stream(loops.spliterator(), false).toList();
        return (EventLoop) all.get(number % all.size());
    }

    /** Stops the threads of the replicas with those numbers, and all else on them, until the result is run. Their sockets stay open. */
    Runnable freeze(IntPredicate numbers) {
        CompletableFuture<Void> thawed = new CompletableFuture<>();
        List<HollowReplica> frozen = IntStream.range(0, replicas.size())
                .filter(numbers)
                .mapToObj(replicas::get)
                .toList();
        frozen.stream().map(replica -> replica.front.loop).distinct().forEach(loop -> loop.execute(thawed::join));
        frozen.forEach(replica -> replica.silent = true);
        return () -> {
            frozen.forEach(replica -> replica.silent = false);
            thawed.complete(null);
        };
    }

    /** Offers a child of {@code parent}, or a first block, and offers it again to each new leader. */
    BlockInfo publishOn(BlockInfo parent) {
        BlockInfo block = FakeData.childOf(parent);
        head = block;
        if (leaderLink != null) {
            leaderLink.send(new FromFeed.Register(block));
        }
        return block;
    }

    BlockInfo head() {
        return head;
    }

    /** Publishes a block, and waits until each replica that is well has answered from it. */
    void advance() {
        publishOn(head);
        awaitHeadServed();
    }

    void awaitHeadServed() {
        List<HollowReplica> waiting = new ArrayList<>(replicas);
        until("the head is served", () -> {
            waiting.removeIf(replica -> replica.silent || replica.stuck || replica.answer() == head.height());
            return waiting.isEmpty();
        });
    }

    @Override
    public void close() {
        replicas.forEach(HollowReplica::close);
        feed.close();
        Transport.stop(loops);
        Transport.stop(feedLoop);
        api.close();
        coordinators().stream().filter(LocalNode::isAlive).forEach(LocalNode::kill);
        local.close();
    }

    private void watchLateness(EventExecutor loop) {
        long dueNanos = System.nanoTime() + WATCH_INTERVAL.toNanos();
        loop.schedule(
                () -> {
                    latenessNanos.accumulate(System.nanoTime() - dueNanos);
                    watchLateness(loop);
                },
                WATCH_INTERVAL.toNanos(),
                TimeUnit.NANOSECONDS);
    }

    private void heartbeat() {
        BlockInfo newest = head;
        feedLinks.forEach(
                link -> link.send(new FromFeed.Heartbeat(newest == null ? List.of() : List.of(newest.digest()))));
    }

    private void toFeed(Outbox<FromFeed> link, ToFeed message) {
        if (message instanceof ToFeed.Leading) {
            link.send(new FromFeed.Subscribe(FakeData.peer("feed-0"), 1));
            leaderLink = link;
            announcedNanos = System.nanoTime();
            if (head != null) {
                link.send(new FromFeed.Register(head));
            }
        }
    }
}
