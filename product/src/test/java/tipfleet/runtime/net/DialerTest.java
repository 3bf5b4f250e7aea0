package tipfleet.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.chain.Endpoint;

class DialerTest {
    private final EventLoopGroup loops = Transport.eventLoops("test", 1);

    @AfterEach
    void stop() {
        Transport.stop(loops);
    }

    @Test
    void aNodeThatRanOutOfDescriptorsForAMomentLinksUpAgain() throws IOException {
        AtomicInteger sockets = new AtomicInteger();
        ChannelFactory<EpollSocketChannel> scarce = () -> {
            if (sockets.incrementAndGet() <= 2) {
                throw new ChannelException("Too many open files");
            }
            return new EpollSocketChannel();
        };
        EventLoop loop = loops.next();
        Bootstrap bootstrap =
                new Bootstrap().group(loop).channelFactory(scarce).handler(new ChannelInboundHandlerAdapter());
        InetAddress loopback = InetAddress.getLoopbackAddress();

        try (ServerSocket peer = new ServerSocket(0, 1, loopback);
                Dialer dialer =
                        new Dialer(bootstrap, loop, new Endpoint(loopback.getHostAddress(), peer.getLocalPort()))) {
            peer.setSoTimeout(20_000);
            dialer.dial();
            try (Socket _ = peer.accept()) {
                assertThat(sockets).hasValue(3);
            }
        }
    }
}
