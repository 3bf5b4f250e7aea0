package tipfleet.serving.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.util.function.Consumer;

/** Writes one connection's responses, and counts the bytes that its socket has not taken yet. */
final class Outbox {
    private static final int FIRST_BUFFER_BYTES = 1024;

    private final Channel channel;
    private final Runnable taken;
    private int unsentBytes;

    /** {@code taken} runs inside a flush, whenever the socket has finished a write that it could not take at once. */
    Outbox(Channel channel, Runnable taken) {
        this.channel = channel;
        this.taken = taken;
    }

    void send(Consumer<ByteBuf> response) {
        ByteBuf out = channel.alloc().ioBuffer(FIRST_BUFFER_BYTES);
        try {
            response.accept(out);
        } catch (RuntimeException | OutOfMemoryError e) {
            out.release();
            throw e;
        }
        write(out);
    }

    private void write(ByteBuf out) {
        int size = out.capacity();
        if (!out.isReadable()) {
            out.release();
            return;
        }
        ChannelFuture sent = channel.writeAndFlush(out);
        if (!sent.isSuccess()) {
            unsentBytes += size;
            sent.addListener(_ -> {
                if (sent.isSuccess()) {
                    unsentBytes -= size;
                    taken.run();
                } else {
                    channel.close();
                }
            });
        }
    }

    boolean isEmpty() {
        return unsentBytes == 0;
    }

    int unsentBytes() {
        return unsentBytes;
    }

    /** Stops counting, as closing the channel frees the buffers. */
    void forget() {
        unsentBytes = 0;
    }
}
