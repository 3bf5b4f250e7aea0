package tipfleet.protocol.chain;

import java.util.List;

/**
 * The peers that one node pulls from.
 *
 * @param relays where it fetches block files; for a few replicas this includes the feeds, and for a feed it is empty
 * @param serving a few serving replicas, which hold all of history, to ask about old blocks
 * @param feeds the live feeds, for a replica to turn to when none of its relays has a new block
 */
public record Sources(List<Peer> relays, List<Peer> serving, List<Peer> feeds) {
    public static final Sources NONE = new Sources(List.of(), List.of());

    public Sources {
        relays = List.copyOf(relays);
        serving = List.copyOf(serving);
        feeds = List.copyOf(feeds);
    }

    public Sources(List<Peer> relays, List<Peer> serving) {
        this(relays, serving, List.of());
    }
}
