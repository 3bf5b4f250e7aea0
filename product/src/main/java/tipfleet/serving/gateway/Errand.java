package tipfleet.serving.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.balance.Balancer;
import tipfleet.serving.balance.Target;
import tipfleet.serving.http.Forwarder;

/**
 * One client's request, on its way through replicas until one answers. Its event loop owns it.
 *
 * <p>Every attempt is sent after the request arrived, and the client hears only after an attempt has been answered. So
 * whichever answer wins, it is in order with everyone else's (P2).
 */
abstract class Errand {
    /** A request that breaks replicas must not go round the whole fleet. */
    static final int MAX_ATTEMPTS = 5;

    /** How long a request waits for a replica that is worth asking. viem gives up at 1.1 s. */
    static final long PATIENCE_MICROS = 1_000_000;

    final Forwarder.Call call;
    final Forwarder.Recipient recipient;
    final Upstream upstream;

    private final long arrivedMicros;
    private final List<Target> asked = new ArrayList<>(2);
    private boolean ended;

    Errand(Forwarder.Call call, Forwarder.Recipient recipient, Upstream upstream, long nowMicros) {
        this.call = call;
        this.recipient = recipient;
        this.upstream = upstream;
        arrivedMicros = nowMicros;
    }

    /** Does whatever is due by now. It may be called at any time. */
    abstract void advance(long nowMicros);

    abstract void attempt(Target target, long nowMicros);

    /** The client has left. */
    void cancel() {
        end();
    }

    /** Whether the recipient has been told the outcome, or has left. */
    final boolean hasEnded() {
        return ended;
    }

    final void end() {
        ended = true;
        upstream.forget(this);
    }

    /** With no attempt that is likely to answer: asks the best replica there is, waits for one, or refuses. */
    final void askOrRefuse(long nowMicros) {
        if (attempts() == MAX_ATTEMPTS || isOutOfPatience(nowMicros)) {
            end();
            recipient.refused();
            return;
        }
        Balancer balancer = upstream.balancer;
        Target target = freshTarget();
        target = target != null ? target : balancer.choose(candidate -> !asked.contains(candidate));
        // One that has refused already is asked again only once it has passed a health check.
        target = target != null ? target : balancer.choose(candidate -> !candidate.isDoubted());
        if (target != null) {
            if (attempts() > 0) {
                upstream.metrics.retries.inc();
            }
            ask(target, nowMicros);
        }
    }

    final boolean isOutOfPatience(long nowMicros) {
        return nowMicros - Math.min(arrivedMicros, upstream.lastServingMicros(nowMicros)) >= PATIENCE_MICROS;
    }

    /** A replica that has given no cause for doubt, to this request or any other. */
    final @Nullable Target freshTarget() {
        return upstream.balancer.choose(candidate -> !candidate.isDoubted() && !asked.contains(candidate));
    }

    final void ask(Target target, long nowMicros) {
        asked.add(target);
        attempt(target, nowMicros);
    }

    final int attempts() {
        return asked.size();
    }

    final void writeCall(ByteBuf out, Target target) {
        target.writeRequestStart(out, call.method(), call.target());
        if (call.known() != null) {
            String name = call.stream() ? "Last-Event-ID: " : "If-None-Match: ";
            out.writeCharSequence(name + call.known() + "\r\n", ISO_8859_1);
        }
        if (isRpc()) {
            out.writeCharSequence("Content-Length: " + call.body().length() + "\r\n\r\n", ISO_8859_1);
            out.writeBytes(call.body().array());
        } else {
            out.writeCharSequence("\r\n", ISO_8859_1);
        }
    }

    final boolean isRpc() {
        return call.method().equals("POST");
    }
}
