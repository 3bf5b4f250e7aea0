package tipfleet.serving.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.ChannelFailures;
import tipfleet.runtime.net.Dialer;
import tipfleet.runtime.net.Network;
import tipfleet.serving.http.ProtocolSwitch;
import tipfleet.storage.needs.SearchFrames;
import tipfleet.storage.run.Search;
import tipfleet.storage.search.Findings;

/** This replica's link to one other. It is dialled at the first search and then kept. Its event loop owns it. */
final class SearchLink implements AutoCloseable {
    /** TCP backs off for minutes after a partition, so a link that has been stuck for this long is dialled afresh. */
    private static final long STUCK_NANOS = 2_000_000_000;

    private record Asked(Search search, long askedNanos, Consumer<@Nullable Findings> answer) {}

    private final Network network;
    private final EventLoop loop;
    private final Endpoint endpoint;
    private final Dialer dialer;
    private final SequencedMap<Integer, Asked> unanswered = new LinkedHashMap<>();
    private @Nullable Channel open;
    private PeerFrames frames = PeerFrames.ORDERED;
    private int lastNumber;
    private long quietSinceNanos;
    private boolean isWatched;

    /** Searches wait for the first connection, but not for a later one: that peer is more likely dead. */
    private boolean hasFailed;

    SearchLink(Network network, EventLoop loop, Endpoint endpoint) {
        this.network = network;
        this.loop = loop;
        this.endpoint = endpoint;
        dialer = network.dialUpgraded(loop, endpoint, this::connecting, PeerFrames.PROTOCOL, this::opened);
    }

    Endpoint endpoint() {
        return endpoint;
    }

    /** How long the peer has owed findings and sent nothing. */
    long silenceNanos(long nowNanos) {
        return unanswered.isEmpty() ? 0 : nowNanos - quietSinceNanos;
    }

    /** Returns false if the peer cannot be reached. Otherwise {@code answer} hears later, with null if the link fails. */
    boolean ask(Search search, Consumer<@Nullable Findings> answer) {
        Channel channel = open;
        if (channel == null && hasFailed) {
            return false;
        }
        long nowNanos = System.nanoTime();
        quietSinceNanos = unanswered.isEmpty() ? nowNanos : quietSinceNanos;
        unanswered.put(++lastNumber, new Asked(search, nowNanos, answer));
        if (channel != null) {
            send(channel, lastNumber, search);
        }
        watch();
        return true;
    }

    @Override
    public void close() {
        dialer.close();
        failed();
    }

    private ChannelHandler connecting() {
        return new ProtocolSwitch(endpoint, PeerFrames.PROTOCOL) {
            @Override
            public void handlerAdded(ChannelHandlerContext context) {
                context.channel().closeFuture().addListener(_ -> failed());
            }
        };
    }

    private void opened(Channel channel) {
        open = channel;
        frames = PeerFrames.of(network, channel);
        PeerFrames.receive(channel, SearchFrames.LONGEST_FINDINGS_BYTES, new Receiving());
        new LinkedHashMap<>(unanswered).forEach((number, asked) -> send(channel, number, asked.search()));
    }

    /** While searches are unanswered, it looks whether the oldest is stuck. */
    private void watch() {
        if (!isWatched && !unanswered.isEmpty()) {
            isWatched = true;
            loop.schedule(this::closeIfStuck, STUCK_NANOS / 2, TimeUnit.NANOSECONDS);
        }
    }

    private void closeIfStuck() {
        isWatched = false;
        Channel channel = open;
        if (channel != null
                && !unanswered.isEmpty()
                && System.nanoTime() - unanswered.firstEntry().getValue().askedNanos() > STUCK_NANOS) {
            channel.close();
        }
        watch();
    }

    private void send(Channel channel, int number, Search search) {
        frames.send(channel, number, out -> SearchFrames.write(out, search));
    }

    private void failed() {
        open = null;
        hasFailed = true;
        while (!unanswered.isEmpty()) {
            unanswered.pollFirstEntry().getValue().answer().accept(null);
        }
    }

    private final class Receiving extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
            // Frames of a connection that has failed answer searches that were given up.
            if (context.channel().equals(open)) {
                quietSinceNanos = System.nanoTime();
                int number = frames == PeerFrames.NUMBERED
                        ? frame.readInt()
                        : unanswered.firstEntry().getKey();
                Findings findings = SearchFrames.readFindings(frame);
                Objects.requireNonNull(unanswered.remove(number), "findings for no search")
                        .answer()
                        .accept(findings);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            ChannelFailures.logAndClose(context, cause);
        }
    }
}
