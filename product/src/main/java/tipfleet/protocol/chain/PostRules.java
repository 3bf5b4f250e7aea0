package tipfleet.protocol.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.LedgerStatus;
import tipfleet.protocol.ledger.Hash;

/**
 * Decides what a post does to the chain. Posts may come late, twice, and through any feed, so the order of the rules
 * matters:
 *
 * <ol>
 *   <li>A spent block moves nothing. Otherwise a late repeat of block 8 would take the head back from block 9. This
 *       comes before {@code after}, or the retry of a post that worked would be refused. The exception is a return, which names the
 *       head's order: after A, B, A, B, a late "A after B" would match by hash.
 *   <li>A block that can never be served is refused, even if it was staged while it could.
 *   <li>A block that is to be staged is staged.
 *   <li>A wrong {@code after} is refused.
 *   <li>A fork that may not be whole yet is staged as provisional.
 *   <li>The block becomes the head, whether it is new or staged.
 * </ol>
 *
 * @param maxAhead how many heights a block may be above the tip
 * @param maxStagedBytes the room that replicas have for a run of staged blocks on top of the head
 * @param edition of the rules. A logged post is judged again at each replay, and must have the same effect
 */
public record PostRules(int maxAhead, long maxStagedBytes, int edition) {
    /**
     * Releases up to 0.5.0 logged edition 0, which knows neither {@link #bar} nor {@link #isReturn}. Release 0.6.0 logged edition 1, which
     * has no provisional posts, follows no return, and never calls the ledger lost. Release 0.7.0 logged edition 2, in which
     * a fork that has no room to be staged is served in part.
     */
    public static final int EDITION = 3;

    /** Replicas must hold a whole run before the tip can cross it. Only a fork that has not outgrown the head may be longer. */
    public static final int MAX_STAGED_RUN = 32;

    public PostRules(int maxAhead, long maxStagedBytes) {
        this(maxAhead, maxStagedBytes, EDITION);
    }

    /** The newest edition that every node of that chain's fleet knows. */
    public static int editionFor(Chain chain) {
        return switch (chain.level()) {
            case FeatureLevel.BASE -> 1;
            case FeatureLevel.ONE -> 2;
            default -> EDITION;
        };
    }

    /** A fork that is too deep raises an alarm. But one that names an earlier head was decided on long ago, and is only late. */
    public Verdict judge(Chain chain, BlockInfo block, PostTerms placement) {
        Verdict verdict = judgeInOrder(chain, block, placement);
        // In the logs of release 0.6.0, a barred post names its own block.
        boolean late = namesAnotherHead(chain, placement) && !block.hash().equals(placement.after());
        return verdict == Verdict.FORK_TOO_DEEP && edition > 0 && late ? Verdict.HEAD_MOVED : verdict;
    }

    /** What a post that was judged {@link Verdict#REGISTERED} does. */
    public ChainEvent event(Chain chain, BlockInfo block, PostTerms placement) {
        if (chain.find(block.hash()) != null) {
            return new ChainEvent.HeadReturned(block.hash());
        }
        boolean provisional = mayBeHalfAFork(chain, block, placement) && hasRoomToStage(chain, block);
        return placement.staged() || provisional
                ? new ChainEvent.BlockStaged(block, placement.finality(), provisional)
                : new ChainEvent.BlockRegistered(block, placement.finality());
    }

    /** What a post with that verdict says of the head, or null if nothing. Only a publisher's word makes the ledger lost. */
    public @Nullable LedgerStatus statusAfter(Chain chain, BlockInfo block, PostTerms placement, Verdict verdict) {
        boolean known = verdict == Verdict.KNOWN;
        if (verdict == Verdict.REGISTERED) {
            // A staged block leaves a dead head where it is.
            return edition > 0 && event(chain, block, placement) instanceof ChainEvent.BlockStaged
                    ? null
                    : LedgerStatus.FOLLOWED;
        } else if (known && edition > 0 && namesHead(chain, placement) && chain.isHead(block.hash())) {
            return LedgerStatus.FOLLOWED;
        }
        boolean leavesHead = verdict == Verdict.FORK_TOO_DEEP
                || (known && isReturn(chain, block, placement))
                || (verdict == Verdict.UNKNOWN_PARENT && leavesFirstBlock(chain, block, placement));
        if (!leavesHead || (edition > 1 && placement.staged() && !placement.current())) {
            return null;
        }
        return edition > 1 && placement.current() ? LedgerStatus.LOST : LedgerStatus.WARNED;
    }

    /** Whether a block that the chain does not know, and that got this verdict, could be one that has settled and been forgotten. */
    public boolean mayHaveSettled(Chain chain, BlockInfo block, Verdict verdict) {
        boolean newRival = verdict == Verdict.REGISTERED && chain.known(block.hash()) == null && chain.forks(block);
        return verdict == Verdict.FORK_TOO_DEEP || verdict == Verdict.HEAD_MOVED || (edition > 1 && newRival);
    }

