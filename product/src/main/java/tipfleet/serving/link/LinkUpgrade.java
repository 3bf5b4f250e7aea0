package tipfleet.serving.link;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.FairBudget;
import tipfleet.runtime.net.Network;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.DiskSearches;
import tipfleet.serving.answer.QueryMetrics;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.http.ProtocolSwitch;
import tipfleet.serving.http.Upgrade;

/** Lets the fleet's gateways open links on a replica's query port. */
public final class LinkUpgrade implements Upgrade {
    /** Large answers and results that are on their way, over all links. It has room for three of the largest. */
    private static final long MAX_QUEUED_BYTES = 128 << 20;

    /** Answers from the block that a gateway names. It is called on the link's event loop. */
    public interface Answers {
        void answerAt(EventLoop loop, long epoch, Hash block, Call call, Recipient recipient);
    }

    /** What the links of one event loop share. */
    record LoopLoad(WindowSizer windows, Slots slots) {}

    final String replicaId;
    final Answers answers;
    final QueryMetrics metrics;
    final FairBudget largeBodies = new FairBudget(MAX_QUEUED_BYTES);
    final DiskSearches searches;
    private final Map<EventLoop, LoopLoad> loads = new ConcurrentHashMap<>();
    private final Network network;

    public LinkUpgrade(
            String replicaId, Network network, Answers answers, DiskSearches searches, QueryMetrics metrics) {
        this.replicaId = replicaId;
        this.network = network;
        this.answers = answers;
        this.searches = searches;
        this.metrics = metrics;
    }

    LoopLoad loadOf(EventLoop loop) {
        return loads.computeIfAbsent(
                loop, _ -> new LoopLoad(new WindowSizer(System::nanoTime), new Slots(System.nanoTime())));
    }

    @Override
    public String protocol() {
        return LinkFrames.PROTOCOL;
    }

    @Override
    public boolean isLink() {
        return true;
    }

    @Override
    public void take(Channel channel, HttpRequest request, Backend backend) {
        ProtocolSwitch.accept(channel, LinkFrames.PROTOCOL);
        network.acceptUpgraded(channel, LinkFrames.PROTOCOL, proved -> GatewayLink.install(proved, this, backend));
    }
}
