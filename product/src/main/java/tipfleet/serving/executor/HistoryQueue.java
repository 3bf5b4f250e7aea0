package tipfleet.serving.executor;

import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.admission.CallQueue;
import tipfleet.serving.admission.HistoryLimit;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.Loops;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.query.CostClass;

/**
 * Keeps one loop's calls for old history within their {@link HistoryLimit}. The others wait here, before they have asked anything of
 * another machine. Calls that this disk can answer never do, so in an overload they go first. That loop owns it.
 */
final class HistoryQueue {
    /** With the 180 ms that the limit aims at, a call still ends before its client asks again. */
    private static final long LONG_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A refused call has been tried once, and its client comes back. More than one for each answer would leave no time for answers. */
    private static final int EARLY_REFUSALS = 1;

    /** A call that has less time left is not begun. */
    private static final long NEEDED_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

    private static final long EXPIRY_MILLIS = 25;

    /** A client with fewer calls under way is modest. */
    private static final int FEW_CALLS = 8;

    private final EventLoop loop;
    private final HistoryLimit limit;
    private final CallQueue<Queued> queue = new CallQueue<>(LONG_WAIT_NANOS, EARLY_REFUSALS);
    private final Map<InetAddress, Integer> runningOf = new HashMap<>();
    private int running;

    /** The running calls beyond each client's first few. */
    private int hoarded;

    private boolean expiryDue;

    HistoryQueue(EventLoop loop, HistoryLimit limit) {
        this.loop = loop;
        this.limit = limit;
    }

    /**
     * Whether that call may ask owners and the archive. Long pages may hold every place for a second, so a modest client borrows one of
     * those that others hoard. The hoarder's next call then waits for it.
     */
    boolean admits(Call call, Recipient recipient) {
        return recipient instanceof Counted
                || (queue.isEmpty() && running < limit.calls())
                || (hoarded > 0
                        && running < limit.calls() + hoarded
                        && runningOf.getOrDefault(call.client(), 0) < FEW_CALLS);
    }

    /** The recipient of an admitted call, which then counts from its first wait elsewhere. It must be given an outcome. */
    Recipient counted(Call call, Recipient recipient) {
        return recipient instanceof Counted ? recipient : new Counted(call.client(), recipient);
    }

    /** Starts the call in its turn, or refuses it. It takes over a pin, and keeps that until {@code start} has returned. */
    void add(Call call, Admitted pin, Recipient recipient, long deadlineNanos, Consumer<Recipient> start) {
        // Any more stay in their link's window, so that the gateway holds back, and refuses at no cost to this machine.
        if (queue.size() < limit.calls()) {
            recipient.waitsElsewhere();
        }
        queue.add(new Queued(call, pin, recipient, deadlineNanos - NEEDED_NANOS, start), System.nanoTime());
        scheduleExpiry();
    }

    void release() {
        while (!queue.isEmpty()) {
            queue.next().pin().close();
        }
    }

    private void startWaiting() {
        while (!queue.isEmpty() && running < limit.calls()) {
            Queued next = queue.next();
            try (Admitted _ = next.pin()) {
                if (next.recipient().isWaiting()) {
                    Counted counted = new Counted(next.client(), next.recipient());
                    counted.waitsElsewhere();
                    next.start().accept(counted);
                }
            }
        }
    }

    private void scheduleExpiry() {
        if (!expiryDue && !queue.isEmpty()) {
            expiryDue = true;
            loop.schedule(this::expire, EXPIRY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void expire() {
        expiryDue = false;
        queue.expire(System.nanoTime());
        scheduleExpiry();
        startWaiting();
    }

    private record Queued(
            Call call, Admitted pin, Recipient recipient, long latestStartNanos, Consumer<Recipient> start)
            implements CallQueue.Entry {
        @Override
        public CostClass cost() {
            return call.cost();
        }

        @Override
        public InetAddress client() {
            return call.client();
        }

        @Override
        public void expired() {
            pin.close();
            recipient.refused(Refusals.OVERLOADED);
        }
    }

    private final class Counted implements Recipient {
        private final InetAddress client;
        private final Recipient recipient;
        private boolean entered;
        private boolean left;
        private long sinceNanos;

        Counted(InetAddress client, Recipient recipient) {
            this.client = client;
            this.recipient = recipient;
        }

        @Override
        public boolean isWaiting() {
            return recipient.isWaiting();
        }

        @Override
        public void waitsElsewhere() {
            if (!entered && !left) {
                entered = true;
                sinceNanos = System.nanoTime();
                running++;
                hoarded += runningOf.merge(client, 1, Integer::sum) > FEW_CALLS ? 1 : 0;
                recipient.waitsElsewhere();
            }
        }

        /** Costly calls have limits of their own. */
        @Override
        public void turnedCostly() {
            leave();
            recipient.turnedCostly();
        }

        @Override
        public void answered(@Nullable TipName tip, Answer answer) {
            leave();
            recipient.answered(tip, answer);
        }

        @Override
        public void refused(Refused refused) {
            leave();
            recipient.refused(refused);
        }

        private void leave() {
            boolean counted = entered && !left;
            left = true;
            if (counted) {
                running--;
                hoarded -= runningOf.merge(client, -1, Integer::sum) >= FEW_CALLS ? 1 : 0;
                runningOf.remove(client, 0);
                long nowNanos = System.nanoTime();
                limit.finished(nowNanos - sinceNanos, nowNanos);
                if (!queue.isEmpty()) {
                    // Later, since the next call would reuse this answer's body.
                    Loops.offer(loop, HistoryQueue.this::startWaiting);
                }
            }
        }
    }
}
