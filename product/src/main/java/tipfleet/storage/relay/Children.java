package tipfleet.storage.relay;

import java.util.LinkedHashMap;
import java.util.Map;
import tipfleet.protocol.chain.Sources;

/** The replicas to which this node pushes new blocks, and the stripes that each has subscribed to. */
final class Children {
    private final Map<Connection, Message.Subscribe> subscriptions = new LinkedHashMap<>();
    private final RelayMetrics metrics;
    private Runnable onChange = () -> {};

    Children(RelayMetrics metrics) {
        this.metrics = metrics;
    }

    void onChange(Runnable listener) {
        onChange = listener;
    }

    void subscribe(Connection child, Message.Subscribe subscription) {
        if (subscription.stripes() == 0) {
            subscriptions.remove(child);
        } else {
            subscriptions.put(child, subscription);
        }
        metrics.children.set(subscriptions.size());
        onChange.run();
    }

    void closed(Connection child) {
        subscribe(child, Message.Subscribe.NOTHING);
    }

    /** The replicas below this node in the first stripe's tree, which all are in. */
    StallCount stalls() {
        return subscriptions.values().stream().map(Message.Subscribe::stalls).reduce(StallCount.NONE, StallCount::plus);
    }

    void announce(Message.Announce announcement) {
        subscriptions.keySet().forEach(child -> child.send(announcement));
    }

    /** A child that has fallen far behind is passed over, and asks the mesh instead. The caller keeps its reference. */
    void push(Message.Push push) {
        subscriptions.forEach((child, subscription) -> {
            if ((subscription.stripes() >> push.chunk() % Sources.STRIPES & 1) != 0 && !child.isBacklogged()) {
                metrics.sentBytes.inc(push.bytes().readableBytes());
                child.send(push.retained());
            }
        });
    }
}
