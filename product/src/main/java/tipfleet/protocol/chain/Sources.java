package tipfleet.protocol.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The peers that one node gets block files from.
 *
 * @param relays whom it asks for what is not pushed to it; for a few replicas this includes the feeds, and for a feed
 *     it is empty
 * @param serving a few serving replicas, to ask about old blocks
 * @param feeds the live feeds, for a replica to turn to when none of its relays has a new block
 * @param parents who pushes new blocks to it
 * @param distant a replica of each other zone, to ask when its own zone has nothing to give
 * @param rosterParent the query port of the replica that passes the roster on to it; null if the leader does
 */
public record Sources(
        List<Peer> relays,
        List<Peer> serving,
        List<Peer> feeds,
        List<Parent> parents,
        List<Peer> distant,
        @Nullable Endpoint rosterParent) {
    public static final Sources NONE = new Sources(List.of(), List.of());

    /** Chunk {@code n} of a block belongs to stripe {@code n % STRIPES}. */
    public static final int STRIPES = 4;

    /** A peer that pushes the stripes whose bits are set. */
    public record Parent(Peer peer, int stripes) {}

    public Sources {
        relays = List.copyOf(relays);
        serving = List.copyOf(serving);
        feeds = List.copyOf(feeds);
        parents = List.copyOf(parents);
        distant = List.copyOf(distant);
    }

    public Sources(List<Peer> relays, List<Peer> serving) {
        this(relays, serving, List.of());
    }

    public Sources(List<Peer> relays, List<Peer> serving, List<Peer> feeds) {
        this(relays, serving, feeds, List.of(), List.of(), null);
    }

    /** The replicas among the relays that are not known to serve. When many return at once, these are a replica's fellows. */
    public List<Peer> fellows() {
        return relays.stream()
                .filter(peer -> !serving.contains(peer) && !feeds.contains(peer))
                .toList();
    }

    /** Whether most of the relays are catching up, while other replicas serve. */
    public boolean areReturning() {
        return !serving.isEmpty() && fellows().size() > serving.size();
    }

    public Sources withParents(List<Parent> pushers) {
        return new Sources(relays, serving, feeds, pushers, distant, rosterParent);
    }

    public Sources withRosterParent(Endpoint parent) {
        return new Sources(relays, serving, feeds, parents, distant, parent);
    }
}
