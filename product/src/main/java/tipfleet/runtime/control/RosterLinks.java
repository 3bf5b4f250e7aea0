package tipfleet.runtime.control;

import static tipfleet.runtime.net.CredentialRole.GATEWAY;

import io.netty.channel.EventLoop;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.roster.Roster;
import tipfleet.protocol.roster.RosterUpdate;
import tipfleet.runtime.control.Downlink.ForGateway;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Service;

/** How a gateway learns the replicas: every coordinator node sends the roster that it has, and the newest counts. */
public final class RosterLinks implements AutoCloseable {
    /** Nothing is sent up. A roster of 5,000 replicas with long names takes about 2 MB. */
    public static final Service<Boolean, ForGateway> SERVICE =
            Service.of("roster/1", Boolean.class, ForGateway.class, 4 << 20).dialledBy(GATEWAY);

    private final Map<Outbox<Boolean>, Roster> copies = new HashMap<>();
    private final Consumer<Roster> listener;
    private final CoordinatorLinks links;
    private final Map<Outbox<Boolean>, Boolean> rewinding = new HashMap<>();
    private final Consumer<Boolean> rewinds;
    private long shownVersion;

    private RosterLinks(
            Network network, EventLoop loop, Seats seats, Consumer<Roster> listener, Consumer<Boolean> rewinds) {
        this.listener = listener;
        this.rewinds = rewinds;
        this.links = new CoordinatorLinks(network, loop, seats, SERVICE, link -> {}, this::updated, this::closed);
    }

    /** The listener runs on the loop with each new roster, and must not block. The last one stands during an outage. */
    public static RosterLinks start(Network network, EventLoop loop, Seats seats, Consumer<Roster> listener) {
        return start(network, loop, seats, listener, _ -> {});
    }

    /** The second listener hears likewise whether any linked node knows of a rewind that is under way. */
    public static RosterLinks start(
            Network network, EventLoop loop, Seats seats, Consumer<Roster> listener, Consumer<Boolean> rewinds) {
        return new RosterLinks(network, loop, seats, listener, rewinds);
    }

    @Override
    public void close() {
        links.close();
    }

    private void closed(Outbox<Boolean> node) {
        copies.remove(node);
        rewinding.remove(node);
        rewinds.accept(rewinding.containsValue(true));
    }

    private void updated(Outbox<Boolean> node, RosterUpdate update) {
        rewinding.put(node, update.rewinding());
        rewinds.accept(rewinding.containsValue(true));
        copies.put(node, copies.getOrDefault(node, Roster.EMPTY).apply(update));
        Roster newest = copies.values().stream()
                .max(Comparator.comparingLong(Roster::version))
                .orElseThrow();
        if (newest.version() != shownVersion && newest.version() > 0) {
            shownVersion = newest.version();
            listener.accept(newest);
        }
    }
}
