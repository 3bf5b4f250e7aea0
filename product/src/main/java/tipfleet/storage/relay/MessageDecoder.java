package tipfleet.storage.relay;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.BitSet;
import java.util.List;
import java.util.zip.CRC32C;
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
final class MessageDecoder extends ByteToMessageDecoder {
    static final int PING = 0;
    static final int WANT = 1;
    static final int UNWANT = 2;
    static final int REQUEST = 3;
    static final int CORRUPT = 4;
    static final int MANIFEST = 5;
    static final int HAVE = 6;
    static final int DECLINED = 7;
    static final int CHUNK = 8;

    /** Room for the manifest of a 4 GB file. */
    private static final int MAX_FRAME_BYTES = 1 << 20;

    static final int HEADER_BYTES = 3 * Integer.BYTES;

    /** The type, the digest and the number that come before a chunk's bytes. */
    private static final int CHUNK_FIELDS_BYTES = 1 + Hash.BYTES + Integer.BYTES;

    /** The check of the type and fields that are the buffer's readable bytes. */
    static int fieldsCheck(ByteBuf fields) {
        boolean chunk = fields.getByte(fields.readerIndex()) == CHUNK;
        return check(
                fields,
                fields.readerIndex(),
                chunk ? Math.min(CHUNK_FIELDS_BYTES, fields.readableBytes()) : fields.readableBytes());
    }

    static int check(ByteBuf bytes, int from, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.nioBuffer(from, length));
        return (int) crc.getValue();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (in.readableBytes() < HEADER_BYTES) {
            return;
        }
        int at = in.readerIndex();
        int length = in.getInt(at);
        if (in.getInt(at + Integer.BYTES) != check(in, at, Integer.BYTES) || length < 1 || length > MAX_FRAME_BYTES) {
            in.skipBytes(in.readableBytes());
            throw new CorruptedFrameException("a frame's length is damaged");
        } else if (in.readableBytes() < HEADER_BYTES + length) {
            return;
        }
        ByteBuf frame = in.skipBytes(HEADER_BYTES).readSlice(length);
        if (in.getInt(at + 2 * Integer.BYTES) != fieldsCheck(frame)) {
            throw new CorruptedFrameException("a frame's fields are damaged");
        }
        try {
            Message message = read(frame);
            if (frame.isReadable()) {
                throw new CorruptedFrameException(frame.readableBytes() + " bytes follow a message");
            }
            out.add(message);
        } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
            throw new CorruptedFrameException("a message is cut short", e);
        }
    }

    private static Message read(ByteBuf in) {
        int type = in.readByte();
        return switch (type) {
            case PING -> new Message.Ping();
            case WANT -> new Message.Want(hash(in), hash(in));
            case UNWANT -> new Message.Unwant(hash(in));
            case REQUEST ->
                new Message.Request(hash(in), index(in), in.readBoolean() ? Urgency.LIVE : Urgency.CATCH_UP);
            case CORRUPT -> new Message.Corrupt(hash(in), index(in));
            case MANIFEST -> new Message.Manifest(ChunkDigests.parse(rest(in)));
            case HAVE -> new Message.Have(hash(in), BitSet.valueOf(rest(in)));
            case DECLINED -> new Message.Declined(hash(in), index(in));
            case CHUNK -> new Message.ChunkIn(hash(in), index(in), in.readRetainedSlice(in.readableBytes()));
            default -> throw new CorruptedFrameException("unknown message type " + type);
        };
    }

    private static Hash hash(ByteBuf in) {
        return new Hash(in.readLong(), in.readLong(), in.readLong(), in.readLong());
    }

    private static int index(ByteBuf in) {
        int index = in.readInt();
        if (index < 0) {
            throw new CorruptedFrameException("negative chunk number " + index);
        }
        return index;
    }

    private static byte[] rest(ByteBuf in) {
        return ByteBufUtil.getBytes(in.readSlice(in.readableBytes()));
    }
}
