package tipfleet.runtime.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;

/**
 * Lets a server go on writing to a client that has closed its sending side.
 *
 * <p>Such a socket has no event left to wait for, so Netty's epoll transport (as of 4.2.22) takes it out of the epoll set.
 * It does not put it back when a write finds the socket full, and that write fails. Registering the channel afresh before
 * each flush puts it back, and it stays there until the flush is done.
 */
public final class HalfClosure extends ChannelOutboundHandlerAdapter {
    private HalfClosure() {}

    /** Call it when the input has ended. */
    public static void keepWriting(Channel channel) {
        // A flush that used up its count of writes would go on in a task, with the socket out of the set again.
        channel.config().setWriteSpinCount(Integer.MAX_VALUE);
        channel.pipeline().addFirst(new HalfClosure());
    }

    /** There is nothing left to read, and asking would fail as a write does. */
    @Override
    public void read(ChannelHandlerContext context) {}

    @Override
    public void flush(ChannelHandlerContext context) {
        Channel channel = context.channel();
        context.deregister().addListener(_ -> {
            if (channel.isOpen() && !channel.isRegistered()) {
                channel.eventLoop().register(channel).addListener(_ -> context.flush());
            }
        });
    }
}
