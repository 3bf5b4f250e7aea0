package tipfleet.lab.balance;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** Sends a loop's exchanges and times them. All wait equally long, so two queues do the work of a timer each. */
final class Exchanges {
    private final long slowMicros;
    private final long timeoutMicros;
    private final Deque<Exchange> young = new ArrayDeque<>();
    private final Deque<Exchange> slow = new ArrayDeque<>();

    Exchanges(Duration slowAfter, Duration timeout) {
        slowMicros = slowAfter.toNanos() / 1000;
        timeoutMicros = timeout.toNanos() / 1000;
    }

    void send(Exchange exchange) {
        young.add(exchange);
        exchange.target.send(exchange);
    }

    void sweep(long nowMicros) {
        while (isDone(young, nowMicros - slowMicros)) {
            Exchange exchange = young.remove();
            if (!exchange.hasEnded()) {
                slow.add(exchange);
                exchange.slow(nowMicros);
            }
        }
        while (isDone(slow, nowMicros - timeoutMicros)) {
            Exchange exchange = slow.remove();
            if (!exchange.hasEnded()) {
                exchange.target.abandon(exchange, nowMicros);
            }
        }
    }

    private static boolean isDone(Deque<Exchange> queue, long sentByMicros) {
        Exchange oldest = queue.peek();
        return oldest != null && (oldest.hasEnded() || oldest.sentMicros <= sentByMicros);
    }
}
