package tipfleet.storage.relay;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.FileRegion;
import io.netty.channel.epoll.EpollChannelOption;

/**
 * Lets a chunk share its packets with the small messages around it. A file is sent by a system call of its own, so the
 * chunk's header would otherwise be a packet, and on a small machine a packet costs as much as tens of kilobytes.
 */
final class Cork extends ChannelOutboundHandlerAdapter {
    private boolean filePending;

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        filePending |= message instanceof FileRegion;
        context.write(message, promise);
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        if (!filePending) {
            context.flush();
            return;
        }
        filePending = false;
        cork(context, true);
        context.flush();
        cork(context, false);
    }

    /** A flush that fails closes the channel, and a closed one has no options. */
    private static void cork(ChannelHandlerContext context, boolean corked) {
        if (context.channel().isActive()) {
            context.channel().config().setOption(EpollChannelOption.TCP_CORK, corked);
        }
    }
}
