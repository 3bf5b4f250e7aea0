package tipfleet.storage.relay;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Sources;
import tipfleet.runtime.net.Dialer;

/** Keeps a connection to each of this node's sources. */
final class SourceLinks {
    /** A peer that is no longer a source stays connected this long: to finish its blocks, and in case it returns. */
    private static final Duration RETIREMENT = Duration.ofSeconds(10);

    private final RelayLoop loop;
    private final @Nullable String zone;
    private final BiFunction<Endpoint, Consumer<Channel>, Dialer> dial;
    private final Connection.Handler handler;
    private final Runnable changed;
    private final Map<Endpoint, Link> links = new HashMap<>();
    private Sources sources = Sources.NONE;
    private List<Endpoint> endpoints = List.of();
    private int turn;

    /** @param changed runs when {@link #connected} may have grown */
    SourceLinks(
            RelayLoop loop,
            @Nullable String zone,
            BiFunction<Endpoint, Consumer<Channel>, Dialer> dial,
            Connection.Handler handler,
            Runnable changed) {
        this.loop = loop;
        this.zone = zone;
        this.dial = dial;
        this.handler = handler;
        this.changed = changed;
    }

    void set(Sources next) {
        sources = next;
        List<Peer> parents = next.parents().stream().map(Sources.Parent::peer).toList();
        List<Peer> peers = Stream.of(next.relays(), parents, next.distant())
                .flatMap(List::stream)
                .toList();
        peers.forEach(this::linkTo);
        endpoints = peers.stream().map(Peer::relay).toList();
        links.forEach((endpoint, link) -> link.setRetired(!endpoints.contains(endpoint)));
        changed.run();
    }

    /**
     * Dials the feeds if need be, and returns those that are connected. A feed that is not one of this node's sources
     * is retired again at once, so its connection lasts only while it is asked for.
     */
    List<Connection> feeds() {
        for (Peer feed : sources.feeds()) {
            Link link = linkTo(feed);
            link.setRetired(false);
            link.setRetired(!endpoints.contains(feed.relay()));
        }
        return connections(sources.feeds());
    }

    /** The connected parents, with the stripes that each is to push. */
    Map<Connection, Integer> parents() {
        Map<Connection, Integer> stripes = new HashMap<>();
        sources.parents()
                .forEach(parent ->
                        connections(List.of(parent.peer())).forEach(link -> stripes.put(link, parent.stripes())));
        return stripes;
    }

    List<Connection> connected() {
        return connections(sources.relays());
    }

    /** The connected sources in the order to ask them one by one: the serving ones first, taking turns, and other zones last. */
    List<Connection> inTurn() {
        List<Connection> serving = connections(sources.serving());
        Collections.rotate(serving, turn++);
        return Stream.of(serving, connected(), connections(sources.distant()))
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    /** See {@link Sources#areReturning}. */
    boolean areReturning() {
        return sources.areReturning();
    }

    /** The connected sources that are not known to serve: this replica's {@linkplain Sources#fellows fellows}, and feeds. */
    List<Connection> others() {
        return connections(sources.relays().stream()
                .filter(peer -> !sources.serving().contains(peer))
                .toList());
    }

    boolean isInAnotherZone(Connection source) {
        return links.values().stream().anyMatch(link -> link.crossesZones && source.equals(link.connection));
    }

    void close() {
        links.values().forEach(link -> link.dialer.close());
        links.clear();
    }

    private Link linkTo(Peer peer) {
        Link link = links.computeIfAbsent(peer.relay(), Link::new);
        link.crossesZones = !Objects.equals(peer.zone(), zone);
        return link;
    }

    private List<Connection> connections(List<Peer> peers) {
        List<Connection> connections = new ArrayList<>();
        for (Peer peer : peers) {
            Link link = links.get(peer.relay());
            if (link != null && link.connection != null) {
                connections.add(link.connection);
            }
        }
        return connections;
    }

    private final class Link {
        final Endpoint endpoint;
        final Dialer dialer;
        boolean crossesZones;

        @Nullable
        Connection connection;

        @Nullable
        Future<?> retirement;

        Link(Endpoint endpoint) {
            this.endpoint = endpoint;
            dialer = dial.apply(endpoint, this::opened);
        }

        void setRetired(boolean retired) {
            if (retired && retirement == null) {
                retirement = loop.after(RETIREMENT.toNanos(), () -> {
                    links.remove(endpoint);
                    dialer.close();
                });
            } else if (!retired && retirement != null) {
                retirement.cancel(false);
                retirement = null;
            }
        }

        private void opened(Channel channel) {
            connection = Connection.install(channel, handler);
            channel.closeFuture().addListener(_ -> connection = null);
            changed.run();
        }
    }
}
