package tipfleet.serving.link;

import static tipfleet.serving.answer.Recipient.PIECE_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.util.ReferenceCountUtil;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.net.ChannelFailures;
import tipfleet.runtime.net.FairBudget;

/**
 * What both ends of a link's connection do: read frames, gather their own for one write, and exchange questions and results. A gateway's
 * questions are searches, and a replica's are needs. A failure closes the connection. Its event loop owns it.
 */
abstract class LinkEnd extends ByteToMessageDecoder {
    /** Far more than the largest request body, or a piece. */
    private static final int MAX_FRAME_BYTES = 16 << 20;

    /** Stands for the length of a result that could not be had. */
    private static final int NO_RESULT = -1;

    private record Question<T>(InetAddress client, Function<ByteBuf, T> decoder, Consumer<@Nullable T> asker) {}

    final Channel channel;
    final LargeBodies largeBodies;
    private final Map<Integer, Question<?>> questions = new HashMap<>();
    private @Nullable ByteBuf batch;

    LinkEnd(Channel channel, FairBudget largeBodyBytes) {
        this.channel = channel;
        largeBodies = new LargeBodies(this, largeBodyBytes);
    }

    /** Takes any frame but a result or a piece. The fields are valid only during the call. */
    abstract void received(byte type, ByteBuf fields);

    /** The size that the buffer of a write starts with. */
    abstract int expectedBytes();

    /** The frames of the next write. */
    final ByteBuf out() {
        if (batch == null) {
            batch = channel.alloc().ioBuffer(expectedBytes());
        }
        return batch;
    }

    final int unwrittenBytes() {
        return batch == null ? 0 : batch.readableBytes();
    }

    /** Writes the frames that have gathered. */
    ChannelFuture write() {
        ByteBuf whole = out();
        batch = null;
        return channel.writeAndFlush(whole);
    }

    /** Has the asker told once, with null if the other end has no result, there is no room for it, or the link closes. */
    final <T> void awaitResult(int id, InetAddress client, Function<ByteBuf, T> decoder, Consumer<@Nullable T> asker) {
        questions.put(id, new Question<>(client, decoder, asker));
    }

    final int openQuestions() {
        return questions.size();
    }

    /** Stops waiting for a result. Whoever still waited is told that there is none. */
    final void giveUp(int id) {
        largeBodies.stopReceiving(id);
        conclude(id, null);
    }

    /** Adds the result of the other end's question to the next write. A large one must never change afterwards. */
    final void writeResult(int id, InetAddress client, @Nullable ByteBuffer body) {
        int start = LinkFrames.begin(out(), LinkFrames.RESULT);
        out().writeInt(id);
        if (body != null && body.remaining() <= PIECE_BYTES) {
            out().writeInt(body.remaining()).writeBytes(body);
        } else {
            out().writeInt(body != null && largeBodies.trySend(id, client, body) ? body.remaining() : NO_RESULT);
        }
        LinkFrames.end(out(), start);
    }

    @Override
    protected final void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        while (in.readableBytes() >= Integer.BYTES) {
            int length = in.getInt(in.readerIndex());
            if (length < 1 || length > MAX_FRAME_BYTES) {
                in.skipBytes(in.readableBytes());
                throw new CorruptedFrameException("a frame of " + length + " bytes");
            }
            if (in.readableBytes() < Integer.BYTES + length) {
                return;
            }
            byte type = in.skipBytes(Integer.BYTES).readByte();
            ByteBuf fields = in.readSlice(length - 1);
            switch (type) {
                case LinkFrames.RESULT -> readResult(fields.readInt(), fields.readInt(), fields);
                case LinkFrames.PIECE -> largeBodies.receivedPiece(fields.readInt(), fields);
                default -> received(type, fields);
            }
        }
    }

    @Override
    public final void channelInactive(ChannelHandlerContext context) throws Exception {
        super.channelInactive(context);
        closed();
        List.copyOf(questions.keySet()).forEach(this::giveUp);
        largeBodies.close();
        ReferenceCountUtil.release(batch);
        batch = null;
    }

    /** The connection has ended. Nothing may be added to {@link #out} once this has returned. */
    abstract void closed();

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        ChannelFailures.logAndClose(context, cause);
    }

    private void readResult(int id, int length, ByteBuf body) {
        Question<?> question = questions.get(id);
        if (question == null) {
            return;
        }
        if (length == body.readableBytes()) {
            conclude(id, body);
        } else if (length == NO_RESULT
                || !largeBodies.tryReceive(
                        id, question.client(), length, whole -> conclude(id, Unpooled.wrappedBuffer(whole)))) {
            conclude(id, null);
        }
    }

    private void conclude(int id, @Nullable ByteBuf body) {
        Question<?> question = questions.get(id);
        if (question != null) {
            conclude(id, question, body);
        }
    }

    /** A result that cannot be decoded closes the link while its question is still open, so the asker hears that there is none. */
    private <T> void conclude(int id, Question<T> question, @Nullable ByteBuf body) {
        T result = body == null ? null : question.decoder().apply(body);
        questions.remove(id);
        question.asker().accept(result);
    }
}
