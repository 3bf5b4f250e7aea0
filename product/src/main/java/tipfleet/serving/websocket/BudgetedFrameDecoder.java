package tipfleet.serving.websocket;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.net.InetAddress;
import java.util.List;
import tipfleet.runtime.net.FairBudget;

/** Counts what a socket holds of a message that has not arrived whole, and closes it if the port has no room for that. */
final class BudgetedFrameDecoder extends WebSocket13FrameDecoder {
    private final FairBudget budget;
    private final InetAddress client;

    /** Those that the aggregator keeps. */
    private long fragmentBytes;

    private long takenBytes;

    BudgetedFrameDecoder(WebSocketDecoderConfig limits, FairBudget budget, InetAddress client) {
        super(limits);
        this.budget = budget;
        this.client = client;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object packet) throws Exception {
        super.channelRead(context, packet);
        long change =
                Math.max(0, fragmentBytes + internalBuffer().capacity() - SocketMemory.FREE_MESSAGE_BYTES) - takenBytes;
        if (change < 0) {
            budget.add(client, change);
        } else if (change > 0 && !budget.tryTake(client, change)) {
            context.close();
            return;
        }
        takenBytes += change;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws Exception {
        super.decode(context, in, out);
        for (Object decoded : out) {
            if (decoded instanceof WebSocketFrame frame && !frame.isFinalFragment()) {
                fragmentBytes += frame.content().readableBytes();
            } else if (decoded instanceof ContinuationWebSocketFrame) {
                fragmentBytes = 0;
            }
        }
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        budget.add(client, -takenBytes);
        takenBytes = 0;
        fragmentBytes = 0;
    }
}
