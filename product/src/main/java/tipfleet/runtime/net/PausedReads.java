package tipfleet.runtime.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;

/**
 * Makes turning auto-read off stop the reading. Netty's decoders ask for more by themselves while they have part of a
 * message, so a client that never ends a read between two messages could otherwise fill any queue behind them.
 */
public final class PausedReads extends ChannelOutboundHandlerAdapter {
    private PausedReads() {}

    public static void enforce(Channel channel) {
        channel.pipeline().addFirst(new PausedReads());
    }

    @Override
    public void read(ChannelHandlerContext context) {
        if (context.channel().config().isAutoRead()) {
            context.read();
        }
    }
}
