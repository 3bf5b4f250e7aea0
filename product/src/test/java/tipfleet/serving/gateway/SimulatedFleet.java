package tipfleet.serving.gateway;

import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

import io.netty.handler.codec.http.HttpMethod;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.poll.PollResult;
import tipfleet.protocol.poll.TipId;
import tipfleet.protocol.roster.GatewayLoad;
import tipfleet.protocol.roster.GatewayLoads;
import tipfleet.protocol.roster.Roster;
import tipfleet.protocol.shard.Shards;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.CallDeadline;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.Route;
import tipfleet.serving.gateway.ShareDealer.Health;
import tipfleet.serving.link.CallLink;
import tipfleet.serving.link.GatewaySlots;

/**
 * Clients, gateways and {@link SimulatedReplica}s in simulated time. The gateways are the product's own {@link Forwarder}s, with their shares,
 * queues, routing and hedges, and take no time themselves. A client that has no answer after 250 ms asks another gateway too, twice at most.
 */
final class SimulatedFleet {
    private static final long REPEAT_NANOS = 250 * MILLISECOND;
    private static final int MOST_TRIES = 3;
    private static final long POLL_NANOS = 2 * MILLISECOND;
    private static final TipId TIP = new TipId(1, 1, 1, new Hash(0, 0, 0, 1));
    private static final Shards SHARDS = Shards.ofFleet("simulated");

    final SplittableRandom random;
    final List<SimulatedReplica> replicas = new ArrayList<>();
    final List<SimulatedGateway> gateways = new ArrayList<>();
    long nowNanos;
    long archiveNanos = 25 * MILLISECOND;

    /** A starved hub gets round to its timers less often. */
    long sweepNanos = Forwarder.SWEEP_MILLIS * MILLISECOND;

    /** Whether the gateways fail to meet every need. */
    boolean needsFail;

