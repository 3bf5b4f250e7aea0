package tipfleet.serving.websocket;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.answer.TipName;
import tipfleet.storage.ethereum.JsonSpan;

/**
 * Names the block of each of one WebSocket's messages (P1). A frame has no headers, and strict clients reject an added member or a new
 * kind of notification. So the name goes ahead in an unsolicited pong, which RFC 6455 allows and libraries ignore. Browsers cannot see
 * pongs, so a client may also ask for a member. The socket's event loop owns it.
 */
final class BlockNaming {
    private static final String NO_BLOCK = "none";

    /** The tip that a message comes from, if it names one, and whether an HTTP response would have {@code Ledger-Lost}. */
    record Source(@Nullable TipName tip, boolean lost) {
        /** Null if there is nothing to say. */
        static @Nullable Source of(@Nullable TipName tip, boolean lost) {
            return tip == null && !lost ? null : new Source(tip, lost);
        }

        private String text() {
            return (tip == null ? NO_BLOCK : tip.block() + ":" + tip.epoch()) + (lost ? ":lost" : "");
        }

        private String member() {
            if (tip == null) {
                return ",\"ledger\":{\"lost\":" + lost + "}";
            }
            return ",\"ledger\":{\"height\":%s,\"hash\":\"%s\",\"epoch\":%s,\"lost\":%s}"
                    .formatted(tip.block().height(), tip.block().hash(), tip.epoch(), lost);
        }
    }

    private final boolean withMember;
    private @Nullable Source announced;

    BlockNaming(boolean withMember) {
        this.withMember = withMember;
    }

    /** Call it just before writing messages from that source, which is null if they name no block. */
    void announce(Channel channel, @Nullable Source source) {
        if (!Objects.equals(source, announced)) {
            announced = source;
            channel.write(new PongWebSocketFrame(
                    Unpooled.copiedBuffer(source == null ? NO_BLOCK : source.text(), StandardCharsets.US_ASCII)));
        }
    }

    /** The messages as this client gets them. Each is an object, or a batch's array of them. */
    List<ByteBuf> named(List<ByteBuf> messages, @Nullable Source source) {
        if (!withMember || source == null) {
            return messages;
        }
        byte[] member = source.member().getBytes(StandardCharsets.US_ASCII);
        return messages.stream()
                .map(message -> named(JsonSpan.of(ByteBufUtil.getBytes(message), 0), member))
                .toList();
    }

    private static ByteBuf named(JsonSpan message, byte[] member) {
        ByteBuf out = Unpooled.buffer(message.length() + member.length);
        if (message.isObject()) {
            return write(message, member, out);
        }
        for (JsonSpan.Entries reply = message.elements(); reply.next(); ) {
            write(reply.value(), member, out.writeByte(out.isReadable() ? ',' : '['));
        }
        return out.writeByte(']');
    }

    private static ByteBuf write(JsonSpan object, byte[] member, ByteBuf out) {
        return out.writeBytes(object.array(), object.offset(), object.length() - 1)
                .writeBytes(member)
                .writeByte('}');
    }
}
