package tipfleet.lab.synthetic;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The generator's recent blocks on every branch, and the choice of where to fork among them. */
final class Branches {
    static final int MAX_DEPTH = 6;

    /** No fork parts from the chain further than this below the greatest height so far. The fleet allows 16. */
    static final int MAX_DIG = 12;

    /** Shallow forks are the commonest. */
    private static final int[] DEPTHS = {1, 1, 1, 1, 2, 2, 2, 3, 3, 4, 5, MAX_DEPTH};

    /** Deep forks come at every multiple of this height, with these depths in turn once the chain is long enough. */
    private static final int DEEP_SPACING = 140;

    private static final List<Integer> DEEP_DEPTHS = List.of(17, 40, 400, 1_000);

    /**
     * A branch switch.
     *
     * @param parent the block that the next one builds on
     * @param abandoned the blocks that leave the chain, oldest first
     * @param restored the blocks that come back to it, oldest first
     * @param length how many new blocks arrive at once
     */
    record Fork(SyntheticBlock parent, List<SyntheticBlock> abandoned, List<SyntheticBlock> restored, int length) {}

    private final int keptHeights;
    private final Map<Integer, SyntheticBlock> recent = new HashMap<>();
    private long greatestHeight;
    private int deepForksMade;
    private int lastAbandonedHead = -1;

    Branches(boolean deepForks) {
        keptHeights = deepForks ? DEEP_DEPTHS.getLast() : MAX_DIG;
    }

    void add(SyntheticBlock block) {
        recent.put(block.sequence(), block);
        greatestHeight = Math.max(greatestHeight, block.header().height());
        recent.values().removeIf(old -> old.header().height() < greatestHeight - keptHeights);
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

    /** The deep fork that is due at this head, if any. Its branch is one block longer than the old one. */
    Optional<Fork> deepFork(SyntheticBlock head, long firstHeight) {
        long length = head.header().height() - firstHeight;
        if (length / DEEP_SPACING <= deepForksMade) {
            return Optional.empty();
        }
        int due = DEEP_DEPTHS.get(deepForksMade++ % DEEP_DEPTHS.size());
        int depth = due < length ? due : DEEP_DEPTHS.getFirst();
        List<SyntheticBlock> line = Stream.iterate(
                        head, block -> Objects.requireNonNull(recent.get(block.parentSequence())))
                .limit(depth + 1)
                .toList()
                .reversed();
        lastAbandonedHead = -1;
        return Optional.of(new Fork(line.getFirst(), line.subList(1, line.size()), List.of(), line.size()));
    }

    private @Nullable SyntheticBlock shallow(int sequence) {
        SyntheticBlock block = recent.get(sequence);
        return block == null || block.header().height() < greatestHeight - MAX_DIG ? null : block;
    }

    private Optional<Fork> newBranch(SyntheticBlock head, RandomGenerator random) {
        int depth = DEPTHS[random.nextInt(DEPTHS.length)];
        int length = Math.max(1, depth + random.nextInt(-1, 2));
        var abandoned = new ArrayList<SyntheticBlock>();
        SyntheticBlock parent = head;
        while (abandoned.size() < depth) {
            abandoned.addFirst(parent);
            parent = shallow(parent.parentSequence());
            if (parent == null) {
                return Optional.empty();
            }
        }
        return Optional.of(new Fork(parent, abandoned, List.of(), length));
    }

    private Optional<Fork> returnToAbandoned(SyntheticBlock head) {
        SyntheticBlock parent = shallow(lastAbandonedHead);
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
                leaving = shallow(leaving.parentSequence());
            } else {
                restored.addFirst(returning);
                returning = shallow(returning.parentSequence());
            }
            if (leaving == null || returning == null || abandoned.size() > MAX_DEPTH) {
                return Optional.empty();
            }
        }
        return Optional.of(new Fork(parent, abandoned, restored, 1));
    }
}
