package tipfleet.serving.websocket;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.http.QueryLimits;

/** Sends one WebSocket's messages, within the room that the port's sockets share. Its event loop owns it. */
final class SocketWriter {
    /** For a client to take an answer, beside the time that its size earns. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(60);

    private final Channel channel;
    private final SocketMemory memory;
    private final InetAddress client;
    private final RunningTime time;
    private final BlockNaming naming;
    private int sends;
    private long deadlineNanos;

    SocketWriter(Channel channel, SocketMemory memory, InetAddress client, RunningTime time, BlockNaming naming) {
        this.naming = naming;
        this.channel = channel;
        this.memory = memory;
        this.client = client;
        this.time = time;
    }

    /**
     * Sends each line as a message, and runs {@code then} once the socket has taken them or has closed. Returns false, and
     * does neither, if there is no room. The bytes must not change.
     *
     * @param source null if they name no block
     */
    boolean trySend(ByteBuffer lines, BlockNaming.@Nullable Source source, Runnable then) {
        return trySend(lines, UnaryOperator.identity(), source, then);
    }

    /** The same, with each line changed on its way. */
    boolean trySend(
            ByteBuffer lines, UnaryOperator<ByteBuf> change, BlockNaming.@Nullable Source source, Runnable then) {
        // One small send is always tried, so that those who leave large ones unread cannot cut off the rest.
        boolean small = lines.remaining() <= Recipient.PIECE_BYTES && !isSending();
        int reserved = small ? 0 : lines.remaining();
        if (!small && !memory.unsent().tryTake(client, reserved)) {
            return false;
        }
        List<ByteBuf> messages = naming.named(split(lines).stream().map(change).toList(), source);
        int bytes = messages.stream().mapToInt(ByteBuf::readableBytes).sum();
        long startNanos = isSending() ? deadlineNanos : time.nowNanos() + PATIENCE_NANOS;
        deadlineNanos = startNanos + QueryLimits.readingNanos(bytes);
        sends++;
        naming.announce(channel, source);
        ChannelFuture sent = channel.newSucceededFuture();
        for (ByteBuf message : messages) {
            sent = channel.write(new TextWebSocketFrame(message));
        }
        channel.flush();
        if (!small) {
            memory.unsent().add(client, bytes - reserved);
            sent.addListener(_ -> memory.unsent().add(client, -bytes));
        } else if (!sent.isDone()) {
            keepOrClose(sent, bytes);
        }
        sent.addListener(_ -> {
            sends--;
            then.run();
        });
        return true;
    }

    private void keepOrClose(ChannelFuture sent, int bytes) {
        if (memory.smallUnsent().tryTake(client, bytes)) {
            sent.addListener(_ -> memory.smallUnsent().add(client, -bytes));
        } else {
            channel.close();
        }
    }

    private static List<ByteBuf> split(ByteBuffer lines) {
        List<ByteBuf> messages = new ArrayList<>();
        for (ByteBuf rest = Unpooled.wrappedBuffer(lines);
                rest.isReadable();
                rest.skipBytes(rest.isReadable() ? 1 : 0)) {
            int length = rest.bytesBefore((byte) '\n');
            messages.add(rest.readRetainedSlice(length < 0 ? rest.readableBytes() : length));
        }
        return messages;
    }

    boolean isSending() {
        return sends > 0;
    }

    /** Whether the client has left an answer unread for too long. */
    boolean isOverdue(long nowNanos) {
        return isSending() && nowNanos - deadlineNanos > 0;
    }
}
