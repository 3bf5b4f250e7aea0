package tipfleet.ingest.feed;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainUpdate;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.message.ToFeed;

/**
 * A feed's copy of the leader's chain, and the newest of its tips that is known to be served. The {@link Registrar}'s lock
 * guards it, but any thread may read {@link #chain} and {@link #servedTip}.
 */
final class ChainCopy {
    private static final int MAX_UNPROVED_TIPS = 64;

    private final NavigableMap<Long, Tip> unproved = new TreeMap<>();
    private boolean isOfThisLeader;
    private long number;
    private long servedEpoch;
    private volatile @Nullable Tip servedTip;
    private volatile Chain chain = Chain.EMPTY;

    Chain chain() {
        return chain;
    }

    @Nullable
    Tip servedTip() {
        return servedTip;
    }

    /** Rises with each whole chain that a leader sends. Epochs compare only while it stays the same. */
    long number() {
        return number;
    }

    boolean hasServed(long epoch) {
        return servedEpoch >= epoch;
    }

    /** Whether this is the present leader's chain at that version. */
    boolean isAt(long version) {
        return isOfThisLeader && chain.version() == version;
    }

    void leaderChanged() {
        isOfThisLeader = false;
    }

    /** Returns whether it took the change. Events mean something only on top of the sender's own copy. */
    boolean apply(ToFeed.ChainChanged changed) {
        if (changed.update() instanceof ChainUpdate.Copy copy) {
            isOfThisLeader = true;
            number++;
            unproved.clear();
            forgetServedTipIfLost(copy.chain());
        }
        if (isOfThisLeader) {
            chain = changed.update().applyTo(chain);
            servedEpoch = changed.servedEpoch();
            noteServed();
        }
        return isOfThisLeader;
    }

    private void forgetServedTipIfLost(Chain copy) {
        Tip served = servedTip;
        if (served != null && !copy.served().contains(served.block())) {
            servedTip = null;
        }
    }

    /** The leader may choose the next tip before it has proved that the last one is served. */
    private void noteServed() {
        Tip chosen = chain.tip();
        if (chosen != null) {
            unproved.put(chosen.epoch(), chosen);
        }
        NavigableMap<Long, Tip> proved = unproved.headMap(servedEpoch, true);
        servedTip = proved.isEmpty() ? servedTip : proved.lastEntry().getValue();
        proved.clear();
        if (unproved.size() > MAX_UNPROVED_TIPS) {
            unproved.pollFirstEntry();
        }
    }
}
