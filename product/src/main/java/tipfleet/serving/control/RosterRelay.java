package tipfleet.serving.control;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.roster.Roster;
import tipfleet.protocol.roster.RosterUpdate;
import tipfleet.runtime.control.RosterLinks;
import tipfleet.runtime.net.Link;
import tipfleet.runtime.net.LinkHandler;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Service;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Loops;
import tipfleet.serving.http.ProtocolSwitch;
import tipfleet.serving.http.Upgrade;

/**
 * A replica's links in the {@link RosterTree}. A child says which version it has, and gets the changes from there on. Only {@link #take} and
 * {@link #close} may be called off its loop.
 */
public final class RosterRelay implements Upgrade, AutoCloseable {
    /** Pings are few, since it is the leader that finds a parent silent. */
    private static final Service<Long, RosterUpdate> SERVICE = Service.of(
                    "roster-relay/1", Long.class, RosterUpdate.class, RosterLinks.SERVICE.maxMessageBytes())
            .pingedEvery(Duration.ofSeconds(5));

    /** A child with a version that is not among so many gets the whole roster.  */
    private static final int VERSIONS_KEPT = 8;

    private final Network network;
    private final EventLoop loop;
    private final UpgradeDialer<Long, RosterUpdate> parent;
    private final Map<Link<RosterUpdate>, Long> childVersions = new LinkedHashMap<>();
    private final Deque<Roster> recent = new ArrayDeque<>(List.of(Roster.EMPTY));
    private boolean closed;

    /** The listener gets each roster of a parent, which may be older than this replica's own. */
    public RosterRelay(Network network, EventLoop loop, Consumer<Roster> listener) {
        this.network = network;
        this.loop = loop;
        parent = new UpgradeDialer<>(network, loop, SERVICE, () -> new FromParent(listener));
    }

    public void sourcesChanged(Sources sources) {
        parent.switchTo(closed ? null : sources.rosterParent());
    }

    /** Passes on this replica's own roster, wherever that came from. */
    public void rosterChanged(Roster newest) {
        if (newest.version() < recent.getLast().version()) {
            // The leader has replaced a roster of a history that it lacks, which the children have too.
            childVersions.replaceAll((_, _) -> 0L);
            recent.clear();
        }
        recent.add(newest);
        if (recent.size() > VERSIONS_KEPT) {
            recent.removeFirst();
        }
        List.copyOf(childVersions.keySet()).forEach(this::update);
    }

    @Override
    public String protocol() {
        return SERVICE.name();
    }

    @Override
    public void take(Channel channel, HttpRequest request, Backend backend) {
        ProtocolSwitch.acceptOn(loop, channel, network, SERVICE.handledBy(new ToChild()));
    }

    @Override
    public void close() {
        Loops.offer(loop, () -> {
            closed = true;
            parent.switchTo(null);
        });
    }

    private void update(Link<RosterUpdate> child) {
        Roster newest = recent.getLast();
        long version = childVersions.getOrDefault(child, Long.MAX_VALUE);
        if (version < newest.version()) {
            childVersions.put(child, newest.version());
            child.send(newest.since(recent.stream()
                    .filter(old -> old.version() == version)
                    .findAny()
                    .orElse(Roster.EMPTY)));
        }
    }

    private final class FromParent implements LinkHandler<RosterUpdate, Long> {
        private final Consumer<Roster> listener;
        private Roster copy = Roster.EMPTY;

        FromParent(Consumer<Roster> listener) {
            this.listener = listener;
        }

        @Override
        public void opened(Link<Long> link) {
            copy = recent.getLast();
            link.send(copy.version());
        }

        @Override
        public void received(Link<Long> link, RosterUpdate update) {
            copy = copy.apply(update);
            listener.accept(copy);
        }

        @Override
        public void closed(Link<Long> link) {}
    }

    private final class ToChild implements LinkHandler<Long, RosterUpdate> {
        @Override
        public void opened(Link<RosterUpdate> link) {}

        @Override
        public void received(Link<RosterUpdate> link, Long version) {
            childVersions.put(link, version);
            update(link);
        }

        @Override
        public void closed(Link<RosterUpdate> link) {
            childVersions.remove(link);
        }
    }
}
