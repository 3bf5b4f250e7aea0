package tipfleet.lab.modelcheck;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Posts with head=false and after=, and the tip that follows them.
 *
 * <p>There are any number of followers, each anywhere in the ledger's history, and any post may come late or twice. Any
 * block may be staged early. The replicas' disks are over budget, so they import only what they must.
 *
 * @param byOrder the registered blocks, oldest order first
 * @param heads those that have been the head
 */
@SuppressWarnings("EnumOrdinal") // Fingerprints live only as long as one search.
record PublishingModel(Flaw flaw, List<Block> byOrder, Set<Block> heads, Block head, Block tip, String broken)
        implements StateExplorer.State<PublishingModel> {
    enum Flaw {
        NONE,
        ORDER_FROM_STAGING,
        STAGED_MAY_BE_TIP,
        ONE_SUCCESSOR_IMPORTED,
        REPOST_MOVES_HEAD,
        ANCESTORS_STAY_STAGED,
        AFTER_CHECKED_FIRST,
        AFTER_CHECKED_AT_FEED,
        FOLLOWER_RETRIES_409
    }

    /** Two branches, A and B, that part at G. */
    enum Block {
        G(null),
        A1(G),
        A2(A1),
        A3(A2),
        A4(A3),
        B1(G),
        B2(B1),
        B3(B2);

        final Block parent;

        Block(Block parent) {
            this.parent = parent;
        }

        Stream<Block> andAncestors() {
            return Stream.iterate(this, block -> block != null, block -> block.parent);
        }
    }

    /** The ledger's heads in turn. It never stood on B1 or A3, so a payment may be missing there. */
    private static final List<Block> LEDGER = List.of(Block.G, Block.A1, Block.A2, Block.B2, Block.B3, Block.A4);

    PublishingModel(Flaw flaw) {
        this(flaw, List.of(Block.G), EnumSet.of(Block.G), Block.G, Block.G, "");
    }

    @Override
    public void steps(BiConsumer<String, PublishingModel> next) {
        for (Block block : Block.values()) {
            if (!byOrder.contains(block) && byOrder.contains(block.parent)) {
                next.accept(block + " is staged", new PublishingModel(flaw, last(block), heads, head, tip, ""));
            }
        }
        for (Block block : LEDGER) {
            if (block == Block.G || !byOrder.contains(block.parent)) {
                continue;
            }
            if (isSpent(block)) {
                next.accept(block + " is posted late, with no parameter", post(block, head));
            }
            for (Block after : heads) {
                // The follower's node has had that head on its main chain, and has moved on.
                if (LEDGER.indexOf(after) < LEDGER.indexOf(block) || flaw == Flaw.FOLLOWER_RETRIES_409) {
                    next.accept(block + " is posted with after=" + after, post(block, after));
                }
            }
        }
        for (Block block : reachableTips()) {
            String wrong = LEDGER.contains(block) ? "" : "the tip is half a branch";
            next.accept(block + " becomes the tip", new PublishingModel(flaw, byOrder, heads, head, block, wrong));
        }
    }

    private PublishingModel post(Block block, Block after) {
        boolean stale = after != head && flaw != Flaw.AFTER_CHECKED_AT_FEED;
        if (stale && block == head && flaw == Flaw.AFTER_CHECKED_FIRST) {
            return new PublishingModel(flaw, byOrder, heads, head, tip, "the retry of a post that worked gets 409");
        }
        boolean known = switch (flaw) {
            case REPOST_MOVES_HEAD -> block == head;
            case ANCESTORS_STAY_STAGED -> heads.contains(block);
            default -> isSpent(block);
        };
        if (known || stale) {
            return this;
        }
        Set<Block> more = EnumSet.copyOf(heads);
        more.add(block);
        List<Block> order = flaw == Flaw.ORDER_FROM_STAGING && byOrder.contains(block) ? byOrder : last(block);
        String wrong = LEDGER.indexOf(block) < LEDGER.indexOf(head) ? "the head goes back from " + head : "";
        return new PublishingModel(flaw, order, more, block, tip, wrong);
    }

    private boolean isSpent(Block block) {
        return heads.stream().flatMap(Block::andAncestors).anyMatch(block::equals);
    }

    private List<Block> reachableTips() {
        List<Block> newer = head.andAncestors()
                .filter(block -> byOrder.indexOf(block) > byOrder.indexOf(tip))
                .toList();
        return newer.reversed().stream()
                .limit(flaw == Flaw.ONE_SUCCESSOR_IMPORTED ? 1 : newer.size())
                .filter(block -> heads.contains(block) || flaw == Flaw.STAGED_MAY_BE_TIP)
                .toList();
    }

    private List<Block> last(Block block) {
        List<Block> order = new ArrayList<>(byOrder);
        order.remove(block);
        order.add(block);
        return order;
    }

    @Override
    public Optional<String> violation() {
        if (!broken.isEmpty()) {
            return Optional.of(broken);
        }
        boolean stuck = tip != head && reachableTips().isEmpty();
        return stuck ? Optional.of("the tip cannot reach the head") : Optional.empty();
    }

    @Override
    public long fingerprint() {
        long order = byOrder.stream().mapToLong(Block::ordinal).reduce(1, (code, block) -> code << 4 | block);
        long were = heads.stream().mapToLong(block -> 1L << block.ordinal()).sum();
        return StateExplorer.mix(order, were, head.ordinal(), tip.ordinal(), broken.length());
    }
}
