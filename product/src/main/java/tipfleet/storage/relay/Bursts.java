package tipfleet.storage.relay;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tipfleet.protocol.chain.Sources;

/**
 * Sends a stripe's chunks three at a time, so that they share packets and acknowledgements all the way down their tree. Every third
 * chunk ends a burst, so the stripes take even turns.
 */
final class Bursts {
    /** It must have no factor in common with the number of stripes. See journal/cheaper-blocks.md. */
    private static final int CHUNKS = 3;

    /** A chunk may leave after one whose number is up to this much higher. */
    static final int MOST_OVERTAKEN = (CHUNKS - 1) * Sources.STRIPES;

    /** For a slow post or pace. It is less than {@link PushProgress#GRACE_NANOS}, after which replicas would ask the mesh. */
    private static final Duration LONGEST_WAIT = Duration.ofMillis(100);

    private final RelayLoop loop;
    private final Consumer<Message.Push> sender;
    private final Map<Integer, List<Message.Push>> byStripe = new HashMap<>();

    Bursts(RelayLoop loop, Consumer<Message.Push> sender) {
        this.loop = loop;
        this.sender = sender;
    }

    void add(Message.Push push) {
        int stripe = push.chunk() % Sources.STRIPES;
        List<Message.Push> burst = byStripe.computeIfAbsent(stripe, _ -> new ArrayList<>());
        burst.add(push);
        if (push.chunk() % CHUNKS == 0) {
            send(stripe);
        } else if (burst.size() == 1) {
            loop.after(LONGEST_WAIT.toNanos(), () -> {
                if (burst.equals(byStripe.get(stripe))) {
                    send(stripe);
                }
            });
        }
    }

    /** Sends all that waits. */
    void flush() {
        List.copyOf(byStripe.keySet()).forEach(this::send);
    }

    private void send(int stripe) {
        byStripe.getOrDefault(stripe, List.of()).forEach(sender);
        byStripe.remove(stripe);
    }
}
