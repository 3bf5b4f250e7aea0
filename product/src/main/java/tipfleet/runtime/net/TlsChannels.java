package tipfleet.runtime.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.AttributeKey;
import io.netty.util.ReferenceCountUtil;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.os.LowPriority;

/** Puts TLS on a process's connections if it has certificates, and closes those whose far end it stops trusting. */
final class TlsChannels {
    /** Links of a retired authority or secret close at random times within this, so that no node loses all of its links at once. */
    static final Duration RETIREMENT = Duration.ofSeconds(20);

    private static final AttributeKey<Principal> PEER = AttributeKey.valueOf(TlsChannels.class, "peer");
    // When a thousand replicas connect at once, their signatures must not delay the links that are already open.
    private static final Executor HANDSHAKES = Executors.newSingleThreadExecutor(LowPriority.threads("tls", 3));

    private final Credentials credentials;
    private final Map<Channel, Principal> open = new ConcurrentHashMap<>();

    TlsChannels(Credentials credentials) {
        this.credentials = credentials;
    }

    /** Whom the far end has proved to be. Null without TLS, and for a client that showed no certificate. */
    static @Nullable Principal peer(Channel channel) {
        return channel.attr(PEER).get();
    }

    void accept(Channel channel, ClientAuth clientAuth) {
        TlsIdentity tls = credentials.tls();
        if (tls != null) {
            boolean required = clientAuth == ClientAuth.REQUIRE;
            SslContext context =
                    required ? tls.contexts().serverForNodes() : tls.contexts().serverForAll();
            install(channel, context.newHandler(channel.alloc(), HANDSHAKES), required, _ -> true);
        }
    }

    /** The server's certificate must name its host or a group, and be {@code expected}. */
    void connect(Channel channel, Endpoint server, Predicate<Principal> expected) {
        TlsIdentity tls = credentials.tls();
        if (tls != null) {
            SslHandler handler = tls.contexts().client().newHandler(channel.alloc(), HANDSHAKES);
            install(channel, handler, true, expected.and(peer -> peer.isGroup() || peer.names(server.host())));
        }
    }

    void closeDistrusted(TlsIdentity now) {
        open.forEach((channel, peer) -> {
            if (now.isRevoked(peer)) {
                channel.close();
            } else if (!now.trustsIssuerOf(peer)) {
                retire(channel);
            }
        });
    }

    static void retire(Channel channel) {
        if (!channel.eventLoop().isShuttingDown()) {
            long delay = ThreadLocalRandom.current().nextLong(RETIREMENT.toMillis());
            channel.eventLoop().schedule(() -> channel.close(), delay, TimeUnit.MILLISECONDS);
        }
    }

    private void install(Channel channel, SslHandler handler, boolean required, Predicate<Principal> expected) {
        channel.pipeline().addLast(handler, new PeerCheck(handler.engine(), required, expected));
    }

    /** Passes nothing on until the far end is known and acceptable. */
    private final class PeerCheck extends ChannelInboundHandlerAdapter {
        private final SSLEngine engine;
        private final boolean required;
        private final Predicate<Principal> expected;

        PeerCheck(SSLEngine engine, boolean required, Predicate<Principal> expected) {
            this.engine = engine;
            this.required = required;
            this.expected = expected;
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
                String refusal = admit(context.channel());
                if (refusal != null) {
                    context.fireExceptionCaught(new SSLException(refusal)).close();
                    return;
                }
                context.pipeline().remove(this);
            }
            context.fireUserEventTriggered(event);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ReferenceCountUtil.release(message);
        }

        private @Nullable String admit(Channel channel) {
            Principal peer;
            try {
                peer = new Principal((X509Certificate) engine.getSession().getPeerCertificates()[0]);
            } catch (SSLPeerUnverifiedException e) {
                return required ? "it showed no certificate" : null;
            }
            channel.attr(PEER).set(peer);
            // Listed before the check, so that a revocation at this moment meets it in one place or the other.
            open.put(channel, peer);
            channel.closeFuture().addListener(_ -> open.remove(channel));
            TlsIdentity now = credentials.tls();
            if (now == null || now.isRevoked(peer) || !now.trustsIssuerOf(peer)) {
                return "its certificate, " + peer + ", is revoked";
            }
            return expected.test(peer) ? null : "its certificate, " + peer + ", is for another host or role";
        }
    }
}
