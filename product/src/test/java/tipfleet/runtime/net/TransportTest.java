package tipfleet.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import tipfleet.runtime.os.Resources;

class TransportTest {
    @Test
    void busyLoopAcceptsManyWaitingConnectionsInOneTurn() throws Exception {
        EventLoopGroup loop = Transport.eventLoops("test-accept", 1);
        AtomicInteger accepted = new AtomicInteger();
        CompletableFuture<Integer> inFirstTurn = new CompletableFuture<>();
        CompletableFuture<Void> busy = new CompletableFuture<>();
        CompletableFuture<Void> connected = new CompletableFuture<>();
        try (Resources open = new Resources()) {
            open.add(() -> Transport.stop(loop));
            Channel listener = Transport.bind(loop, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), _ -> {
                accepted.incrementAndGet();
                loop.execute(() -> inFirstTurn.complete(accepted.get()));
            });

            loop.execute(() -> {
                busy.complete(null);
                connected.join();
            });
            busy.join();
            for (int i = 0; i < 100; i++) {
                open.add(SocketChannel.open(listener.localAddress()));
            }
            connected.complete(null);

            assertThat(inFirstTurn).succeedsWithin(Duration.ofSeconds(30)).matches(count -> count > 50);
        }
    }
}
