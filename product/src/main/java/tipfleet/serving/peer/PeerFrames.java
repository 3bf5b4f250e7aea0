package tipfleet.serving.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.util.function.Consumer;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.runtime.net.Network;
import tipfleet.storage.needs.SearchFrames;

/**
 * The frames of a link between two replicas. Each is one packet as a rule, and an idle link sends nothing.
 *
 * <pre>
 * length (4) | the search's number (4), if the link is numbered | a search or its findings, as in {@link SearchFrames}
 * </pre>
 */
enum PeerFrames {
    /** Findings come in the order of their searches. This is for a link with release 0.8.0. */
    ORDERED,
    /** Findings come as soon as they are found, so a search that waits for the disk holds up no other. */
    NUMBERED;

    static final String PROTOCOL = "tipfleet-peer/1";

    /** The frames of one turn of the loop share a write, up to this many. */
    private static final int FRAMES_IN_A_PACKET = 64;

    /** Those of a link whose handshake is done. */
    static PeerFrames of(Network network, Channel link) {
        return network.levels().sharedWith(link) >= FeatureLevel.THREE ? NUMBERED : ORDERED;
    }

    /** Gives the receiver each frame without its length. Their content has at most that size. */
    static void receive(Channel link, int longestBytes, ChannelHandler receiver) {
        link.pipeline()
                .addLast(
                        new FlushConsolidationHandler(FRAMES_IN_A_PACKET, true),
                        new LengthFieldBasedFrameDecoder(
                                2 * Integer.BYTES + longestBytes, 0, Integer.BYTES, 0, Integer.BYTES),
                        receiver);
    }

    void send(Channel link, int number, Consumer<ByteBuf> content) {
        ByteBuf frame = link.alloc().ioBuffer().writeInt(0);
        content.accept(this == NUMBERED ? frame.writeInt(number) : frame);
        link.writeAndFlush(frame.setInt(0, frame.readableBytes() - Integer.BYTES), link.voidPromise());
    }
}
