package tipfleet.storage.relay;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.ChunkDigests;

/**
 * Reads frames: a length of 4 bytes, a type of 1, then the message's fields in order, big-endian. A field of varying
 * size comes last. The handshake has agreed on the version, which is part of {@link Connection#SERVICE}.
 */
final class MessageDecoder extends LengthFieldBasedFrameDecoder {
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

    MessageDecoder() {
        super(MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
    }

    @Override
    protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf in) throws Exception {
        if (!(super.decode(context, in) instanceof ByteBuf frame)) {
            return null;
        }
        try {
            Message message = read(frame);
            if (frame.isReadable()) {
                throw new CorruptedFrameException(frame.readableBytes() + " bytes follow a message");
            }
            return message;
        } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
            throw new CorruptedFrameException("a message is cut short", e);
        } finally {
            frame.release();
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
