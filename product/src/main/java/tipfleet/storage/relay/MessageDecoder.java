package tipfleet.storage.relay;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.util.ReferenceCountUtil;
import java.util.BitSet;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.ChunkDigests;

/**
 * Reads frames. Numbers are big-endian, and a field of varying size comes last.
 *
 * <pre>
 * frame = length:4 lengthCheck:4 fieldsCheck:4 type:1 fields        the length counts the type and the fields
 * </pre>
 *
 * <p>The checks are CRC-32C. The length has its own, because a damaged one would leave the reader waiting for bytes that
 * never come, while pings kept the connection open. The other leaves out a chunk's bytes, which its digest covers. The
 * handshake has agreed on the version, which is part of {@link Connection#SERVICE}.
 */
final class MessageDecoder extends ChannelInboundHandlerAdapter {
    static final int PING = 0;
    static final int WANT = 1;
    static final int UNWANT = 2;
    static final int REQUEST = 3;
    static final int CORRUPT = 4;
    static final int MANIFEST = 5;
    static final int HAVE = 6;
    static final int DECLINED = 7;
    static final int CHUNK = 8;
    static final int SUBSCRIBE = 9;
    static final int ANNOUNCE = 10;
    static final int PUSH = 11;

    /** Room for the manifest of a 4 GB file. */
    private static final int MAX_FRAME_BYTES = 1 << 20;

    static final int HEADER_BYTES = 3 * Integer.BYTES;

    /** The type, the file and the number that come before a chunk's bytes. */
    private static final int CHUNK_FIELDS_BYTES = 1 + Hash.BYTES + Integer.BYTES;

    /** A pushed chunk also has its digest, and says whether it is a delta. */
    private static final int PUSH_FIELDS_BYTES = CHUNK_FIELDS_BYTES + Hash.BYTES + 1;

    private final ByteBuf header =
            Unpooled.wrappedBuffer(new byte[HEADER_BYTES]).clear();

    /** Each frame gets a buffer of just its size. A chunk may be kept for a while, and must not pin more than itself. */
    private @Nullable ByteBuf frame;

    /** The check of the type and fields that are the buffer's readable bytes. */
    static int fieldsCheck(ByteBuf fields) {
        int checkedBytes = switch (fields.getByte(fields.readerIndex())) {
            case CHUNK -> CHUNK_FIELDS_BYTES;
            case PUSH -> PUSH_FIELDS_BYTES;
            default -> Integer.MAX_VALUE;
        };
        return check(fields, fields.readerIndex(), Math.min(checkedBytes, fields.readableBytes()));
    }

    static int check(ByteBuf bytes, int from, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.nioBuffer(from, length));
        return (int) crc.getValue();
    }

    /** Whether it has the header of a frame, and not yet all the rest. */
    boolean isWithinFrame() {
        return frame != null;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        ByteBuf in = (ByteBuf) bytes;
        try {
            while (in.isReadable() && context.channel().isOpen()) {
                ByteBuf filling = frame == null ? header : frame;
                filling.writeBytes(in, Math.min(in.readableBytes(), filling.maxWritableBytes()));
                if (filling.maxWritableBytes() == 0 && frame == null) {
                    int length = checkedLength();
                    frame = context.alloc().directBuffer(length, length);
                } else if (filling.maxWritableBytes() == 0) {
                    frame = null;
                    context.fireChannelRead(checkedMessage(filling));
                }
            }
        } finally {
            in.release();
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        ReferenceCountUtil.release(frame);
        frame = null;
    }

    private int checkedLength() {
        int length = header.clear().getInt(0);
        if (header.getInt(Integer.BYTES) != check(header, 0, Integer.BYTES) || length < 1 || length > MAX_FRAME_BYTES) {
            throw new CorruptedFrameException("a frame's length is damaged");
        }
        return length;
    }

    private Message checkedMessage(ByteBuf fields) {
        try {
            if (header.getInt(2 * Integer.BYTES) != fieldsCheck(fields)) {
                throw new CorruptedFrameException("a frame's fields are damaged");
            }
            Message message = read(fields);
            if (fields.isReadable()) {
                throw new CorruptedFrameException(fields.readableBytes() + " bytes follow a message");
            }
            return message;
        } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
            throw new CorruptedFrameException("a message is cut short", e);
        } finally {
            fields.release();
        }
    }

    private static Message read(ByteBuf in) {
        int type = in.readByte();
        return switch (type) {
            case PING -> new Message.Ping();
            case SUBSCRIBE -> new Message.Subscribe(in.readByte(), new StallCount(index(in), index(in)));
            case ANNOUNCE -> new Message.Announce(hash(in), ChunkDigests.parse(rest(in)));
            case WANT -> new Message.Want(hash(in), hash(in));
            case UNWANT -> new Message.Unwant(hash(in));
            case REQUEST ->
                new Message.Request(hash(in), index(in), in.readBoolean() ? Urgency.LIVE : Urgency.CATCH_UP);
            case CORRUPT -> new Message.Corrupt(hash(in), index(in));
            case MANIFEST -> new Message.Manifest(ChunkDigests.parse(rest(in)));
            case HAVE -> new Message.Have(hash(in), BitSet.valueOf(rest(in)));
            case DECLINED -> new Message.Declined(hash(in), index(in));
            case CHUNK -> new Message.ChunkIn(hash(in), index(in), chunk(in));
            case PUSH -> new Message.Push(hash(in), index(in), hash(in), in.readBoolean(), chunk(in));
            default -> throw new CorruptedFrameException("unknown message type " + type);
        };
    }

    private static ByteBuf chunk(ByteBuf in) {
        return in.readRetainedSlice(in.readableBytes());
    }

    private static Hash hash(ByteBuf in) {
        return new Hash(in.readLong(), in.readLong(), in.readLong(), in.readLong());
    }

    private static int index(ByteBuf in) {
        int index = in.readInt();
        if (index < 0) {
            throw new CorruptedFrameException("negative number " + index);
        }
        return index;
    }

    private static byte[] rest(ByteBuf in) {
        return ByteBufUtil.getBytes(in.readSlice(in.readableBytes()));
    }
}
