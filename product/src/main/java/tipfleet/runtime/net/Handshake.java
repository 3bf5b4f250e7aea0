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
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.runtime.os.FleetId;
import tipfleet.runtime.os.LogLimiter;

/**
 * Opens every connection between nodes: both ends prove that they know the cluster's secret, without sending it, show
 * that they are in one fleet, and agree on a service and its version. Then the handler sets the pipeline up for that
 * service and removes itself.
 *
 * <pre>
 * listener: "TFL2" nonce[16]
 * dialler:  service[15] level[1] nonce[16] fleet[8] proof[32]
 * listener: verdict[1] detail[1] fleet[8] proof[32]
 * </pre>
 *
 * Each end names the feature level that it supports: the listener in the detail of an acceptance, and the dialler counting down from
 * a space, which is level 0. In a refusal of another fleet, the detail says whether a
 * coordinator node refuses. In a refusal of the service, it is the fleet's level.
 * Neither end links to a release below {@link FeatureLevel#OLDEST_PEER}.
 *
 * <p>A proof is the HMAC-SHA256 of all that both ends have sent before it. A fleet of 0 is a node that has none yet. It is
 * refused by every node that has one, notes a coordinator's id from the refusal, and dials again. Two nodes that both
 * have none may link, until either gets one.
 */
public abstract sealed class Handshake extends ByteToMessageDecoder {
    private static final Logger LOG = LoggerFactory.getLogger(Handshake.class);
    private static final int MAGIC = 0x54464c32;
    private static final int NONCE_BYTES = 16;
    private static final int SERVICE_BYTES = 15;
    private static final int PROOF_BYTES = 32;
    private static final int HELLO_BYTES = SERVICE_BYTES + 1 + NONCE_BYTES + Long.BYTES;
    private static final int REPLY_BYTES = 2 + Long.BYTES;
    private static final long NO_FLEET = 0;
    private static final int TIMEOUT_SECONDS = 10;
    private static final byte ACCEPTED = 0;
    private static final byte WRONG_SECRET = 1;
    private static final byte UNKNOWN_SERVICE = 2;
    private static final byte ANOTHER_FLEET = 3;

    /** Release 0.6.0 uses the detail's lowest bit in every reply, and must read as level 0. */
    private static final int LEVEL_SHIFT = 1;

    private static final String TOO_OLD =
            "it runs a release before 0.8.0, which cannot run beside this one. Stop the whole fleet, and upgrade every node";

    private static final LogLimiter OLD_NODES = new LogLimiter(Duration.ofSeconds(30));
    private static final LogLimiter STRAYS = new LogLimiter(Duration.ofSeconds(30));
    private static final SecureRandom RANDOM = new SecureRandom();

    private final ByteArrayOutputStream transcript = new ByteArrayOutputStream();
    private @Nullable Future<?> deadline;
    final Network network;
    final byte[] nonce = new byte[NONCE_BYTES];

    private Handshake(Network network) {
        this.network = network;
        RANDOM.nextBytes(nonce);
    }

    /** For an accepted connection. The named service's setup adds its handlers at the end of the pipeline. */
    static Handshake listening(Network network, Map<String, Consumer<Channel>> services) {
        return new Listening(network, services);
    }

