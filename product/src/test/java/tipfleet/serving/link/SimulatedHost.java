package tipfleet.serving.link;

import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import tipfleet.protocol.ledger.Hash;
import tipfleet.serving.admission.QueryShare;

/**
 * One replica whose core also carries its packets and imports, behind the product's own clocks, slots, windows and shares. Its clients ask
 * another gateway too after 250 ms, and again after a refusal. Two calls in five have a need that takes 25 ms, and then run again. A gateway
 * sends its newest call first, and refuses one that has waited 200 ms. There are no hedges, and no link counts as dead.
 */
final class SimulatedHost {
    private static final long STEP_NANOS = 100_000;

    /** With its acknowledgement. */
    private static final long PACKET_NANOS = 500_000;

    private static final long QUERY_NANOS = 300_000;
    private static final long NEED_NANOS = 25 * MILLISECOND;
    private static final long PAYMENT_NANOS = 4 * MILLISECOND;

    /** Of the attempts that were answered, whether or not their clients still needed that. */
    final List<Long> answeredAfterMillis = new ArrayList<>();

    /** When each block of {@link #offerBlocks} was stored. */
    final List<Long> storedMillis = new ArrayList<>();

    int packets;
    int mostMissing;

    private record Event(long dueNanos, long order, Runnable action) {}

    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::dueNanos).thenComparingLong(Event::order));
    private final SplittableRandom random;
    private final WindowSizer windows = new WindowSizer(() -> this.nowNanos);
    private final Slots slots = new Slots(0);
    private final List<SimulatedLink> links;
    private final Work kernel = new Work();
    private final Work loop = new Work();
    private final Work imports = new Work();
    private final Queue<Hash> missing = new ArrayDeque<>();
    private QueryShare limits = QueryShare.UNLIMITED;
    private long scheduled;
    private long nowNanos;
    private long stalledUntilNanos;
    private long asleepUntilNanos;
    private long unpaidNanos;
    private long paidUntilNanos;

    /** Of each of the last eight quarters of a second, and of the present one. */
    private final Deque<Quarter> quarters = new ArrayDeque<>(List.of(new Quarter()));

    private double idleShare = 1;
    private double obtainableCores = 1;
    private boolean busyNow;

    SimulatedHost(long seed, int linkCount) {
        random = new SplittableRandom(seed);
        links = Stream.generate(SimulatedLink::new).limit(linkCount).toList();
        links.forEach(link -> after(random.nextLong(SECOND), link::sweep));
        after(SECOND / 4, this::measure);
    }

    /** Offers so many requests a second, and returns them. Some end only in the next run. */
    List<Request> run(int seconds, int perSecond) {
        List<Request> requests = new ArrayList<>();
        for (int i = 0; i < seconds * perSecond; i++) {
            after(random.nextLong(seconds * SECOND), () -> requests.add(new Request()));
        }
        for (long endNanos = nowNanos + seconds * SECOND; nowNanos < endNanos; nowNanos += STEP_NANOS) {
            while (events.element().dueNanos() <= nowNanos) {
                events.remove().action().run();
            }
            step();
        }
        return requests;
    }

    /** From now on a block comes every 2 s, and needs that share of the core. Beside queries, an import gets a quarter of what packets leave. */
    void offerBlocks(double share) {
        offerBurst(1, share);
        after(2 * SECOND, () -> offerBlocks(share));
    }

    /** So many blocks at once, as of a fork. */
    void offerBurst(int blocks, double share) {
        for (int i = 0; i < blocks; i++) {
            missing.add(new Hash(scheduled++, 0, 0, 0));
            imports.add((long) (2 * SECOND * share), () -> {
                missing.remove();
                noteLacks();
                storedMillis.add(nowNanos / MILLISECOND);
            });
        }
        mostMissing = Math.max(mostMissing, missing.size());
        noteLacks();
    }

    int missingBlocks() {
        return missing.size();
    }

    void stall(int seconds) {
        stalledUntilNanos = nowNanos + seconds * SECOND;
    }

    private void step() {
        Quarter quarter = quarters.getLast();
        boolean queries = loop.isDue() && nowNanos >= asleepUntilNanos;
        if (nowNanos < stalledUntilNanos) {
            return;
        } else if (kernel.isDue()) {
            kernel.step();
        } else if (imports.isDue() && (!queries || random.nextInt(4) == 0)) {
            imports.step();
            quarter.ownNanos += STEP_NANOS;
        } else if (queries) {
            loop.step();
            quarter.ownNanos += STEP_NANOS;
            pay();
        } else {
            quarter.idleNanos += STEP_NANOS;
        }
    }

    private void pay() {
        unpaidNanos += STEP_NANOS;
        if (unpaidNanos >= PAYMENT_NANOS) {
            double share = limits.at(nowNanos, QueryShare.Asked.BY_GATEWAYS, () -> busyNow);
            if (share < 1) {
                paidUntilNanos = Math.max(paidUntilNanos, nowNanos - unpaidNanos)
                        + (long) (unpaidNanos / share / obtainableCores);
                asleepUntilNanos = paidUntilNanos;
            }
            unpaidNanos = 0;
        }
    }

    private void noteLacks() {
        List<Hash> head = List.copyOf(missing);
        List<Hash> below = head.subList(0, Math.max(0, head.size() - 1));
        limits = limits.after(new QueryShare.Lacks(false, below, head), nowNanos);
    }

    private void measure() {
        busyNow = quarters.getLast().idleNanos < 0.2 * SECOND / 4;
        double nanos = quarters.size() * SECOND / 4.0;
        idleShare = quarters.stream().mapToLong(each -> each.idleNanos).sum() / nanos;
        double own = quarters.stream().mapToLong(each -> each.ownNanos).sum() / nanos;
        obtainableCores = own > 0.125 ? own / (1 - idleShare) : 1;
        if (quarters.size() == 8) {
            quarters.removeFirst();
        }
        quarters.add(new Quarter());
        noteLacks();
        after(SECOND / 4, this::measure);
    }

    private void after(long nanos, Runnable action) {
        events.add(new Event(nowNanos + nanos, scheduled++, action));
    }

    private void packet(Runnable arrived) {
        packets++;
        kernel.add(PACKET_NANOS, arrived);
    }

    private static final class Quarter {
        long idleNanos;
        long ownNanos;
    }

    /** Tasks that one thread does in their order. */
    private static final class Work {
        private record Task(long nanos, Runnable then) {}

        private final Queue<Task> tasks = new ArrayDeque<>();
        private long doneNanos;

        void add(long nanos, Runnable then) {
            tasks.add(new Task(nanos, then));
        }

        boolean isDue() {
            return !tasks.isEmpty();
        }

        void step() {
            doneNanos += STEP_NANOS;
            if (doneNanos >= tasks.element().nanos()) {
                doneNanos = 0;
                tasks.remove().then().run();
            }
        }
    }

    final class Request {
        /** Until its first answer. */
        long waitMillis = Long.MAX_VALUE;

        private final long beganNanos = nowNanos;
        private int refusals;

        Request() {
            ask();
            after(250 * MILLISECOND, this::ask);
        }

        private void ask() {
            if (waitMillis == Long.MAX_VALUE && nowNanos - beganNanos < 5 * SECOND) {
                SimulatedLink link = links.get(random.nextInt(links.size()));
                link.waiting.add(new Attempt(this, nowNanos, false));
                link.fill();
            }
        }
    }

    private record Attempt(Request request, long arrivedNanos, boolean resumed) {}

    private final class SimulatedLink {
        final Deque<Attempt> waiting = new ArrayDeque<>();
        private final LinkClock clock = new LinkClock(new GatewaySlots(() -> 0, 0), 0);
        private final WindowSizer.Account account = windows.open();
        private LinkWindow window = LinkWindow.FIRST;
        private List<Attempt> frame = new ArrayList<>();
        private int sent;
        private boolean turnScheduled;

        void sweep() {
            after(10 * MILLISECOND, this::sweep);
            while (!waiting.isEmpty() && nowNanos - waiting.getFirst().arrivedNanos() > 200 * MILLISECOND) {
                Request refused = waiting.removeFirst().request();
                after(++refused.refusals == 1 ? 0 : SECOND, refused::ask);
            }
            if (clock.needsBeat(false, nowNanos)) {
                scheduleTurn();
            }
        }

        void fill() {
            while (!waiting.isEmpty() && sent - window.settled() < clock.room(window)) {
                sent++;
                frame.add(waiting.removeLast());
            }
            if (!frame.isEmpty()) {
                scheduleTurn();
            }
        }

        private void scheduleTurn() {
            if (!turnScheduled && !clock.isInFlight()) {
                turnScheduled = true;
                after(clock.nanosUntilTurn(nowNanos), () -> {
                    List<Attempt> calls = frame;
                    frame = new ArrayList<>();
                    turnScheduled = false;
                    clock.sent(nowNanos);
                    packet(() -> loop.add(0, () -> serve(calls)));
                });
            }
        }

        private void serve(List<Attempt> calls) {
            long turnNanos = nowNanos;
            windows.setFull(idleShare < 0.07);
            long nextNanos = slots.book(Slots.lengthNanos(idleShare, windows.callNanos()), nowNanos);
            for (Attempt call : calls) {
                if (!call.resumed()) {
                    account.received();
                }
                loop.add(QUERY_NANOS, call.resumed() ? () -> {} : account::settle);
            }
            loop.add(0, () -> {
                LinkWindow told = account.window();
                long waitNanos = Math.max(0, nextNanos - nowNanos);
                long heldNanos = nowNanos - turnNanos;
                packet(() -> {
                    clock.heard(nowNanos);
                    clock.receipt(waitNanos, heldNanos);
                    window = told;
                    calls.forEach(this::replied);
                    fill();
                });
            });
        }

        private void replied(Attempt call) {
            Request request = call.request();
            if (!call.resumed() && random.nextInt(5) < 2) {
                after(NEED_NANOS, () -> {
                    frame.add(new Attempt(request, call.arrivedNanos(), true));
                    scheduleTurn();
                });
            } else {
                answeredAfterMillis.add((nowNanos - call.arrivedNanos()) / MILLISECOND);
                request.waitMillis = Math.min(request.waitMillis, (nowNanos - request.beganNanos) / MILLISECOND);
            }
        }
    }
}
