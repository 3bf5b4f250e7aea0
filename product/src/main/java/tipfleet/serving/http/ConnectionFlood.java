package tipfleet.serving.http;

import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import java.nio.ByteBuffer;
import tipfleet.runtime.net.Transport;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.answer.QueryMetrics;

/**
 * Ends the state in which a port accepts only connections whose clients have given up, and connected again. A process that starts under load gets
 * there, since its cold code cannot empty the listener's queue.
 *
 * <p>Once many connections of a long queue turn out to be closed, each turn of the loop takes only a few, and refuses all that wait behind them without
 * parsing anything. So the clients that have a connection are answered in time, and keep it. The listener's loop owns it.
 */
final class ConnectionFlood extends ChannelInboundHandlerAdapter {
    /** A turn that accepts more has a long queue, and looks at the rest. So many of those that are closed make a flood. */
    private static final int USUAL_ACCEPTS = 32;

    /** A request takes two turns, and clients give up after 250 ms. After a longer turn the loop has connections enough. */
    private static final long LONG_TURN_NANOS = 25 * MILLISECOND;

    /** A flood is over once no connection has had to be refused for this long. */
    private static final long QUIET_NANOS = SECOND;

    private final Channel listener;
    private final QueryMetrics metrics;
    private final MaxMessagesRecvByteBufAllocator accepts;
    private final int mostAccepts;
    private final ByteBuffer refusal = Responses.unreadRefusal(Refusals.CONNECTIONS);
    private final ByteBuffer request = ByteBuffer.allocateDirect(QueryServer.READ_BYTES);
    private int accepted;
    private int hungUp;
    private boolean flooded;
    private long turnNanos;
    private long refusedNanos;

    ConnectionFlood(Channel listener, QueryMetrics metrics) {
        this.listener = listener;
        this.metrics = metrics;
        accepts = listener.config().getRecvByteBufAllocator();
        mostAccepts = accepts.maxMessagesPerRead();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object connection) {
        if (++accepted > USUAL_ACCEPTS && Transport.hasHungUp((Channel) connection)) {
            hungUp++;
        }
        context.fireChannelRead(connection);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        long nowNanos = System.nanoTime();
        if (hungUp >= USUAL_ACCEPTS || (flooded && nowNanos - refusedNanos < QUIET_NANOS)) {
            boolean full = accepted >= accepts.maxMessagesPerRead();
            int refused = full ? Transport.refuseWaiting(listener, refusal, request) : 0;
            metrics.dropped("connection_flood", refused);
            refusedNanos = refused > 0 || !flooded ? nowNanos : refusedNanos;
            flooded = true;
            accepts.maxMessagesPerRead(full && nowNanos - turnNanos > LONG_TURN_NANOS ? 1 : USUAL_ACCEPTS);
            turnNanos = System.nanoTime();
        } else if (flooded) {
            flooded = false;
            accepts.maxMessagesPerRead(mostAccepts);
        }
        accepted = 0;
        hungUp = 0;
        context.fireChannelReadComplete();
    }
}
