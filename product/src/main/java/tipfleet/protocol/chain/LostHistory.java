package tipfleet.protocol.chain;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Objects;
import java.util.Set;
import tipfleet.protocol.ledger.Hash;

/** The rules for piecing a chain together from replicas' copies, after the coordinator's log has lost its end. */
public final class LostHistory {
    private LostHistory() {}

    /** Whether the copy has gone on from that chain, so that putting it in its place moves no tip back. */
    public static boolean supersedes(Chain copy, Chain chain) {
        Chain.Root root = copy.root();
        Tip tip = chain.tip();
        if (root == null || copy.epoch() < chain.epoch() || copy.settledCount() < chain.settledCount()) {
            return false;
        } else if (copy.epoch() == chain.epoch()) {
            return Objects.equals(copy.tip(), tip)
                    && copy.headOrder() > chain.headOrder()
                    && copy.blocks().containsAll(chain.headBranch());
        } else if (tip == null) {
            return true;
        }
        BlockInfo block = tip.block();
        Registered entry = copy.find(block.hash());
        return entry == null
                ? copy.known(block.hash()) != null || block.height() <= root.height()
                : entry.served() && entry.order() <= copy.tipOrder();
    }

    /**
     * Makes a tip in turn of each held block that is newer than the tip. Any of them may have been one, with no copy of
     * the chain stored in time to show it. So this ends on no older block, and at no earlier epoch, than the lost history.
     */
    public static Chain presumeServed(Chain chain, Set<Hash> held, int forkWindow) {
        Deque<Registered> ahead = new ArrayDeque<>(chain.newerThanTip());
        ahead.removeIf(entry -> !held.contains(entry.hash()));
        Chain presumed = chain;
        while (!ahead.isEmpty()) {
            presumed = moveTip(presumed, ahead.remove(), ahead, forkWindow);
        }
        return presumed;
    }

    /** The final height stays if its rise would cut off the head, or a later block that may have been the tip. */
    private static Chain moveTip(Chain chain, Registered next, Collection<Registered> later, int forkWindow) {
        Chain moved = chain.apply(chain.moveTip(next.hash(), forkWindow, 0));
        if (moved.headOrder() == chain.headOrder()
                && later.stream().allMatch(entry -> moved.find(entry.hash()) != null)) {
            return moved;
        }
        long finalHeight = Objects.requireNonNull(chain.root()).height();
        return chain.apply(new ChainEvent.TipMoved(next.hash(), finalHeight, 0));
    }
}
