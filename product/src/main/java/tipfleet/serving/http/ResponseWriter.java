package tipfleet.serving.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.answer.Loops;
import tipfleet.serving.answer.Recipient;

/** Gathers one connection's responses into writes, and counts the bytes that its socket has not taken yet. */
final class ResponseWriter {
    private static final int FIRST_BUFFER_BYTES = 1024;

    /** Each turn of the event loop sends this much of a large body, so other connections wait little for it. */
    private static final int SLICE_BYTES = 256 << 10;

    private final Channel channel;
    private final Runnable resume;
    private @Nullable ByteBuf batch;
    private @Nullable ByteBuffer largeBody;
    private int unsentBytes;
    private boolean yielding;

    /** {@code resume} must {@link #flush}. It runs on the loop whenever more can be written after a wait. */
    ResponseWriter(Channel channel, Runnable resume) {
        this.channel = channel;
        this.resume = resume;
    }

    /** Where the next bytes go. */
    ByteBuf buffer() {
        if (batch == null) {
            batch = channel.alloc().ioBuffer(FIRST_BUFFER_BYTES);
        }
        return batch;
    }

    /** Ends a response. A large body is not copied, and must not change. */
    void body(ByteBuffer body) {
        if (body.remaining() > Recipient.PIECE_BYTES) {
            largeBody = body.duplicate();
        } else {
            buffer().writeBytes(body.duplicate());
        }
    }

    /** Whether enough has gathered for a write. */
    boolean isFull() {
        return largeBody != null || (batch != null && batch.readableBytes() >= Recipient.PIECE_BYTES);
    }

    /** Whether another response may be added. */
    boolean hasRoom() {
        return unsentBytes == 0 && largeBody == null;
    }

    void flush() {
        if (unsentBytes > 0 || yielding) {
            return;
        }
        ByteBuffer rest = largeBody;
        if (rest != null) {
            int bytes = Math.min(rest.remaining(), SLICE_BYTES);
            buffer().writeBytes(rest.slice(rest.position(), bytes));
            largeBody = rest.position(rest.position() + bytes).hasRemaining() ? rest : null;
        }
        ByteBuf out = batch;
        batch = null;
        if (out != null) {
            write(out);
        }
    }

    /** What a client that has stopped reading makes the server keep. */
    int heldBytes() {
        return unsentBytes + (largeBody == null ? 0 : largeBody.limit());
    }

    /** Stops counting, as closing the channel frees what was written. */
    void forget() {
        if (batch != null) {
            batch.release();
        }
        batch = null;
        largeBody = null;
        unsentBytes = 0;
    }

    private void write(ByteBuf out) {
        int size = out.capacity();
        ChannelFuture sent = channel.writeAndFlush(out);
        if (!sent.isSuccess()) {
            unsentBytes = size;
            sent.addListener(_ -> {
                if (sent.isSuccess()) {
                    unsentBytes = 0;
                    resumeLater();
                } else {
                    channel.close();
                }
            });
        } else if (largeBody != null) {
            resumeLater();
        }
    }

    private void resumeLater() {
        yielding = true;
        Loops.afterNextPoll(channel.eventLoop(), () -> {
            yielding = false;
            resume.run();
        });
    }
}