    /** For a dialled connection. If it fails, the channel's close carries a reason: see {@link Dialer}. */
    static Handshake dialling(Network network, String service, Consumer<Channel> setup) {
        return new Dialling(network, service, setup);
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

    /** Adds bytes that either end has sent to what the proofs cover, and returns them. */
    final byte[] noted(byte[] bytes) {
        transcript.writeBytes(bytes);
        return bytes;
    }

    final byte[] proof(String secret) {
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(secret.getBytes(UTF_8), "HmacSHA256"));
            return mac.doFinal(transcript.toByteArray());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    final long ownFleet() {
        FleetId id = network.fleet().id();
        return id == null ? NO_FLEET : id.bits();
    }

    final void succeed(ChannelHandlerContext context, long fleet, int level, String secret, Consumer<Channel> setup) {
        Channel channel = context.channel();
        network.credentials().provedLinks().add(channel, secret);
        network.levels().add(channel, level);
        setup.accept(channel);
        context.pipeline().remove(this);
        if (fleet == NO_FLEET) {
            CompletableFuture<FleetId> known = network.fleet().known();
            known.thenRun(channel::close);
            channel.closeFuture().addListener(_ -> known.cancel(false));
        }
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

        Listening(Network network, Map<String, Consumer<Channel>> services) {
            super(network);
            this.services = services;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            super.channelActive(context);
            context.writeAndFlush(Unpooled.buffer().writeInt(MAGIC).writeBytes(noted(nonce)));
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
            if (refused) {
                in.skipBytes(in.readableBytes());
            }
            if (in.readableBytes() < HELLO_BYTES + PROOF_BYTES) {
                return;
            }
            byte[] hello = noted(take(in, HELLO_BYTES));
            Consumer<Channel> setup = services.get(new String(hello, 0, SERVICE_BYTES, US_ASCII).strip());
            long theirs = ByteBuffer.wrap(hello).getLong(HELLO_BYTES - Long.BYTES);
            int level = ' ' - hello[SERVICE_BYTES];
            long ours = ownFleet();
            byte[] proof = take(in, PROOF_BYTES);
            String secret = network.credentials().acceptedSecrets().stream()
                    .filter(accepted -> MessageDigest.isEqual(proof, proof(accepted)))
                    .findFirst()
                    .orElse(null);
            if (secret == null) {
                refuse(context, Unpooled.buffer().writeByte(WRONG_SECRET).writeZero(REPLY_BYTES - 1 + PROOF_BYTES));
            } else if (theirs != ours || network.fleet().isHeldBack()) {
                if (theirs != NO_FLEET && ours != NO_FLEET && STRAYS.allows()) {
                    LOG.warn(
                            "keeping out {}, which belongs to fleet {}; this is fleet {}",
                            context.channel().remoteAddress(),
                            new FleetId(theirs),
                            new FleetId(ours));
                }
                refuse(context, reply(ANOTHER_FLEET, network.fleet().isCoordinator() ? 1 : 0, ours, secret));
            } else if (setup == null || level < Math.max(network.levels().required(), FeatureLevel.OLDEST_PEER)) {
                if (level < FeatureLevel.OLDEST_PEER && OLD_NODES.allows()) {
                    LOG.error("keeping out {}: {}", context.channel().remoteAddress(), TOO_OLD);
                }
                // A node ends if it hears of a level beyond its own, so naming any but the fleet's could end a whole
                // older fleet.
                refuse(context, reply(UNKNOWN_SERVICE, network.levels().required() << LEVEL_SHIFT, ours, secret));
            } else {
                context.writeAndFlush(reply(ACCEPTED, network.levels().supported() << LEVEL_SHIFT, ours, secret));
                succeed(context, ours, level, secret, setup);
            }
        }

        private ByteBuf reply(byte verdict, int detail, long fleet, String secret) {
            byte[] reply = noted(ByteBuffer.allocate(REPLY_BYTES)
                    .put(verdict)
                    .put((byte) detail)
                    .putLong(fleet)
                    .array());
            return Unpooled.wrappedBuffer(reply, proof(secret));
        }

        private void refuse(ChannelHandlerContext context, ByteBuf reply) {
            refused = true;
            context.writeAndFlush(reply).addListener(ChannelFutureListener.CLOSE);
        }
    }

    private static final class Dialling extends Handshake {
        private final String name;
        private final Consumer<Channel> setup;
        private final String secret;
        private boolean greeted;
        private long ours;

        Dialling(Network network, String name, Consumer<Channel> setup) {
            super(network);
            if (name.length() > SERVICE_BYTES) {
                throw new IllegalArgumentException("the service name " + name + " is too long");
            }
            this.secret = network.credentials().secret();
            this.name = name;
            this.setup = setup;
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
            if (network.fleet().isHeldBack()) {
                in.skipBytes(in.readableBytes());
                context.close();
            } else if (!greeted && in.readableBytes() >= Integer.BYTES + NONCE_BYTES) {
                greet(context, in);
            } else if (greeted && in.readableBytes() >= REPLY_BYTES + PROOF_BYTES) {
                ByteBuffer reply = ByteBuffer.wrap(noted(take(in, REPLY_BYTES)));
                if (MessageDigest.isEqual(take(in, PROOF_BYTES), proof(secret))) {
                    conclude(context, reply.get(), reply.get(), reply.getLong());
                } else {
                    fail(context, "it has another secret");
                }
            }
        }

        private void greet(ChannelHandlerContext context, ByteBuf in) {
            if (in.readInt() != MAGIC) {
                in.skipBytes(in.readableBytes());
                fail(
                        context,
                        "it is not an internal port of this release of tipfleet, or only one end has certificates");
                return;
            }
            greeted = true;
            ours = ownFleet();
            noted(take(in, NONCE_BYTES));
            byte[] hello = noted(ByteBuffer.allocate(HELLO_BYTES)
                    .put((name + " ".repeat(SERVICE_BYTES - name.length())).getBytes(US_ASCII))
                    .put((byte) (' ' - network.levels().supported()))
                    .put(nonce)
                    .putLong(ours)
                    .array());
            context.writeAndFlush(Unpooled.wrappedBuffer(hello, proof(secret)));
        }

        private void conclude(ChannelHandlerContext context, byte verdict, int detail, long theirs) {
            if (verdict == ACCEPTED && detail >> LEVEL_SHIFT < FeatureLevel.OLDEST_PEER) {
                fail(context, TOO_OLD);
            } else if (verdict == ACCEPTED) {
                succeed(context, ours, detail >> LEVEL_SHIFT, secret, setup);
            } else if (verdict == UNKNOWN_SERVICE) {
                network.fleetReached(detail >> LEVEL_SHIFT);
                fail(context, "it does not offer " + name);
            } else if (ours != NO_FLEET && theirs != NO_FLEET) {
                fail(
                        context,
                        "it belongs to fleet " + new FleetId(theirs) + ", and this node to fleet " + new FleetId(ours)
                                + ". If this node is the stray, start it again on an empty data folder");
            } else {
                if (ours == NO_FLEET && theirs != NO_FLEET && detail != 0) {
                    String node = String.valueOf(context.channel().remoteAddress());
                    Thread.startVirtualThread(() -> network.fleet().offered(name, node, new FleetId(theirs)));
                }
                context.close();
            }
        }
    }
}