    private Verdict judgeInOrder(Chain chain, BlockInfo block, PostTerms placement) {
        BlockInfo known = chain.known(block.hash());
        if (known != null && !known.equals(block)) {
            return Verdict.CONFLICTING_BLOCK;
        } else if (known != null && asksToReturn(chain, block, placement)) {
            return namesAnotherHead(chain, placement) ? Verdict.HEAD_MOVED : Verdict.REGISTERED;
        } else if (known != null && (placement.staged() || !mayBecomeHead(chain, block, placement))) {
            return Verdict.KNOWN;
        }
        Verdict misfit = known == null ? misfit(chain, block, placement.finality()) : null;
        if (misfit == Verdict.FORK_TOO_DEEP || misfit == Verdict.UNKNOWN_PARENT) {
            return judgeDetached(chain, block, placement, misfit);
        }
        Verdict refusal = misfit == null && edition > 0 ? bar(chain, block) : misfit;
        if (refusal != null) {
            return refusal;
        } else if (placement.mayWait() && placement.staged() && namesAnotherHead(chain, placement)) {
            return Verdict.HEAD_MOVED;
        } else if (placement.staged()) {
            return hasRoomToStage(chain, block) ? judgeDistance(chain, block) : Verdict.TOO_MANY_STAGED;
        } else if (namesAnotherHead(chain, placement) || predatesFork(chain, block, placement)) {
            return Verdict.HEAD_MOVED;
        }
        // From edition 2 on, abandoned tips make room by settling.
        if (edition < 2 && chain.forks(block) && chain.abandonedTips() >= Chain.MAX_ABANDONED_TIPS) {
            return Verdict.FORK_TOO_DEEP;
        }
        return edition < 3 && maxStagedBytes == 0 && mayBeHalfAFork(chain, block, placement)
                ? Verdict.TOO_MANY_STAGED
                : judgeDistance(chain, block);
    }

    /** Whether a block of the head's branch was posted before the ledger was said to have left it. */
    private boolean predatesFork(Chain chain, BlockInfo block, PostTerms placement) {
        Long order = placement.afterOrder();
        return edition > 2 && order != null && order < chain.shownOrder() && !chain.forks(block);
    }

    private boolean asksToReturn(Chain chain, BlockInfo block, PostTerms placement) {
        return edition > 1
                && placement.current()
                && !placement.staged()
                && placement.afterOrder() != null
                && !chain.isHead(block.hash())
                && chain.canReturnTo(block.hash());
    }

    /** Whether a known block is staged, and its post is no mere repeat of a provisional one, or a wait for half of its branch. */
    private static boolean mayBecomeHead(Chain chain, BlockInfo block, PostTerms placement) {
        Staged entry = chain.findStaged(block.hash());
        if (entry == null || !entry.provisional() || placement.current()) {
            return entry != null;
        }
        Hash newest = chain.provisional();
        boolean extended = newest != null
                && !newest.equals(block.hash())
                && chain.stagedRun(newest).contains(entry);
        return !placement.mayWait() && !extended;
    }

    /** Whether a new block is no higher than the head, and nothing says that its branch ends with it. */
    private boolean mayBeHalfAFork(Chain chain, BlockInfo block, PostTerms placement) {
        Registered head = chain.head();
        Staged parent = chain.findStaged(block.parent());
        return edition > 1
                && placement.mayWait()
                && head != null
                && block.height() <= head.height()
                && chain.findStaged(block.hash()) == null
                && (parent == null || parent.provisional());
    }

    /** Why a block that hangs from the chain, and is not spent, can never be served; or null. */
    private static @Nullable Verdict bar(Chain chain, BlockInfo block) {
        if (chain.find(block.hash()) != null || attachableHeight(chain, block.parent()) == null) {
            return null;
        }
        // Runs that were staged before the first head started at any height.
        List<Staged> run = chain.stagedRun(block.parent());
        BlockInfo lowest = run.isEmpty() ? block : run.getFirst().block();
        Long parentHeight = attachableHeight(chain, lowest.parent());
        if (parentHeight != null && parentHeight != lowest.height() - 1) {
            return Verdict.WRONG_HEIGHT;
        }
        return chain.replacesFinalized(block) ? Verdict.FORK_TOO_DEEP : null;
    }

    /** Whether the post of a known block says that the ledger has left the head. */
    private boolean isReturn(Chain chain, BlockInfo block, PostTerms placement) {
        return edition > 0
                && (chain.isHead(block.hash())
                        ? placement.staged() && placement.reportsOn(block.hash()) && !namesAnotherHead(chain, placement)
                        : namesHead(chain, placement));
    }

