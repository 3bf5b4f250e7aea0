package tipfleet.lab.balance;

import io.netty.channel.EventLoop;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Whom a {@link Balancer} works for.
 *
 * @param loop the only thread that may use the balancer
 * @param clockMicros must never go back
 * @param bugs gets what an {@link Exchange} throws
 */
public record Owner(EventLoop loop, LongSupplier clockMicros, Consumer<Throwable> bugs) {
    public long nowMicros() {
        return clockMicros.getAsLong();
    }
}
