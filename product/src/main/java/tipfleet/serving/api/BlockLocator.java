package tipfleet.serving.api;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Rewound;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.query.BlockName;
import tipfleet.storage.store.Snapshot;

/**
 * Where a client that follows the chain has got to: the last block that it was told of, and then some of its ancestors.
 * With those, even a replica that never stored a branch can say where it left the chain. A client that reconnects brings
 * only one name, and the rest of its branch is looked up among the abandoned blocks.
 *
 * <pre>
 * 7 - 8 - 9' - 10' - 11'     the tip's chain
 *      \- 9 - 10             the locator 10, 9, 8 gives the fork: abandoned 10 and 9, ancestor 8
 * </pre>
 */
public record BlockLocator(List<BlockName> newestFirst) {
    public static final String FINALIZED_UNDONE = "a rewind has undone a finalized block of this client's branch";

    private static final int MOST_ANCESTORS = 16;

    /** Each step down a branch may read the archive, so a deep fork takes several turns. */
    static final int MOST_STEPS_A_TURN = 32;

    /**
     * The newest blocks of a branch that has left the chain.
     *
     * @param abandoned newest first
     * @param parent that of the oldest; null if the fleet does not know it, or that is block 0
     * @param goesOn whether the parent is off the chain too
     */
    public record Fork(List<BlockName> abandoned, @Nullable BlockName parent, boolean goesOn) {
        /** Whether the blocks are not known to have lost: they descend from the tip, or may, or are on their way to replace it. */
        boolean isAhead(Admitted at) {
            BlockName oldest = abandoned.getLast();
            return oldest.height() > at.snapshot().header().height()
                    || at.chain().get().headBranch().stream()
                            .anyMatch(block -> block.hash().equals(oldest.hash()));
        }

        /** Whether the branches have no block in common, since the fleet has had two of height 0. */
        boolean replacesAll(Admitted at) {
            return abandoned.getLast().height() == 0 && BlockLocator.parent(abandoned.getLast(), at) != null;
        }

        /**
         * Whether an operator's rewind has given up one of them although it was finalized.
         *
         * @param last the client's newest block, which is above these once a deep fork has taken several turns
         */
        public boolean undoesFinalized(BlockName last, Admitted at) {
            return at.chain().get().rewinds().stream().anyMatch(rewind -> undoesFinalized(rewind, last, at));
        }

        /**
         * The ledger may return to a part of what was given up. The rest then hangs from the chain at a height that was finalized:
         *
         * <pre>
         * 20 - 21 ... 30 - 31' ...       21 was the first to be given up
         *               \- 31 ... 50     50 was finalized
         * </pre>
         *
         * A plain fork at such a height looks the same once the chain has forgotten it. Stopping its client is the safe mistake.
         * Nor does a plain fork excuse a client whose branch goes on above what it took: the rest gave those blocks their mark.
         */
        private boolean undoesFinalized(Rewound rewind, BlockName last, Admitted at) {
            Long finalized = rewind.passedFinalized();
            if (finalized == null) {
                return false;
            }
            BlockName first = new BlockName(rewind.base().block().height() + 1, rewind.firstGivenUp());
            Chain chain = at.chain().get();
            return abandoned.contains(first)
                    || (abandoned.stream()
                                    .filter(block -> first.height() < block.height() && block.height() <= finalized)
                                    .anyMatch(block ->
                                            !wasLeftByPlainFork(block, chain) || !wasLeftByPlainFork(last, chain))
                            && first.isOnChain(at.snapshot()));
        }

        private static boolean wasLeftByPlainFork(BlockName block, Chain chain) {
            return chain.find(block.hash()) != null
                    || chain.recentSettled().stream()
                            .anyMatch(entry ->
                                    entry.block().hash().equals(block.hash()) && !chain.wasGivenUp(entry.sequence()));
        }
    }

    /** The locator of a client that has been told of that block of the tip's chain. */
    public static BlockLocator at(BlockName last, Admitted at) {
        List<BlockName> names = new ArrayList<>(List.of(last));
        long lowest = Math.max(Math.max(0, at.tip().finalHeight()), last.height() - MOST_ANCESTORS);
        for (long height = last.height() - 1; height >= lowest; height--) {
            BlockHeader block = at.snapshot().block(height);
            if (block != null) {
                names.add(BlockName.of(block));
            }
        }
        return new BlockLocator(names);
    }

    /** Reads {@link #toString}. The empty text gives null. */
    public static @Nullable BlockLocator parse(String text) {
        return text.isEmpty()
                ? null
                : new BlockLocator(Arrays.stream(text.split(",", -1))
                        .map(name -> Objects.requireNonNull(BlockName.parse(name)))
                        .toList());
    }

    public BlockName last() {
        return newestFirst.getFirst();
    }

    /** The locator of a client that has undone so many of the fork's newest blocks, but not all. */
    public BlockLocator without(int undone, Fork fork) {
        return new BlockLocator(
                undone < newestFirst.size()
                        ? newestFirst.subList(undone, newestFirst.size())
                        : List.of(fork.abandoned().get(undone)));
    }

    /** Null if the last block is on the snapshot's chain. */
    public @Nullable Fork fork(Admitted at) {
        Snapshot snapshot = at.snapshot();
        List<BlockName> abandoned = new ArrayList<>();
        BlockName block = last();
        while (block != null && !block.isOnChain(snapshot)) {
            if (isBeforeFirst(block, snapshot) && isParentOfFirst(block, snapshot)) {
                break;
            }
            if (isBeforeFirst(block, snapshot) && !abandoned.isEmpty()) {
                return new Fork(abandoned, null, false);
            }
            if (abandoned.size() == MOST_STEPS_A_TURN || (abandoned.size() > newestFirst.size() && TurnTime.isUp())) {
                return new Fork(abandoned, block, true);
            }
            abandoned.add(block);
            block = abandoned.size() < newestFirst.size() ? newestFirst.get(abandoned.size()) : parent(block, at);
        }
        return abandoned.isEmpty() ? null : new Fork(abandoned, block, false);
    }

    private static boolean isBeforeFirst(BlockName block, Snapshot snapshot) {
        return block.height() < snapshot.firstHeight();
    }

    /** It is on the chain, though the fleet never had it. Below height 0 there is no block to name. */
    private static boolean isParentOfFirst(BlockName block, Snapshot snapshot) {
        BlockHeader first = snapshot.block(block.height() + 1);
        return block.height() >= 0 && first != null && first.parent().equals(block.hash());
    }

    /** A replica that was away has yet to fetch the blocks that were abandoned meanwhile, but the chain has their headers. */
    private static @Nullable BlockName parent(BlockName block, Admitted at) {
        BlockInfo recent = at.chain().get().known(block.hash());
        BlockHeader header = recent != null ? recent.header() : at.snapshot().storedBlock(block.hash());
        return header == null || header.height() != block.height()
                ? null
                : new BlockName(header.height() - 1, header.parent());
    }

    @Override
    public String toString() {
        return newestFirst.stream().map(BlockName::toString).collect(joining(","));
    }
}
