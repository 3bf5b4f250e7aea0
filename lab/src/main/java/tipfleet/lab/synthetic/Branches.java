package tipfleet.lab.synthetic;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** The generator's recent blocks on every branch, and the choice of where to fork among them. */
final class Branches {
    static final int MAX_DEPTH = 6;

    /** No fork parts from the chain further than this below the greatest height so far. The fleet allows 16. */
    static final int MAX_DIG = 12;

    /** Shallow forks are the commonest. */
    private static final int[] DEPTHS = {1, 1, 1, 1, 2, 2, 2, 3, 3, 4, 5, MAX_DEPTH};

    /**
     * A branch switch.
     *
     * @param parent the block that the next one builds on
     * @param abandoned the blocks that leave the chain, oldest first
     * @param restored the blocks that come back to it, oldest first
     * @param length how many new blocks arrive at once
     */
    record Fork(SyntheticBlock parent, List<SyntheticBlock> abandoned, List<SyntheticBlock> restored, int length) {}

    private final Map<Integer, SyntheticBlock> recent = new HashMap<>();
    private long greatestHeight;
    private int lastAbandonedHead = -1;

    void add(SyntheticBlock block) {
        recent.put(block.sequence(), block);
        greatestHeight = Math.max(greatestHeight, block.header().height());
        recent.values().removeIf(old -> old.header().height() < greatestHeight - MAX_DIG);
    }

    /** One fork in four returns to the branch last abandoned. Empty if the fork drawn would dig too deep. */
    Optional<Fork> drawFork(SyntheticBlock head, RandomGenerator random) {
        Optional<Fork> fork = random.nextInt(4) == 0 ? returnToAbandoned(head) : Optional.empty();
        if (fork.isEmpty()) {
            fork = newBranch(head, random);
        }
        if (fork.isPresent()) {
            lastAbandonedHead = head.sequence();
        }
        return fork;
    }

    private Optional<Fork> newBranch(SyntheticBlock head, RandomGenerator random) {
        int depth = DEPTHS[random.nextInt(DEPTHS.length)];
        int length = Math.max(1, depth + random.nextInt(-1, 2));
        var abandoned = new ArrayList<SyntheticBlock>();
        SyntheticBlock parent = head;
        while (abandoned.size() < depth) {
            abandoned.addFirst(parent);
            parent = recent.get(parent.parentSequence());
            if (parent == null) {
                return Optional.empty();
            }
        }
        return Optional.of(new Fork(parent, abandoned, List.of(), length));
    }

    private Optional<Fork> returnToAbandoned(SyntheticBlock head) {
        SyntheticBlock parent = recent.get(lastAbandonedHead);
        if (parent == null) {
            return Optional.empty();
        }
        var abandoned = new ArrayList<SyntheticBlock>();
        var restored = new ArrayList<SyntheticBlock>();
        SyntheticBlock leaving = head;
        SyntheticBlock returning = parent;
        while (leaving.sequence() != returning.sequence()) {
            if (leaving.header().height() >= returning.header().height()) {
                abandoned.addFirst(leaving);
                leaving = recent.get(leaving.parentSequence());
            } else {
                restored.addFirst(returning);
                returning = recent.get(returning.parentSequence());
            }
            if (leaving == null || returning == null || abandoned.size() > MAX_DEPTH) {
                return Optional.empty();
            }
        }
        return Optional.of(new Fork(parent, abandoned, restored, 1));
    }
}
