package tipfleet.storage.relay;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Stops reading for a moment when the socket is empty in the middle of one of the {@link Bursts}, so that the rest is read at once, and
 * forwarded in one write. Otherwise each chunk would end in a packet that is mostly empty, with an acknowledgement of its own.
 */
final class GatheredReads extends ChannelInboundHandlerAdapter {
    /** It takes a whole burst. The buffer is free again after each read, so a large one costs nothing. */
    static final int READ_BYTES = 512 * 1024;

    /** A burst's seven packets take a small machine about 1 ms to send. */
    private static final long PAUSE_MICROS = 2_000;

    private final BooleanSupplier burstUnderWay;
    private boolean emptied;

    GatheredReads(BooleanSupplier burstUnderWay) {
        this.burstUnderWay = burstUnderWay;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        emptied = ((ByteBuf) bytes).readableBytes() < READ_BYTES;
        context.fireChannelRead(bytes);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (emptied && burstUnderWay.getAsBoolean()) {
            context.channel().config().setAutoRead(false);
            var _ = context.executor()
                    .schedule(() -> context.channel().config().setAutoRead(true), PAUSE_MICROS, TimeUnit.MICROSECONDS);
        }
        emptied = false;
        context.fireChannelReadComplete();
    }
}