    private record Event(long dueNanos, long order, Runnable action) {}

    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::dueNanos).thenComparingLong(Event::order));
    private final Map<Endpoint, SimulatedReplica> byEndpoint = new LinkedHashMap<>();
    private final List<Route.Gated> routes;
    private long scheduled;

    /** Each of the zones, which are named a, b and so on, has so many replicas and gateways. */
    SimulatedFleet(long seed, int zones, int replicasEach, int gatewaysEach) {
        random = new SplittableRandom(seed);
        routes = Stream.generate(this::drawRoute).limit(4096).toList();
        Map<String, Endpoint> endpoints = new LinkedHashMap<>();
        for (int i = 0; i < zones * replicasEach; i++) {
            replicas.add(new SimulatedReplica(this, (char) ('a' + i % zones) + "-" + i));
            endpoints.put(replicas.getLast().id, new Endpoint("replica", 1 + i));
            byEndpoint.put(endpoints.get(replicas.getLast().id), replicas.getLast());
        }
        Roster roster = Rosters.inZones(endpoints.keySet(), endpoints::get);
        List<GatewayLoad> reports = new ArrayList<>();
        for (int i = 0; i < zones * gatewaysEach; i++) {
            reports.add(new GatewayLoad(i, 1000, String.valueOf((char) ('a' + i % zones))));
        }
        GatewayLoads loads = new GatewayLoads();
        reports.forEach(report -> loads.report(report, 0));
        for (GatewayLoad report : reports) {
            gateways.add(new SimulatedGateway(
                    report.zone(),
                    new ShareDealer(report.zone()).deal(roster, loads.report(report, 0), Health.WELL, 0)));
        }
        run((double) LinkedReplica.WARMING_NANOS / SECOND + 1, 0);
    }

    /** The requests a second that the replicas could answer if packets cost nothing, and every call went to its owner. */
    double capacity() {
        return replicas.stream().mapToDouble(SimulatedReplica::capacity).sum();
    }

    List<SimulatedReplica> inZone(String zone) {
        return replicas.stream().filter(replica -> replica.id.startsWith(zone)).toList();
    }

    /** Offers so many requests a second, and returns them. Some end only in the next run. */
    List<Request> run(double seconds, double perSecond) {
        List<Request> requests = new ArrayList<>();
        long endNanos = nowNanos + (long) (seconds * SECOND);
        offerNext(requests, perSecond, endNanos);
        while (events.element().dueNanos() < endNanos) {
            nowNanos = events.element().dueNanos();
            events.remove().action().run();
        }
        nowNanos = endNanos;
        return requests;
    }

    void after(long nanos, Runnable action) {
        events.add(new Event(nowNanos + Math.max(0, nanos), scheduled++, action));
    }

    void every(long nanos, Runnable action) {
        repeat(random.nextLong(nanos), nanos, action);
    }

    private void repeat(long firstNanos, long nanos, Runnable action) {
        after(firstNanos, () -> {
            action.run();
            repeat(nanos, nanos, action);
        });
    }

    private void offerNext(List<Request> requests, double perSecond, long endNanos) {
        double gapNanos = random.nextExponential() * SECOND / perSecond;
        if (gapNanos < endNanos - nowNanos) {
            after((long) gapNanos, () -> {
                requests.add(new Request());
                offerNext(requests, perSecond, endNanos);
            });
        }
    }

    /** Three calls in four have a key. */
    private Route.Gated drawRoute() {
        String target = random.nextInt(4) == 0
                ? "/v1/blocks/" + random.nextInt(1 << 30)
                : "/v1/transactions/" + new Hash(random.nextLong(), 0, 0, random.nextLong());
        return (Route.Gated) Call.routeOf(HttpMethod.GET, target, Bytes.EMPTY);
    }

    final class SimulatedGateway implements Forwarder.Host, TipProofs {
        final String zone;
        final Forwarder forwarder;
        final GatewaySlots slots;
        final OwnerRoutes owners;
        final Map<String, SimulatedLink> links = new LinkedHashMap<>();

        /** Whether clients send it requests. */
        boolean inUse = true;

        private final FleetShare share;
        private Runnable listener = () -> {};
        private boolean polling;
        private PollResult latest = new PollResult(0, TIP);

        SimulatedGateway(String zone, FleetShare share) {
            this.zone = zone;
            this.share = share;
            forwarder = new Forwarder(this, this, random.split());
            slots = new GatewaySlots(forwarder.requests::sum, nowNanos);
            owners = new OwnerRoutes(forwarder);
            after(random.nextLong(sweepNanos), this::sweep);
        }

        private void sweep() {
            forwarder.sweep();
            after(sweepNanos, this::sweep);
        }

        @Override
        public long nowNanos() {
            return nowNanos;
        }

        @Override
        public void execute(Runnable task) {
            after(0, task);
        }

        @Override
        public void schedule(Runnable task, long delayNanos) {
            after(delayNanos, task);
        }

        @Override
        public CallLink dial(Endpoint endpoint, Runnable heard) {
            SimulatedReplica replica = Objects.requireNonNull(byEndpoint.get(endpoint));
            links.put(replica.id, new SimulatedLink(SimulatedFleet.this, this, replica, endpoint, heard));
            return links.get(replica.id);
        }

        @Override
        public FleetShare share() {
            return share;
        }

        @Override
        public Shards shards() {
            return SHARDS;
        }

        @Override
        public long ticket() {
            if (!polling) {
                polling = true;
                after(POLL_NANOS, () -> {
                    polling = false;
                    latest = new PollResult(latest.poll() + 1, TIP);
                    listener.run();
                });
            }
            return latest.poll() + 1;
        }

        @Override
        public PollResult latest() {
            return latest;
        }

        @Override
        public void onResult(Runnable given) {
            listener = given;
        }
    }

    final class Request {
        /** From the first try to the first answer. */
        long waitMillis = Long.MAX_VALUE;

        /** What the try took that brought that answer. */
        long tryMillis = Long.MAX_VALUE;

        /** The longest that a try has waited for a refusal. */
        long refusalMillis;

        int tries;
        int openTries;
        int refusals;

        private final long arrivedNanos = nowNanos;
        private final Route.Gated route = routes.get(random.nextInt(routes.size()));
        private final InetAddress client = InetAddress.getLoopbackAddress();

        Request() {
            ask();
        }

        boolean isAnswered() {
            return waitMillis != Long.MAX_VALUE;
        }

        private void ask() {
            if (isAnswered() || tries == MOST_TRIES) {
                return;
            }
            tries++;
            openTries++;
            after(REPEAT_NANOS, this::ask);
            SimulatedGateway gateway;
            do {
                gateway = gateways.get(random.nextInt(gateways.size()));
            } while (!gateway.inUse);
            gateway.forwarder.answer(
                    new Call(route, "", "", Bytes.EMPTY, client, CallDeadline.since(nowNanos)), new Try());
        }

        /** A client does not withdraw it, so a request that is asked twice may be answered twice. */
        private final class Try implements Recipient {
            private final long sentNanos = nowNanos;

            @Override
            public boolean isWaiting() {
                return true;
            }

            @Override
            public void answered(TipName tip, Answer answer) {
                openTries--;
                if (!isAnswered()) {
                    waitMillis = (nowNanos - arrivedNanos) / MILLISECOND;
                    tryMillis = (nowNanos - sentNanos) / MILLISECOND;
                }
            }

            @Override
            public void refused(Refused refused) {
                openTries--;
                refusals++;
                refusalMillis = Math.max(refusalMillis, (nowNanos - sentNanos) / MILLISECOND);
            }
        }
    }
}
