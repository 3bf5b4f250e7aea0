package tipfleet.serving.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpRequest;
import java.io.IOException;
import tipfleet.runtime.net.HalfClosure;
import tipfleet.runtime.net.SocketTaps;

/** Passes what Netty says about one socket to its {@link ClientConnection} and their {@link Dispatcher}. */
final class SocketEvents extends ChannelInboundHandlerAdapter {
    private final ClientConnection connection;
    private final Dispatcher dispatcher;

    SocketEvents(ClientConnection connection, Dispatcher dispatcher) {
        this.connection = connection;
        this.dispatcher = dispatcher;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        RequestDecoder decoder = context.pipeline().get(RequestDecoder.class);
        SocketTaps.setReader(context.channel(), new IdleReader(connection, dispatcher, decoder, context.pipeline()));
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        SocketTaps.setReader(context.channel(), null);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof ParsedRequest request) {
            connection.received(request);
        } else {
            dispatcher.upgraded.upgrade(connection, context.channel(), (HttpRequest) message);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        dispatcher.giveTurn(connection);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            HalfClosure.keepWriting(context.channel());
            connection.inputEnded();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        connection.forget();
        dispatcher.closed(connection);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            dispatcher.port.metrics.failed(cause);
        }
        context.close();
    }
}
