package tipfleet.protocol.chain;

import java.util.List;

/**
 * The peers that one node pulls from.
 *
 * @param relays where it fetches block files; for a few replicas this includes the feed, and for the feed it is empty
 * @param serving a few serving replicas, which hold all of history, to ask about old blocks
 */
public record Sources(List<Peer> relays, List<Peer> serving) {
    public static final Sources NONE = new Sources(List.of(), List.of());

    public Sources {
        relays = List.copyOf(relays);
        serving = List.copyOf(serving);
    }
}
