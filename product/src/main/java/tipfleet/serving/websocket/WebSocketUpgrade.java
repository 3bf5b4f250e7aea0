package tipfleet.serving.websocket;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.websocketx.Utf8FrameValidator;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tipfleet.runtime.net.FairBudget;
import tipfleet.runtime.net.PausedReads;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.api.Bodies;
import tipfleet.serving.http.SharedTurns;
import tipfleet.serving.http.Upgrade;

/** Opens JSON-RPC over WebSocket at {@code /rpc}, and bounds what all of one port's sockets hold together. */
public final class WebSocketUpgrade implements Upgrade {

    /** Room for a filter of 1,000 addresses and 1,000 topics. */
    static final int MAX_MESSAGE_BYTES = 128 << 10;

    /** Each fragment is kept as objects of some 200 bytes until they are joined, however short it is. */
    private static final int MAX_KEPT_FRAGMENTS = 32;

    private static final String VERSION = "13";

    private final Map<Backend, SharedTurns> turnsOfLoops = new ConcurrentHashMap<>();
    private final SocketMemory memory = new SocketMemory();

    @Override
    public String protocol() {
        return "websocket";
    }

    @Override
    public boolean endsWhenDrained() {
        return true;
    }

    @Override
    public void take(Channel channel, HttpRequest request, Backend backend) {
        // Netty's handshaker finds its place in the pipeline by these two.
        channel.pipeline().addLast(new HttpRequestDecoder(), new HttpResponseEncoder());
        QueryStringDecoder target = new QueryStringDecoder(request.uri());
        if (!List.of("/rpc", "/").contains(target.rawPath())) {
            end(channel, HttpResponseStatus.NOT_FOUND, new Bodies().rejection("unknown_route", "WebSocket is at /rpc"));
        } else if (!VERSION.equals(request.headers().get(HttpHeaderNames.SEC_WEBSOCKET_VERSION))) {
            reject(channel);
        } else if (backend.refusesAsLost()) {
            FullHttpResponse refusal =
                    response(HttpResponseStatus.SERVICE_UNAVAILABLE, new Bodies().refusal(backend.lostRefusal()));
            refusal.headers().set("Ledger-Lost", "true");
            channel.writeAndFlush(refusal).addListener(ChannelFutureListener.CLOSE);
        } else {
            boolean withMember = List.of(target.rawQuery().split("&", -1)).contains("ledger=1");
            open(channel, request, backend, new BlockNaming(withMember));
        }
    }

    private void open(Channel channel, HttpRequest request, Backend backend, BlockNaming naming) {
        FullHttpRequest whole = new DefaultFullHttpRequest(request.protocolVersion(), request.method(), request.uri());
        whole.headers().set(request.headers());
        var limits = WebSocketDecoderConfig.newBuilder()
                .maxFramePayloadLength(MAX_MESSAGE_BYTES)
                .closeOnProtocolViolation(false)
                .build();
        try {
            new WebSocketServerHandshaker13(request.uri(), null, limits) {
                @Override
                protected WebSocketFrameDecoder newWebsocketDecoder() {
                    return new BudgetedFrameDecoder(limits, memory.unfinished(), FairBudget.clientOf(channel));
                }
            }.handshake(channel, whole).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        } catch (WebSocketHandshakeException e) {
            reject(channel);
            return;
        }
        var messages = new WebSocketFrameAggregator(MAX_MESSAGE_BYTES);
        messages.setMaxCumulationBufferComponents(MAX_KEPT_FRAGMENTS);
        SharedTurns turns = turnsOfLoops.computeIfAbsent(backend, _ -> new SharedTurns(backend, channel.eventLoop()));
        PausedReads.enforce(channel);
        channel.pipeline()
                .addLast(
                        new Utf8FrameValidator(false),
                        messages,
                        new WebSocketSession(channel, backend, turns, memory, naming));
    }

    private static void reject(Channel channel) {
        String message = "expected the opening handshake of WebSocket version " + VERSION;
        end(channel, HttpResponseStatus.BAD_REQUEST, new Bodies().rejection("bad_request", message));
    }

    private static void end(Channel channel, HttpResponseStatus status, ByteBuffer body) {
        channel.writeAndFlush(response(status, body)).addListener(ChannelFutureListener.CLOSE);
    }

    private static FullHttpResponse response(HttpResponseStatus status, ByteBuffer body) {
        FullHttpResponse response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
                .set(HttpHeaderNames.CONTENT_LENGTH, body.remaining())
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        return response;
    }
}
