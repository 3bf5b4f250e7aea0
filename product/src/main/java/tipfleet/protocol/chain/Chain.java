package tipfleet.protocol.chain;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Hash;

/**
 * The coordinator's picture of the ledger: a tree of recent blocks over a root that no fork can replace.
 *
 * <pre>
 *   settled log ... root - 5 - 6 - 7         tip: 7, head: 10 (the numbers are orders)
 *                               \
 *                                9 - 10      the successors of the tip are 9 and 10, never 6
 * </pre>
 *
 * <p>The tree stays small whatever the ledger does: the fork window below the tip, a limit ahead of it, and
 * {@link #MAX_ABANDONED_TIPS} and {@link #MAX_DEAD_BLOCKS} beside it.
 *
 * @param version the number of events applied
 * @param root the newest final block, or the first block's parent while none is final; null before the first block
 * @param blocks the tree, oldest first, so the last is the head
 * @param lastFork the order of the newest block that was not a child of the head. While it stays the same, the head's
 *     branch only grows
 * @param recentSettled the last entries of the settled log, which has {@code settledCount} in all
 * @param replicas how many the coordinator knew when the head was registered, for one that has lost its roster
 */
public record Chain(
        long version,
        @Nullable Root root,
        List<Registered> blocks,
        @Nullable Tip tip,
        long lastFork,
        long settledCount,
        List<Settled> recentSettled,
        int replicas) {
    public static final Chain EMPTY = new Chain(0, null, List.of(), null, 0, 0, List.of(), 0);

    /** Served blocks are never forgotten, so with this many abandoned ones forks are refused until some settle. */
    static final int MAX_ABANDONED_TIPS = 256;

    /** Beyond this many blocks that were never served and are off the head's branch, the oldest are forgotten. */
    static final int MAX_DEAD_BLOCKS = 128;

    /** A replica that falls further behind than this reads the settled log from a peer. */
    static final int RECENT_SETTLED = 64;

    /** Replicas stop importing at half this many unapplied entries, and one move of the tip settles fewer than half. */
    private static final int MAX_RECENT_SETTLED = 2_048;

    /** The block that the tree hangs from. */
    public record Root(long height, Hash hash) {}

    /** Tells apart two chains of one version, of which one comes from a history that the coordinator has lost. */
    public record Mark(
            long version, @Nullable Hash head, @Nullable Hash tip) {}

    public Chain {
        blocks = List.copyOf(blocks);
        recentSettled = List.copyOf(recentSettled);
    }

    /** The newest block, which is where the ledger is going. */
    public @Nullable Registered head() {
        return blocks.isEmpty() ? null : blocks.getLast();
    }

    /** The tip's epoch, counted from 1; 0 before the first tip. */
    public long epoch() {
        return tip == null ? 0 : tip.epoch();
    }

    /** The tip's order; 0, which is below every order, before the first tip. */
    public long tipOrder() {
        return tip == null ? 0 : inTree(tip.block().hash()).order();
    }

    /** The head's order; 0 before the first block. */
    public long headOrder() {
        return blocks.isEmpty() ? 0 : blocks.getLast().order();
    }

    public Mark mark() {
        return new Mark(
                version,
                blocks.isEmpty() ? null : blocks.getLast().hash(),
                tip == null ? null : tip.block().hash());
    }

    /** This chain in the place of another. It counts as a fork, since orders that meant the other's blocks are void. */
    public Chain replacing(Chain other) {
        long next = Math.max(version, other.version) + 1;
        return new Chain(next, root, blocks, tip, next, settledCount, recentSettled, replicas);
    }

    /** Looks in the tree. */
    public @Nullable Registered find(Hash hash) {
        for (Registered entry : blocks.reversed()) {
            if (entry.hash().equals(hash)) {
                return entry;
            }
        }
        return null;
    }

    /** Looks in the tree and among the recently settled blocks. */
    public @Nullable BlockInfo known(Hash hash) {
        Registered entry = find(hash);
        if (entry != null) {
            return entry.block();
        }
        return recentSettled.stream()
                .map(Settled::block)
                .filter(block -> block.hash().equals(hash))
                .findFirst()
                .orElse(null);
    }

    /** A block of the tree and its ancestors above the root, oldest first; empty for any other hash. */
    public List<Registered> branch(Hash hash) {
        List<Registered> branch = new ArrayList<>();
        Hash wanted = hash;
        for (Registered entry : blocks.reversed()) {
            if (entry.hash().equals(wanted)) {
                branch.add(entry);
                wanted = entry.block().parent();
            }
        }
        return branch.reversed();
    }

    public List<Registered> headBranch() {
        return blocks.isEmpty() ? List.of() : branch(blocks.getLast().hash());
    }

    public List<Registered> tipBranch() {
        return tip == null ? List.of() : branch(tip.block().hash());
    }

    /** The blocks that may become the next tip, oldest first: those on the head's branch that are newer than the tip. */
    public List<Registered> successors() {
        long tipOrder = tipOrder();
        return headBranch().stream().filter(entry -> entry.order() > tipOrder).toList();
    }

    /** The blocks that are newer than the tip, on any branch, oldest first. */
    public List<Registered> newerThanTip() {
        long tipOrder = tipOrder();
        return blocks.stream().filter(entry -> entry.order() > tipOrder).toList();
    }

    /** The blocks that must be kept for ever, as far as this chain remembers them. */
    public Set<BlockInfo> served() {
        Set<BlockInfo> served = new LinkedHashSet<>();
        recentSettled.forEach(entry -> served.add(entry.block()));
        blocks.stream().filter(Registered::served).forEach(entry -> served.add(entry.block()));
        return served;
    }

    /**
     * Says what registering the block would do. The limit counts heights, not blocks, so a fork always has room,
     * however long the tip has been held. It is waived when the tip is the head, since waiting would not help
     * then: the ledger is returning to a long branch that it had abandoned.
     */
    public Verdict judge(BlockInfo block, int maxAhead) {
        BlockInfo known = known(block.hash());
        if (known != null) {
            return known.equals(block) ? Verdict.KNOWN : Verdict.CONFLICTING_BLOCK;
        }
        if (root == null) {
            return block.hash().equals(block.parent()) ? Verdict.CONFLICTING_BLOCK : Verdict.REGISTERED;
        }
        if (block.hash().equals(root.hash())) {
            return Verdict.CONFLICTING_BLOCK;
        }
        Registered parent = find(block.parent());
        if (parent == null && !block.parent().equals(root.hash())) {
            boolean belowRoot = settledCount > 0 && block.height() - 1 <= root.height();
            return belowRoot || known(block.parent()) != null ? Verdict.FORK_TOO_DEEP : Verdict.UNKNOWN_PARENT;
        }
        if (block.height() - 1 != (parent == null ? root.height() : parent.height())) {
            return Verdict.WRONG_HEIGHT;
        }
        long ahead = block.height() - (tip == null ? root.height() : tip.block().height());
        if (ahead > maxAhead && !successors().isEmpty()) {
            return Verdict.TOO_FAR_AHEAD;
        }
        return forks(block) && abandonedTips() >= MAX_ABANDONED_TIPS ? Verdict.FORK_TOO_DEEP : Verdict.REGISTERED;
    }

    /** The event that makes a successor the tip. The final height never falls, even when a fork lowers the tip. */
    public ChainEvent.TipMoved moveTip(Hash successor, int forkWindow, long applied) {
        long finalHeight = inTree(successor).height() - forkWindow;
        return new ChainEvent.TipMoved(
                successor,
                tip == null ? finalHeight : Math.max(finalHeight, tip.finalHeight()),
                Math.min(applied, settledCount));
    }

    /** Applies an event that {@link #judge} allowed or {@link #moveTip} made, at this version. */
    public Chain apply(ChainEvent event) {
        return switch (event) {
            case ChainEvent.BlockRegistered(BlockInfo block, int known) -> withBlock(block, known);
            case ChainEvent.TipMoved(Hash block, long finalHeight, long applied) ->
                withTip(block, finalHeight, applied);
        };
    }

    private Chain withBlock(BlockInfo block, int known) {
        long order = version + 1;
        List<Registered> tree = new ArrayList<>(blocks);
        tree.add(new Registered(block, order, false));
        if (forks(block)) {
            forgetDeadBlocks(tree, branch(block.parent()));
        }
        Root base = root == null ? new Root(block.height() - 1, block.parent()) : root;
        return new Chain(order, base, tree, tip, forks(block) ? order : lastFork, settledCount, recentSettled, known);
    }

    /** Forgets whole subtrees, so that every block left has its parent. */
    private void forgetDeadBlocks(List<Registered> tree, List<Registered> headAncestors) {
        List<Registered> dead = new ArrayList<>(blocks);
        dead.removeIf(entry -> entry.served() || headAncestors.contains(entry));
        while (dead.size() > MAX_DEAD_BLOCKS) {
            Set<Hash> doomed = withDescendants(dead.getFirst().hash());
            dead.removeIf(entry -> doomed.contains(entry.hash()));
            tree.removeIf(entry -> doomed.contains(entry.hash()));
        }
    }

    private Chain withTip(Hash hash, long finalHeight, long applied) {
        Registered next = inTree(hash);
        if (root == null || next.order() <= tipOrder() || next.height() <= finalHeight) {
            throw new IllegalStateException("block " + next.block() + " cannot follow the tip " + tip);
        }
        List<Registered> branch = branch(hash);
        Root base = root;
        for (Registered entry : branch) {
            if (entry.height() <= finalHeight) {
                base = new Root(entry.height(), entry.hash());
            }
        }
        Set<Hash> survivors = withDescendants(base.hash());
        survivors.remove(base.hash());

        List<Registered> tree = new ArrayList<>();
        List<Settled> settled = new ArrayList<>(recentSettled);
        long count = settledCount;
        for (Registered entry : blocks) {
            boolean onBranch = branch.contains(entry);
            if (survivors.contains(entry.hash())) {
                tree.add(new Registered(entry.block(), entry.order(), onBranch || entry.served()));
            } else if (onBranch || entry.served()) {
                settled.add(new Settled(count++, entry.block(), !onBranch));
            }
        }
        // An entry that no replica has stored is nowhere else, and a restart of them all would lose it.
        int kept = Math.min(settled.size(), Math.clamp(count - applied, RECENT_SETTLED, MAX_RECENT_SETTLED));
        List<Settled> recent = settled.subList(settled.size() - kept, settled.size());
        Tip moved = new Tip(epoch() + 1, next.block(), finalHeight);
        return new Chain(version + 1, base, tree, moved, lastFork, count, recent, replicas);
    }

    private boolean forks(BlockInfo block) {
        return !blocks.isEmpty() && !blocks.getLast().hash().equals(block.parent());
    }

    private long abandonedTips() {
        return blocks.stream().filter(Registered::served).count() - tipBranch().size();
    }

    private Set<Hash> withDescendants(Hash ancestor) {
        Set<Hash> family = new HashSet<>(List.of(ancestor));
        for (Registered entry : blocks) {
            if (family.contains(entry.block().parent())) {
                family.add(entry.hash());
            }
        }
        return family;
    }

    private Registered inTree(Hash hash) {
        Registered entry = find(hash);
        if (entry == null) {
            throw new IllegalStateException("block " + hash + " is not in the tree of version " + version);
        }
        return entry;
    }
}
