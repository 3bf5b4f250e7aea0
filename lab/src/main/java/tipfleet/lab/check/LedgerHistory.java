package tipfleet.lab.check;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tipfleet.lab.record.Fault;
import tipfleet.lab.record.Publication;
import tipfleet.lab.record.ReportedBlock;
import tipfleet.protocol.ledger.Hash;

/**
 * The blocks in the order in which the ledger published them. "Older" means earlier in this order. That covers
 * ancestors and abandoned branches alike, and owes nothing to what the fleet says of itself. A block that was only
 * ever staged has no place in the order: the ledger never stood on it.
 */
final class LedgerHistory {
    /** A published block; {@code accepted} is {@link Fault#NEVER} if the feed never said so. */
    record Published(int order, ReportedBlock name, Hash parent, long offered, long accepted) {}

    private final List<Published> blocks;
    private final long[] abandonedAt;
    private final Map<Hash, Published> byHash = new HashMap<>();
    private final Map<ReportedBlock, Hash> parents = new HashMap<>();

    LedgerHistory(List<Publication> publications) {
        Map<Hash, Publication> offers = new LinkedHashMap<>();
        Map<Hash, Long> acceptances = new HashMap<>();
        for (Publication publication : publications.stream()
                .sorted(Comparator.comparingLong(Publication::atMicros))
                .toList()) {
            parents.put(publication.block(), publication.parent());
            if (publication.staged()) {
                continue;
            }
            offers.putIfAbsent(publication.block().hash(), publication);
            if (publication.stage() == Publication.Stage.ACCEPTED) {
                acceptances.putIfAbsent(publication.block().hash(), publication.atMicros());
            }
        }
        offers.forEach((hash, offer) -> byHash.put(
                hash,
                new Published(
                        byHash.size(),
                        offer.block(),
                        offer.parent(),
                        offer.atMicros(),
                        acceptances.getOrDefault(hash, Fault.NEVER))));
        blocks = offers.keySet().stream().map(byHash::get).toList();

        abandonedAt = new long[blocks.size()];
        Arrays.fill(abandonedAt, Fault.NEVER);
        Deque<Published> standing = new ArrayDeque<>();
        for (Published block : blocks) {
            while (!standing.isEmpty() && !isOnChainOf(standing.element().name(), block.name())) {
                abandonedAt[standing.pop().order()] = block.offered();
            }
            standing.push(block);
        }
    }

    List<Published> blocks() {
        return blocks;
    }

    @Nullable
    Published find(ReportedBlock name) {
        Published block = byHash.get(name.hash());
        return block != null && block.name().equals(name) ? block : null;
    }

    /** The block's place in the order, or -1 if it was not published. */
    int order(ReportedBlock name) {
        Published block = find(name);
        return block == null ? -1 : block.order();
    }

    /** When a block that does not descend from this one was first offered, or {@link Fault#NEVER}. */
    long abandonedAt(Published block) {
        return abandonedAt[block.order()];
    }

    /** Whether the block was posted, but never as the head. */
    boolean isOnlyStaged(ReportedBlock block) {
        return parents.containsKey(block) && find(block) == null;
    }

    boolean isOnChainOf(ReportedBlock block, ReportedBlock descendant) {
        ReportedBlock walker = descendant;
        while (walker.height() > block.height() && parents.containsKey(walker)) {
            walker = new ReportedBlock(walker.height() - 1, parents.get(walker));
        }
        return walker.equals(block) && parents.containsKey(block);
    }
}
