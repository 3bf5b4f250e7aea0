package tipfleet.runtime.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Opens every connection between nodes: both ends prove that they know the cluster's secret, without sending it, and
 * agree on a service and its version. Then the handler sets the pipeline up for that service and removes itself.
 *
 * <pre>
 * listener: "TFL1" nonce[16]
 * dialler:  service[16] nonce[16] proof[32]
 * listener: verdict[1] proof[32]        proof = HMAC-SHA256(secret, side, both nonces, service)
 * </pre>
 */
public abstract sealed class Handshake extends ByteToMessageDecoder {
    private static final int MAGIC = 0x54464c31;
    private static final int NONCE_BYTES = 16;
    private static final int SERVICE_BYTES = 16;
    private static final int PROOF_BYTES = 32;
    private static final int TIMEOUT_SECONDS = 10;
    private static final byte ACCEPTED = 0;
    private static final byte WRONG_SECRET = 1;
    private static final byte UNKNOWN_SERVICE = 2;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Credentials credentials;
    private @Nullable Future<?> deadline;
    final byte[] nonce = new byte[NONCE_BYTES];

    private Handshake(Credentials credentials) {
        this.credentials = credentials;
        RANDOM.nextBytes(nonce);
    }

    /** For an accepted connection. The named service's setup adds its handlers at the end of the pipeline. */
    public static Handshake listening(Credentials credentials, Map<String, Consumer<Channel>> services) {
        return new Listening(credentials, services);
    }

    /** For a dialled connection. If it fails, the channel's close carries a reason: see {@link Dialer}. */
    public static Handshake dialling(Credentials credentials, String service, Consumer<Channel> setup) {
        return new Dialling(credentials, service, setup);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        deadline = context.executor().schedule(() -> context.close(), TIMEOUT_SECONDS, TimeUnit.SECONDS);
        context.fireChannelActive();
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        if (deadline != null) {
            deadline.cancel(false);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        fail(context, String.valueOf(cause.getMessage()));
    }

    final byte[] proof(String side, byte[] listenerNonce, byte[] diallerNonce, byte[] service) {
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(credentials.secret().getBytes(UTF_8), "HmacSHA256"));
            mac.update(side.getBytes(US_ASCII));
            mac.update(listenerNonce);
            mac.update(diallerNonce);
            return mac.doFinal(service);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    final void succeed(ChannelHandlerContext context, Consumer<Channel> setup) {
        setup.accept(context.channel());
        context.pipeline().remove(this);
    }

    static void fail(ChannelHandlerContext context, String reason) {
        context.channel().attr(Dialer.FAILURE).setIfAbsent(reason);
        context.close();
    }

    static byte[] take(ByteBuf in, int length) {
        return ByteBufUtil.getBytes(in.readSlice(length));
    }

    private static final class Listening extends Handshake {
        private final Map<String, Consumer<Channel>> services;
        private boolean refused;

        Listening(Credentials credentials, Map<String, Consumer<Channel>> services) {
            super(credentials);
            this.services = services;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            super.channelActive(context);
            context.writeAndFlush(Unpooled.buffer().writeInt(MAGIC).writeBytes(nonce));
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
            if (refused) {
                in.skipBytes(in.readableBytes());
            }
            if (in.readableBytes() < SERVICE_BYTES + NONCE_BYTES + PROOF_BYTES) {
                return;
            }
            byte[] service = take(in, SERVICE_BYTES);
            byte[] theirNonce = take(in, NONCE_BYTES);
            Consumer<Channel> setup = services.get(new String(service, US_ASCII).strip());
            if (!MessageDigest.isEqual(take(in, PROOF_BYTES), proof("dialler", nonce, theirNonce, service))) {
                refuse(context, WRONG_SECRET);
            } else if (setup == null) {
                refuse(context, UNKNOWN_SERVICE);
            } else {
                byte[] proof = proof("listener", nonce, theirNonce, service);
                context.writeAndFlush(Unpooled.buffer().writeByte(ACCEPTED).writeBytes(proof));
                succeed(context, setup);
            }
        }

        private void refuse(ChannelHandlerContext context, byte verdict) {
            refused = true;
            context.writeAndFlush(Unpooled.buffer().writeByte(verdict).writeZero(PROOF_BYTES))
                    .addListener(ChannelFutureListener.CLOSE);
        }
    }

    private static final class Dialling extends Handshake {
        private final String name;
        private final byte[] service;
        private final Consumer<Channel> setup;
        private byte @Nullable [] theirNonce;

        Dialling(Credentials credentials, String name, Consumer<Channel> setup) {
            super(credentials);
            if (name.length() > SERVICE_BYTES) {
                throw new IllegalArgumentException("the service name " + name + " is too long");
            }
            this.name = name;
            this.service = (name + " ".repeat(SERVICE_BYTES - name.length())).getBytes(US_ASCII);
            this.setup = setup;
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
            if (theirNonce == null && in.readableBytes() >= Integer.BYTES + NONCE_BYTES) {
                if (in.readInt() != MAGIC) {
                    in.skipBytes(in.readableBytes());
                    fail(context, "it is not an internal port of tipfleet, or only one end has certificates");
                    return;
                }
                theirNonce = take(in, NONCE_BYTES);
                context.writeAndFlush(
                        Unpooled.wrappedBuffer(service, nonce, proof("dialler", theirNonce, nonce, service)));
            } else if (theirNonce != null && in.readableBytes() >= 1 + PROOF_BYTES) {
                byte verdict = in.readByte();
                boolean proved =
                        MessageDigest.isEqual(take(in, PROOF_BYTES), proof("listener", theirNonce, nonce, service));
                if (verdict == ACCEPTED && proved) {
                    succeed(context, setup);
                } else {
                    fail(context, verdict == UNKNOWN_SERVICE ? "it does not offer " + name : "it has another secret");
                }
            }
        }
    }
}
