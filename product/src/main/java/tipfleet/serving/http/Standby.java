package tipfleet.serving.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.DuplexChannel;
import io.netty.util.concurrent.EventExecutor;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.Recipient;

/**
 * Stands in for a query port while one of its event loops is stuck, as in a read from a hung disk, where it can keep no
 * deadline. It breaks the port's connections, takes the new ones on a loop that never reads the disk, and refuses their
 * queries (P3). Requests pay nothing for it. That loop owns it.
 */
public final class Standby implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Standby.class);

    private static final long LOOK_MILLIS = 125;

    /** With the look that asks and the one that notes the processor time, at most 1.25 s of P3's 2 s. */
    private static final int STUCK_LOOKS = 7;

    /** 3 s. A shorter stall may be one that every replica's disk has at once. */
    private static final int HUNG_LOOKS = 22;

    private final EventLoop loop;
    private final List<LoopWatch> watches;
    private final Dispatcher refuser;
    private final Channel listener;
    private final Future<?> timer;
    private final Set<Channel> connections = ConcurrentHashMap.newKeySet();
    private volatile int stuckLooks;

    Standby(EventLoop loop, Channel portListener, Collection<EventExecutor> portLoops, PortState port) {
        this.loop = loop;

        PortState withoutUpgrades = new PortState(port.limits, port.rpc, port.meter, List.of());
        refuser = new Dispatcher(withoutUpgrades, new Refusing(), loop, port.limits.bufferedBytes());
        // In this order, the listener's loop has added the handler by the time that it has answered its watch.
        portListener.pipeline().addFirst(new Intake(false));
        watches = portLoops.stream().map(LoopWatch::new).toList();
        listener = Transport.secondListener(portListener, loop, new Intake(true));
        timer = loop.scheduleWithFixedDelay(Lifecycle.orCrash(this::look), 0, LOOK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Whether a loop has been stuck for seconds, and still is. Any thread may ask. */
    public boolean isHung() {
        return stuckLooks >= HUNG_LOOKS;
    }

    @Override
    public void close() {
        timer.cancel(false);
        listener.close().awaitUninterruptibly();
        refuser.stop(0).join();
    }

    private boolean isActive() {
        return stuckLooks >= STUCK_LOOKS;
    }

    private void look() {
        boolean wasActive = isActive();
        stuckLooks = watches.stream().mapToInt(LoopWatch::look).max().orElse(0);
        if (isActive() != wasActive) {
            LOG.warn(
                    wasActive
                            ? "the query thread runs again"
                            : "a query thread is stuck, most likely on the disk; refusing every query until it runs again");
            listener.config().setAutoRead(isActive());
            connections.forEach(Transport::breakConnection);
        }
    }

    /** Sees each connection that a listener accepts, before any loop has it. */
    private final class Intake extends ChannelInboundHandlerAdapter {
        private final boolean isStandby;

        Intake(boolean isStandby) {
            this.isStandby = isStandby;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object accepted) {
            DuplexChannel connection = (DuplexChannel) accepted;
            connections.add(connection);
            if (isStandby || isActive()) {
                connection.pipeline().addLast(Transport.initializer(_ -> QueryServer.accept(connection, refuser)));
                loop.register(connection);
            } else {
                context.fireChannelRead(connection);
            }
            connection.closeFuture().addListener(_ -> connections.remove(connection));
        }
    }

    private static final class Refusing implements Backend {
        @Override
        public void answer(Call call, Recipient recipient) {
            recipient.refused(Refusals.TOO_SLOW);
        }

        @Override
        public boolean ready() {
            return false;
        }
    }
}
