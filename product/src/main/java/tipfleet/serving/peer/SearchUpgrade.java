package tipfleet.serving.peer;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.HttpRequest;
import java.util.function.Function;
import tipfleet.runtime.net.Network;
import tipfleet.serving.admission.Workers;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.DiskSearches;
import tipfleet.serving.http.ProtocolSwitch;
import tipfleet.serving.http.Upgrade;
import tipfleet.storage.run.Search;
import tipfleet.storage.search.Findings;

/**
 * Lets the fleet's other replicas open search links on this one's query port. A search needs no tip
 * and waits for no other machine, so it is answered even while this replica refuses queries.
 */
public final class SearchUpgrade implements Upgrade {
    private final Network network;
    private final DiskSearches searches;

    public SearchUpgrade(Network network, Function<Search, Findings> history, Workers diskReaders) {
        this.network = network;
        searches = new DiskSearches(history, diskReaders);
    }

    @Override
    public String protocol() {
        return PeerFrames.PROTOCOL;
    }

    @Override
    public void take(Channel channel, HttpRequest request, Backend backend) {
        ProtocolSwitch.accept(channel, PeerFrames.PROTOCOL);
        network.acceptUpgraded(channel, PeerFrames.PROTOCOL, proved -> {
            // The link is silent while it is idle, so only this finds a peer whose machine has vanished.
            proved.config().setOption(ChannelOption.SO_KEEPALIVE, true);
            SearchAnswers.serve(proved, PeerFrames.of(network, proved), searches);
        });
    }
}
