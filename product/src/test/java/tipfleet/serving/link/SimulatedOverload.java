package tipfleet.serving.link;

import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import tipfleet.serving.admission.CallQueue;
import tipfleet.serving.admission.ImportState;
import tipfleet.serving.answer.CallDeadline;
import tipfleet.serving.query.CostClass;

/**
 * Gateways and replicas in steps of a millisecond, around the product's own queues and windows. The seed draws their numbers,
 * speeds, distances, quotas and shares of the requests. There are no hedges or retries.
 */
final class SimulatedOverload {
    private static final long MILLISECOND = 1_000_000;

    /** A page is this many look-ups' work, and a fifth of the requests are pages. */
    private static final int PAGE_WORK = 4;

    private static final double MEAN_WORK = 0.8 + 0.2 * PAGE_WORK;

    final List<Replica> replicas;
    final List<Request> requests = new ArrayList<>();

    private record Packet(int dueMillis, long order, Runnable arrive) {}

    private final SplittableRandom random;
    private final List<List<Link>> gateways;
    private final Queue<Packet> network =
            new PriorityQueue<>(Comparator.comparingInt(Packet::dueMillis).thenComparingLong(Packet::order));
    private long packets;
    private int nowMillis;

    SimulatedOverload(long seed) {
        this(seed, 1, 9);
    }

    /** Each of a gateway's event loops has links of its own, and counts as a gateway here. */
    SimulatedOverload(long seed, int fewestGateways, int gatewaysBound) {
        random = new SplittableRandom(seed);
        replicas = Stream.generate(Replica::new).limit(random.nextInt(5, 9)).toList();
        gateways = Stream.generate(() -> replicas.stream().map(Link::new).toList())
                .limit(random.nextInt(fewestGateways, gatewaysBound))
                .toList();
    }

    /** In look-ups for each millisecond. */
    double capacity() {
        return replicas.stream().mapToDouble(replica -> replica.speed).sum();
    }

    /** Offers so many look-ups' work in each millisecond, and returns those requests. Some of them end only in the next run. */
    List<Request> run(int seconds, double work) {
        int first = requests.size();
        for (int end = nowMillis + 1000 * seconds; nowMillis < end; nowMillis++) {
            while (!network.isEmpty() && network.element().dueMillis() <= nowMillis) {
                network.remove().arrive().run();
            }
            for (double at = random.nextExponential(); at < work / MEAN_WORK; at += random.nextExponential()) {
                arrive();
            }
            if (nowMillis % 10 == 0) {
                gateways.forEach(links -> links.forEach(Link::sweep));
            }
            replicas.forEach(Replica::work);
        }
        return List.copyOf(requests.subList(first, requests.size()));
    }

    private void arrive() {
        List<Link> links = gateways.get((int) (gateways.size() * Math.pow(random.nextDouble(), 3)));
        Link drawn = links.get(random.nextInt(links.size()));
        Link link = drawn.queue.load(nowNanos()) < 0.5
                ? drawn
                : Collections.min(links, Comparator.comparingDouble(each -> each.queue.load(nowNanos())));
        var request = new Request(random.nextInt(5) == 0 ? CostClass.PAGE : CostClass.POINT);
        requests.add(request);
        if (link.queue.hasRoom(nowNanos())) {
            link.send(request);
        } else {
            link.queue.waiting.add(request, nowNanos());
        }
    }

    private long nowNanos() {
        return nowMillis * MILLISECOND;
    }

    final class Replica {
        double speed = random.nextDouble(0.5, 2);

        /** Under a quota it runs in a part of each 100 ms, and that much faster. */
        private final int runsMillis = random.nextBoolean() ? 100 : random.nextInt(50, 100);

        private final int phase = random.nextInt(100);
        private final WindowSizer windows = new WindowSizer(SimulatedOverload.this::nowNanos);
        private final Queue<Request> socket = new ArrayDeque<>();
        private final Queue<Request> read = new ArrayDeque<>();
        private double allowance;
        private int worked;
        private boolean busy;

        private void work() {
            if (nowMillis % 2000 == 0) {
                busy = worked > 0.8 * 2000 * speed;
                worked = 0;
            }
            if ((nowMillis + phase) % 100 >= runsMillis) {
                return;
            }
            allowance += speed * 100 / runsMillis;
            while (!read.isEmpty() && allowance >= read.element().work()) {
                Request done = read.remove();
                allowance -= done.work();
                worked += done.work();
                done.link.answer(done);
            }
            allowance = read.isEmpty() ? 0 : allowance;
            while (!socket.isEmpty()) {
                socket.element().link.account.received();
                read.add(socket.remove());
            }
        }
    }

    private final class Link {
        final SendQueue<Request> queue = new SendQueue<>();
        final WindowSizer.Account account;
        private final Replica replica;
        private final LinkTimes times = new LinkTimes();
        private int lastId;
        private final int oneWayMillis = random.nextInt(10) == 0 ? 40 : 1;

        Link(Replica replica) {
            this.replica = replica;
            account = replica.windows.open();
            times.beginPing(0, -2L * oneWayMillis * MILLISECOND);
            times.heard(0);
            times.endPing();
            told(account.window(replica.busy, ImportState.CURRENT));
        }

        void send(Request request) {
            queue.sent(nowNanos());
            request.link = this;
            request.id = ++lastId;
            times.sentCalls(lastId, nowNanos());
            carry(() -> replica.socket.add(request));
        }

        void answer(Request request) {
            account.settle();
            LinkWindow window = account.window(replica.busy, ImportState.CURRENT);
            carry(() -> {
                request.waitMillis = nowMillis - request.arrivedMillis;
                request.answered = true;
                times.heard(nowNanos());
                times.reached(request.id);
                told(window);
            });
        }

        private void told(LinkWindow window) {
            times.told(window);
            queue.set(window, times.roundTripNanos(), times.lastLagNanos(), nowNanos());
            release();
        }

        void sweep() {
            queue.expire(nowNanos());
            release();
        }

        private void release() {
            for (Request next = queue.next(nowNanos()); next != null; next = queue.next(nowNanos())) {
                send(next);
            }
        }

        private void carry(Runnable arrive) {
            network.add(new Packet(nowMillis + oneWayMillis, packets++, arrive));
        }
    }

    final class Request implements CallQueue.Entry {
        boolean answered;

        /** Until its answer or its refusal. */
        int waitMillis = Integer.MAX_VALUE;

        private final int arrivedMillis = nowMillis;
        private final CostClass cost;
        private Link link;
        private int id;

        Request(CostClass cost) {
            this.cost = cost;
        }

        int work() {
            return cost == CostClass.PAGE ? PAGE_WORK : 1;
        }

        @Override
        public CostClass cost() {
            return cost;
        }

        @Override
        public InetAddress client() {
            return InetAddress.getLoopbackAddress();
        }

        @Override
        public long latestStartNanos() {
            return arrivedMillis * MILLISECOND + CallDeadline.PATIENCE_NANOS;
        }

        @Override
        public void expired() {
            waitMillis = nowMillis - arrivedMillis;
        }
    }
}
