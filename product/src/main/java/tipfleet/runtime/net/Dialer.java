package tipfleet.runtime.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.util.AttributeKey;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.Endpoint;

/** Keeps one connection to an endpoint, dialling again whenever it fails or closes. Its event loop owns its state. */
public final class Dialer implements AutoCloseable {
    /** Why a channel's handshake failed. */
    static final AttributeKey<String> FAILURE = AttributeKey.valueOf(Dialer.class, "failure");

    private static final Logger LOG = LoggerFactory.getLogger(Dialer.class);
    // A name look-up can block for seconds, and the event loop carries renewals.
    private static final Executor RESOLVER = Executors.newVirtualThreadPerTaskExecutor();
    private static final long MIN_PAUSE_MILLIS = 20;
    private static final long MAX_PAUSE_MILLIS = 400;

    private final Bootstrap bootstrap;
    private final EventLoop loop;
    private final Endpoint endpoint;
    private volatile boolean closed;
    private volatile @Nullable Channel channel;
    private long pauseMillis = MIN_PAUSE_MILLIS;
    private String lastFailure = "";

    Dialer(Bootstrap bootstrap, EventLoop loop, Endpoint endpoint) {
        this.bootstrap = bootstrap;
        this.loop = loop;
        this.endpoint = endpoint;
    }

    void dial() {
        RESOLVER.execute(() -> {
            InetSocketAddress address = new InetSocketAddress(endpoint.host(), endpoint.port());
            if (!loop.isShuttingDown()) {
                loop.execute(() -> connect(address));
            }
        });
    }

    @Override
    public void close() {
        closed = true;
        Channel open = channel;
        if (open != null && open.isOpen()) {
            open.close();
        }
    }

    private void connect(InetSocketAddress address) {
        if (address.isUnresolved()) {
            retry("its name does not resolve");
            return;
        }
        long startNanos = System.nanoTime();
        ChannelFuture attempt = bootstrap.connect(address);
        if (attempt.cause() != null) {
            // With no descriptor for a socket, Netty gives a stand-in channel that never reports a close.
            retry(attempt.cause().toString());
            return;
        }
        channel = attempt.channel();
        attempt.channel().closeFuture().addListener(_ -> {
            if (System.nanoTime() - startNanos > TimeUnit.SECONDS.toNanos(1)) {
                pauseMillis = MIN_PAUSE_MILLIS;
            }
            retry(attempt.channel().attr(FAILURE).get());
        });
        if (closed) {
            attempt.channel().close();
        }
    }

    private void retry(@Nullable String failure) {
        if (closed || loop.isShuttingDown()) {
            return;
        }
        if (failure != null && !failure.equals(lastFailure)) {
            LOG.warn("cannot link to {}: {}", endpoint, failure);
            lastFailure = failure;
        }
        long jittered = ThreadLocalRandom.current().nextLong(pauseMillis / 2, pauseMillis + 1);
        loop.schedule(this::dial, jittered, TimeUnit.MILLISECONDS);
        pauseMillis = Math.min(2 * pauseMillis, MAX_PAUSE_MILLIS);
    }
}
