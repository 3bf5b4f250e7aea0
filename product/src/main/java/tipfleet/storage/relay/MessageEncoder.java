package tipfleet.storage.relay;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.MessageToMessageEncoder;
import java.util.List;
import tipfleet.protocol.ledger.Hash;

/** Writes the frames that {@link MessageDecoder} describes. */
final class MessageEncoder extends MessageToMessageEncoder<Message> {
    MessageEncoder() {
        super(Message.class);
    }

    @Override
    protected void encode(ChannelHandlerContext context, Message message, List<Object> out) {
        ByteBuf frame = context.alloc().ioBuffer().writeZero(MessageDecoder.HEADER_BYTES);
        out.add(frame);
        long trailingBytes = 0;
        switch (message) {
            case Message.Ping _ -> frame.writeByte(MessageDecoder.PING);
            case Message.Subscribe(int stripes, StallCount stalls) ->
                frame.writeByte(MessageDecoder.SUBSCRIBE)
                        .writeByte(stripes)
                        .writeInt(stalls.stalled())
                        .writeInt(stalls.replicas());
            case Message.Announce announce ->
                begin(frame, MessageDecoder.ANNOUNCE, announce.block())
                        .writeBytes(announce.chunks().toBytes());
            case Message.Want want ->
                begin(frame, MessageDecoder.WANT, want.digest())
                        .writeBytes(want.block().toBytes());
            case Message.Unwant unwant -> begin(frame, MessageDecoder.UNWANT, unwant.digest());
            case Message.Request request ->
                begin(frame, MessageDecoder.REQUEST, request.digest())
                        .writeInt(request.chunk())
                        .writeBoolean(request.urgency() == Urgency.LIVE);
            case Message.Corrupt corrupt ->
                begin(frame, MessageDecoder.CORRUPT, corrupt.digest()).writeInt(corrupt.chunk());
            case Message.Manifest manifest ->
                frame.writeByte(MessageDecoder.MANIFEST)
                        .writeBytes(manifest.chunks().toBytes());
            case Message.Have have ->
                begin(frame, MessageDecoder.HAVE, have.digest())
                        .writeBytes(have.chunks().toByteArray());
            case Message.Declined declined ->
                begin(frame, MessageDecoder.DECLINED, declined.digest()).writeInt(declined.chunk());
            case Message.Push push -> {
                begin(frame, MessageDecoder.PUSH, push.block())
                        .writeInt(push.chunk())
                        .writeBytes(push.digest().toBytes())
                        .writeBoolean(push.delta());
                trailingBytes = push.bytes().readableBytes();
                out.add(push.bytes());
            }
            case Message.ChunkOut chunk -> {
                begin(frame, MessageDecoder.CHUNK, chunk.digest()).writeInt(chunk.chunk());
                trailingBytes = chunk.bytes().count();
                out.add(chunk.bytes());
            }
            case Message.ChunkIn _ -> throw new IllegalArgumentException("a chunk leaves as a ChunkOut");
        }
        seal(frame, trailingBytes);
    }

    /** Fills in the header of a frame whose fields have been written. */
    static ByteBuf seal(ByteBuf frame, long trailingBytes) {
        ByteBuf fields = frame.slice().skipBytes(MessageDecoder.HEADER_BYTES);
        frame.setInt(0, Math.toIntExact(fields.readableBytes() + trailingBytes));
        frame.setInt(Integer.BYTES, MessageDecoder.check(frame, 0, Integer.BYTES));
        return frame.setInt(2 * Integer.BYTES, MessageDecoder.fieldsCheck(fields));
    }

    private static ByteBuf begin(ByteBuf frame, int type, Hash digest) {
        return frame.writeByte(type).writeBytes(digest.toBytes());
    }
}
