package tipfleet.storage.relay;

import java.util.HashMap;
import java.util.Map;

/** This replica's subscriptions to the stripes of new blocks. */
final class Parents {
    private final Map<Connection, Message.Subscribe> sent = new HashMap<>();

    /**
     * Sends whatever has changed. A stripe stays with its old parent until the new one is connected.
     *
     * @param stripes those that each connected parent is to push
     * @param stalls of this replica and those below it, which goes up the first stripe's tree
     */
    void subscribe(Map<Connection, Integer> stripes, StallCount stalls) {
        int covered = stripes.values().stream().reduce(0, (some, more) -> some | more);
        Map<Connection, Integer> wanted = new HashMap<>(stripes);
        sent.forEach((parent, old) -> wanted.merge(parent, old.stripes() & ~covered, (some, more) -> some | more));
        wanted.forEach((parent, bits) -> {
            Message.Subscribe subscription = new Message.Subscribe(bits, (bits & 1) == 0 ? StallCount.NONE : stalls);
            if (!subscription.equals(sent.put(parent, subscription))) {
                parent.send(subscription);
            }
        });
        sent.values().removeIf(subscription -> subscription.stripes() == 0);
    }

    void closed(Connection parent) {
        sent.remove(parent);
    }

    boolean any() {
        return !sent.isEmpty();
    }
}
