package tipfleet.storage.relay;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** One authenticated connection between a sink and a source, from either end. It lives on the relay's event loop. */
final class Connection extends ChannelInboundHandlerAdapter {
    static final String SERVICE = "relay/3";

    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    private static final int PING_SECONDS = 2;

    /**
     * The longest wait for a whole frame, however many bytes trickle in. After a partition, a new connection works at
     * once, while TCP's retries on the old one are seconds apart.
     */
    private static final int SILENCE_SECONDS = 4;

    /** Past this, no more chunks are pushed from memory. It is one stripe of two full-size blocks. */
    private static final int BACKLOG_BYTES = 12 << 20;

    /** Requested chunks wait in their files, so only small messages can add to a backlog, if the peer never reads. */
    private static final int MAX_UNSENT_BYTES = BACKLOG_BYTES + (4 << 20);

    /** Reads are gathered only from this chunk on. A small block would gain few packets by it, and lose some milliseconds at each hop. */
    private static final int FIRST_GATHERED_CHUNK = 12;

    interface Handler {
        void received(Connection from, Message message);

        void closed(Connection connection);
    }

    private final Channel channel;
    private final Handler handler;
    private boolean inLargePush;

    private Connection(Channel channel, Handler handler) {
        this.channel = channel;
        this.handler = handler;
    }

    static Connection install(Channel channel, Handler handler) {
        Connection connection = new Connection(channel, handler);
        MessageDecoder decoder = new MessageDecoder();
        channel.config()
                .setRecvByteBufAllocator(new FixedRecvByteBufAllocator(GatheredReads.READ_BYTES))
                .setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_UNSENT_BYTES, MAX_UNSENT_BYTES));
        channel.pipeline()
                .addLast(
                        new Cork(),
                        new FlushConsolidationHandler(
                                FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true),
                        new GatheredReads(() -> connection.inLargePush && decoder.isWithinFrame()),
                        decoder,
                        new IdleStateHandler(SILENCE_SECONDS, PING_SECONDS, 0),
                        new MessageEncoder(),
                        connection);
        return connection;
    }

    /** Never calls back into the handler: the write is flushed, and a failure noticed, in a later task. */
    void send(Message message) {
        channel.writeAndFlush(message).addListener(written -> {
            if (!written.isSuccess()) {
                channel.close();
            }
        });
    }

    boolean isBacklogged() {
        return channel.bytesBeforeUnwritable() < MAX_UNSENT_BYTES - BACKLOG_BYTES;
    }

    /** Closes the connection of a peer that broke the protocol. */
    void reject(String reason) {
        if (channel.isOpen()) {
            LOG.warn("closing the relay connection with {}: {}", this, reason);
            channel.close();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        try {
            if (!(message instanceof Message.Ping)) {
                handler.received(this, (Message) message);
            }
        } finally {
            if (message instanceof Message.Received chunk) {
                inLargePush = chunk instanceof Message.Push push && push.chunk() >= FIRST_GATHERED_CHUNK;
                chunk.bytes().release();
            }
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (!channel.isWritable()) {
            reject("it does not read what it asks for");
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        handler.closed(this);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent idle) {
            if (idle.state() == IdleState.WRITER_IDLE) {
                send(new Message.Ping());
            } else {
                channel.close();
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof CorruptedFrameException) {
            reject(String.valueOf(cause.getMessage()));
            return;
        }
        LOG.atLevel(cause instanceof IOException ? Level.DEBUG : Level.WARN)
                .setCause(cause)
                .log("closing the relay connection with {}", this);
        channel.close();
    }

    @Override
    public String toString() {
        return String.valueOf(channel.remoteAddress());
    }
}
