package tipfleet.serving.link;

import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import tipfleet.protocol.ledger.Hash;
import tipfleet.serving.admission.CallQueue;
import tipfleet.serving.admission.ImportsFirst;
import tipfleet.serving.answer.CallDeadline;
import tipfleet.serving.query.CostClass;

/**
 * One replica whose core also carries its packets, behind the product's own queues, windows and pings. Its clients ask another gateway
 * too after 250 ms, and again after a refusal. Two calls in five read the archive. There are no hedges, and no link counts as dead.
 */
final class SimulatedSmallHost {
    private static final long MILLISECOND = 1_000_000;
    private static final long SECOND = 1000 * MILLISECOND;

    /** With its acknowledgement. */
    private static final long PACKET_NANOS = 500_000;

    private static final long QUERY_NANOS = 300_000;
    private static final long ARCHIVE_NANOS = 25 * MILLISECOND;

    /** Of the attempts that were answered, whether or not their clients still needed that. */
    final List<Long> answeredAfterMillis = new ArrayList<>();

    /** When each block of {@link #offerBlocks} was stored. */
    final List<Long> storedMillis = new ArrayList<>();

    private record Event(long dueNanos, long order, Runnable action) {}

    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::dueNanos).thenComparingLong(Event::order));
    private final SplittableRandom random;
    private final WindowSizer windows = new WindowSizer(() -> this.nowNanos);
    private final List<Link> links;
    private final ArrayDeque<Long> idleNanosByStep = new ArrayDeque<>();
    private final ImportsFirst importsFirst = new ImportsFirst(() -> 1, List.of(), () -> this.nowNanos);
    private final Queue<Hash> missing = new ArrayDeque<>();
    private final long importNanos;
    private long importedNanos;
    private long scheduled;
    private long nowNanos;
    private long busyUntilNanos;
    private long idleNanos;
    private boolean busy;
    private boolean busyNow;

    /** An import takes half of the core while it runs, and comes every 2 s. */
    SimulatedSmallHost(long seed, int linkCount, double importShare) {
        random = new SplittableRandom(seed);
        importNanos = (long) (4 * SECOND * importShare);
        links = Stream.generate(Link::new).limit(linkCount).toList();
        links.forEach(link -> after(random.nextLong(SECOND), link::sweep));
        measureIdleTime();
    }

    /** Offers so many requests a second, and returns them. Some end only in the next run. */
    List<Request> run(int seconds, int perSecond) {
        List<Request> requests = new ArrayList<>();
        for (int i = 0; i < seconds * perSecond; i++) {
            after(random.nextLong(seconds * SECOND), () -> requests.add(new Request()));
        }
        long endNanos = nowNanos + seconds * SECOND;
        while (events.element().dueNanos() < endNanos) {
            nowNanos = events.element().dueNanos();
            events.remove().action().run();
        }
        nowNanos = endNanos;
        return requests;
    }

    /** From now on a block comes every 2 s, and needs that share of the core. Beside queries and their packets, an import gets a quarter. */
    void offerBlocks(double share) {
        offerBlock();
        importFor((long) (2 * SECOND * share));
    }

    private void offerBlock() {
        missing.add(new Hash(nowNanos, 0, 0, 0));
        importsFirst.setMissing(List.copyOf(missing));
        after(2 * SECOND, this::offerBlock);
    }

    private void importFor(long blockNanos) {
        after(MILLISECOND, () -> importFor(blockNanos));
        if (!missing.isEmpty()) {
            long gotNanos = busyUntilNanos > nowNanos ? MILLISECOND / 4 : MILLISECOND;
            work(gotNanos - 1, () -> {});
            importedNanos += gotNanos;
        }
        if (importedNanos >= blockNanos) {
            importedNanos = 0;
            missing.remove();
            importsFirst.setMissing(List.copyOf(missing));
            storedMillis.add(nowNanos / MILLISECOND);
        }
    }

    int missingBlocks() {
        return missing.size();
    }

    void stall(int seconds) {
        busyUntilNanos = Math.max(nowNanos, busyUntilNanos) + seconds * SECOND;
    }

    private void measureIdleTime() {
        busyNow = !idleNanosByStep.isEmpty() && idleNanos - idleNanosByStep.getLast() < 0.2 * SECOND / 4;
        idleNanosByStep.add(idleNanos);
        busy = idleNanosByStep.size() > 8 && idleNanos - idleNanosByStep.remove() < 0.2 * 2 * SECOND;
        after(SECOND / 4, this::measureIdleTime);
    }

    private void after(long nanos, Runnable action) {
        events.add(new Event(nowNanos + nanos, scheduled++, action));
    }

    private void work(long nanos, Runnable then) {
        long beginNanos = Math.max(nowNanos, busyUntilNanos);
        idleNanos += beginNanos - busyUntilNanos;
        busyUntilNanos = beginNanos + (beginNanos % (2 * SECOND) < importNanos ? 2 * nanos : nanos);
        after(busyUntilNanos - nowNanos, then);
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
                links.get(random.nextInt(links.size())).take(new Attempt(this));
            }
        }
    }

    private final class Attempt implements CallQueue.Entry {
        final Request request;
        final long arrivedNanos = nowNanos;
        boolean waitsElsewhere;

        Attempt(Request request) {
            this.request = request;
        }

        @Override
        public CostClass cost() {
            return CostClass.POINT;
        }

        @Override
        public InetAddress client() {
            return InetAddress.getLoopbackAddress();
        }

        @Override
        public long latestStartNanos() {
            return arrivedNanos + CallDeadline.PATIENCE_NANOS;
        }

        @Override
        public void expired() {
            after(++request.refusals == 1 ? 0 : SECOND, request::ask);
        }
    }

    private final class Link {
        private final SendQueue<Attempt> queue = new SendQueue<>();
        private final LinkTimes times = new LinkTimes();
        private final WindowSizer.Account account = windows.open();
        private final Set<Attempt> out = new LinkedHashSet<>();
        private int lastId;

        void take(Attempt attempt) {
            if (queue.hasRoom(nowNanos)) {
                send(attempt);
            } else {
                queue.waiting.add(attempt, nowNanos);
            }
        }

        void sweep() {
            after(10 * MILLISECOND, this::sweep);
            queue.expire(nowNanos);
            release();
            boolean due = times.needsPing(nowNanos)
                    || out.stream().anyMatch(attempt -> times.isQuiet(nowNanos, attempt.waitsElsewhere));
            if ((due || times.roundTripNanos() == 0) && times.beginPing(lastId, nowNanos)) {
                times.awaitReply(nowNanos);
                work(PACKET_NANOS, () -> reply(times::endPing));
            }
        }

        private void release() {
            for (Attempt next = queue.next(nowNanos); next != null; next = queue.next(nowNanos)) {
                send(next);
            }
        }

        private void send(Attempt attempt) {
            int id = ++lastId;
            out.add(attempt);
            queue.sent(nowNanos);
            times.sentCalls(id, nowNanos);
            times.awaitReply(nowNanos);
            boolean lagged = queue.reportsLag();
            work(PACKET_NANOS, () -> {
                if (lagged) {
                    account.lagged();
                }
                account.received();
            });
            work(QUERY_NANOS, () -> serve(attempt, id));
        }

        private void serve(Attempt attempt, int id) {
            account.settle();
            Runnable answer = () -> reply(() -> {
                times.reached(id);
                out.remove(attempt);
                answeredAfterMillis.add((nowNanos - attempt.arrivedNanos) / MILLISECOND);
                Request request = attempt.request;
                request.waitMillis = Math.min(request.waitMillis, (nowNanos - request.beganNanos) / MILLISECOND);
            });
            if (random.nextInt(5) >= 2) {
                answer.run();
                return;
            }
            reply(() -> {
                times.reached(id);
                attempt.waitsElsewhere = true;
            });
            work(PACKET_NANOS, () -> after(ARCHIVE_NANOS, () -> work(PACKET_NANOS, answer)));
        }

        private void reply(Runnable read) {
            LinkWindow window = account.window(busy || (account.mostLinksLag() && busyNow), importsFirst.state());
            work(PACKET_NANOS, () -> {
                times.heard(nowNanos);
                read.run();
                times.told(window);
                queue.set(window, times.roundTripNanos(), times.lastLagNanos(), nowNanos);
                release();
            });
        }
    }
}
