package tipfleet.serving.link;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.ChannelFailures;
import tipfleet.serving.answer.CallDeadline;

/**
 * The link's format. A gateway upgrades a connection to the replica's query port, and both ends prove that they are in
 * one fleet. Then each sends frames: a length of 4 bytes, a type, and these fields. A text has a length of 2 bytes.
 *
 * <pre>
 * gateway  QUESTION number[8]                           only from 0.6.0, and ignored
 *          TIP      epoch[8] hash[32]                   the calls that follow are answered from this block
 *          CLIENT   address[4 or 16]                    whose they are
 *          CALL     id[4] isRpc[1] target position body   only to or from 0.6.0
 *          TIMED    left[4] leftIfCostly[4] ...         a CALL, after the milliseconds until its deadlines
 *          LAGGED                                       the next call follows a slow reply; only to a replica that counts its links
 *          CANCEL   id[4]
 *          PING                                         asks for a STATUS
 * replica  NAME     id machine[8] takesClients[1]       its first frame; only 0.6.0 reads the rest: 0 and true
 *          STATUS   ready[1] warns[1] ticks[1] lost[1] level[1] asked[1]   also whenever it changes; see PacketRate
 *          WINDOW   settled[4] size[4] speed[4] links[4] busy[1] pause[2]   ends each write, except to 0.6.0; see WindowSizer
 *          ANSWER   id[4] status[2] namesTip[1] length[4] the body, unless it is longer than a piece
 *          PIECE    id[4] more of the body
 *          COSTLY   id[4]                               the call may take long, and would anywhere
 *          WAITING  id[4]                               the call waits for an owner or the archive; not to 0.6.0
 *          REFUSED  id[4] code message
 * </pre>
 */
final class LinkFrames {
    /** Names the format and its version, both as the HTTP upgrade and as the handshake's service. */
    static final String PROTOCOL = "tipfleet-link/2";

    static final byte TIP = 1;
    static final byte CALL = 2;
    static final byte CANCEL = 3;
    static final byte PING = 4;
    static final byte NAME = 5;
    static final byte STATUS = 6;
    static final byte ANSWER = 7;
    static final byte PIECE = 8;
    static final byte REFUSED = 9;
    static final byte COSTLY = 10;
    static final byte QUESTION = 11;
    static final byte CLIENT = 13;
    static final byte TIMED = 14;
    static final byte WINDOW = 15;
    static final byte WAITING = 16;
    static final byte LAGGED = 17;

    /** Far more than the largest request body, or a piece. */
    private static final int MAX_FRAME_BYTES = 16 << 20;

    private LinkFrames() {}

    /** Returns what to give {@link #end} after the fields. */
    static int begin(ByteBuf out, byte type) {
        int start = out.writerIndex();
        out.writeInt(0).writeByte(type);
        return start;
    }

    static void end(ByteBuf out, int start) {
        out.setInt(start, out.writerIndex() - start - Integer.BYTES);
    }

    static void writeTimeLeft(ByteBuf out, CallDeadline deadline, long nowNanos) {
        out.writeInt((int) NANOSECONDS.toMillis(deadline.cheapNanos() - nowNanos))
                .writeInt((int) NANOSECONDS.toMillis(deadline.costlyNanos() - nowNanos));
    }

    /** The frame's time on the way is not counted, so the replica never gives up before its gateway. The window keeps that time short. */
    static CallDeadline readTimeLeft(ByteBuf in, long nowNanos) {
        return new CallDeadline(
                nowNanos, nowNanos + MILLISECONDS.toNanos(in.readInt()), nowNanos + MILLISECONDS.toNanos(in.readInt()));
    }

    static void writeText(ByteBuf out, String text) {
        // In bulk: Netty writes characters one at a time.
        out.writeShort(text.length()).writeBytes(text.getBytes(ISO_8859_1));
    }

    static String readText(ByteBuf in) {
        int length = in.readUnsignedShort();
        return length == 0 ? "" : in.readString(length, ISO_8859_1);
    }

    static void writeHash(ByteBuf out, Hash hash) {
        out.writeLong(hash.w0()).writeLong(hash.w1()).writeLong(hash.w2()).writeLong(hash.w3());
    }

    static Hash readHash(ByteBuf in) {
        return new Hash(in.readLong(), in.readLong(), in.readLong(), in.readLong());
    }

    static InetAddress readAddress(ByteBuf in) {
        try {
            return InetAddress.getByAddress(ByteBufUtil.getBytes(in));
        } catch (UnknownHostException e) {
            throw new CorruptedFrameException(e);
        }
    }

    /** One end of a link. A failure closes the link, and is logged unless it is the network's. */
    abstract static class Reader extends ByteToMessageDecoder {
        /** The fields are valid only during the call. */
        abstract void received(byte type, ByteBuf fields);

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
                received(in.skipBytes(Integer.BYTES).readByte(), in.readSlice(length - 1));
            }
        }

        @Override
        public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            ChannelFailures.logAndClose(context, cause);
        }
    }
}