    /**
     * Whether the post of a block with an unknown parent says that the ledger has left the first block too. While no block
     * is final, such a fork is not too deep for its height alone. A block at the height of the first, or of its parent, is a rival
     * for certain. A lower one may be an ancestor, and one just above may have overtaken its parent, so those need the publisher's word.
     */
    private boolean leavesFirstBlock(Chain chain, BlockInfo block, PostTerms placement) {
        Chain.Root root = chain.root();
        if (edition == 0 || root == null || chain.settledCount() > 0) {
            return false;
        }
        boolean rival = block.height() == root.height() || block.height() - 1 == root.height();
        return rival
                ? !namesAnotherHead(chain, placement)
                : namesHead(chain, placement) && block.height() - 2 <= root.height();
    }

    /** Whether the post says where the ledger stands, and names the present head, so that it is no late repeat. */
    public static boolean namesHead(Chain chain, PostTerms placement) {
        return placement.current()
                && !placement.staged()
                && (placement.after() != null || placement.afterOrder() != null)
                && !namesAnotherHead(chain, placement);
    }

    public static boolean namesAnotherHead(Chain chain, PostTerms placement) {
        Hash after = placement.after();
        Long order = placement.afterOrder();
        long earliest = placement.current() ? chain.headVersion() : chain.headMovedAt();
        return (after != null && !chain.isHead(after) && !after.equals(chain.provisional()))
                || (order != null && (order < earliest || order > chain.shownOrder()));
    }

    /** A dropped block that asks for nothing new is a late repeat. Any other post on its branch is a fork. */
    private static Verdict judgeDetached(Chain chain, BlockInfo block, PostTerms placement, Verdict otherwise) {
        Dropped dropped = chain.findDropped(block.hash());
        if (dropped != null && !dropped.is(block)) {
            return Verdict.CONFLICTING_BLOCK;
        } else if (dropped != null && (dropped.spent() || placement.staged())) {
            return Verdict.KNOWN;
        }
        return dropped != null || chain.findDropped(block.parent()) != null ? Verdict.FORK_TOO_DEEP : otherwise;
    }

    /** Why a new block cannot hang from the chain, or null if it can. Until there is a head, any parent will do. */
    private static @Nullable Verdict misfit(Chain chain, BlockInfo block, Finality given) {
        Chain.Root root = chain.root();
        if (block.hash().equals(root == null ? block.parent() : root.hash())) {
            return Verdict.CONFLICTING_BLOCK;
        }
        Long parentHeight = attachableHeight(chain, block.parent());
        if (parentHeight == null && root != null) {
            boolean belowRoot = chain.settledCount() > 0 && block.height() - 1 <= root.height();
            return belowRoot || chain.known(block.parent()) != null ? Verdict.FORK_TOO_DEEP : Verdict.UNKNOWN_PARENT;
        } else if (parentHeight != null && parentHeight != block.height() - 1) {
            return Verdict.WRONG_HEIGHT;
        } else if (root == null && isParentOfStaged(chain, block.hash())) {
            // Before the first head, a run starts anywhere. It only grows upwards, which keeps parents listed first.
            return Verdict.CONFLICTING_BLOCK;
        }
        return given.inheriting(chain.finalityOf(block.parent())).fits(block.height()) ? null : Verdict.WRONG_MARKS;
    }

    private static @Nullable Long attachableHeight(Chain chain, Hash parent) {
        Registered spent = chain.find(parent);
        Staged staged = chain.findStaged(parent);
        Chain.Root root = chain.root();
        if (spent != null) {
            return spent.height();
        } else if (staged != null) {
            return staged.block().height();
        }
        return root != null && root.hash().equals(parent) ? root.height() : null;
    }

    private static boolean isParentOfStaged(Chain chain, Hash hash) {
        return chain.staged().stream().anyMatch(entry -> entry.block().parent().equals(hash));
    }

    /**
     * A fork always has room up to the head's height, so the tree's own depth bounds it. Replicas that cannot hold it on their disks
     * cross it through the archive.
     */
    private boolean hasRoomToStage(Chain chain, BlockInfo block) {
        List<Staged> run = chain.stagedRun(block.parent());
        if (edition > 2 && chain.forks(block)) {
            return run.size() < MAX_STAGED_RUN
                    || block.height() <= chain.headBranch().getLast().height();
        }
        long bytes = run.stream().mapToLong(entry -> entry.block().sizeBytes()).sum();
        return run.size() < MAX_STAGED_RUN && bytes + block.sizeBytes() <= maxStagedBytes;
    }

    /**
     * The limit counts heights, not blocks, so a fork always has room, however long the tip has been held. It is waived
     * when the tip is the head, since waiting would not help then: the ledger is returning to a long branch that it had
     * abandoned.
     */
    private Verdict judgeDistance(Chain chain, BlockInfo block) {
        Chain.Root root = chain.root();
        Tip tip = chain.tip();
        if (root == null) {
            return Verdict.REGISTERED;
        }
        long ahead = block.height() - (tip == null ? root.height() : tip.block().height());
        return ahead > maxAhead && !chain.successors().isEmpty() ? Verdict.TOO_FAR_AHEAD : Verdict.REGISTERED;
    }
}
