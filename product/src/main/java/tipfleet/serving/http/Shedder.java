package tipfleet.serving.http;

import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.util.List;
import tipfleet.serving.answer.Loops;

/** Runs one event loop's {@link Laps}. That loop owns it. */
final class Shedder {
    private final PortState port;
    private final EventLoop loop;
    private final Laps laps = new Laps(System.nanoTime());

    Shedder(PortState port, EventLoop loop) {
        this.port = port;
        this.loop = loop;
    }

    /** Whether that client's request must be refused. */
    boolean sheds(InetAddress client) {
        return laps.refuses(client, System.nanoTime());
    }

    /** The opposite, for a request that otherwise begins now. */
    boolean admit(InetAddress client) {
        long nowNanos = System.nanoTime();
        if (laps.refuses(client, nowNanos)) {
            return false;
        }
        if (laps.admit(client, nowNanos)) {
            Loops.offer(loop, () -> pass(port.furtherLoops));
        }
        return true;
    }

    private void pass(List<EventLoop> rest) {
        if (rest.isEmpty()) {
            Loops.offer(loop, this::end);
        } else {
            Loops.offer(rest.getFirst(), () -> pass(rest.subList(1, rest.size())));
        }
    }

    private void end() {
        long nowNanos = System.nanoTime();
        laps.ended(nowNanos);
        if (laps.isBehind()) {
            port.behindNanos = nowNanos;
        }
    }
}
