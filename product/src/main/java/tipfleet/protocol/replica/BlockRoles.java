package tipfleet.protocol.replica;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.chain.Settled;

/**
 * What blocks are to a chain, as far as that decides their claim to a replica's disk. The tip needs every block that is not listed here.
 *
 * @param ahead those on the head's branch beyond the next tip
 * @param abandoned the served blocks that the ledger has left
 * @param lost those that the ledger left before they were served, oldest first. The ledger may return to them
 * @param staged children before their parents
 */
public record BlockRoles(
        Set<BlockInfo> ahead, Set<BlockInfo> abandoned, SequencedSet<BlockInfo> lost, SequencedSet<BlockInfo> staged) {
    public static final BlockRoles NONE = of(Chain.EMPTY, Chain.EMPTY);

    /** Takes the newest chain and the one on the replica's disk, which may have served a block that the newest has not. */
    public static BlockRoles of(Chain chain, Chain remembered) {
        List<Registered> headBranch = chain.headBranch();
        int needed =
                chain.successors().stream().findFirst().map(headBranch::indexOf).orElse(headBranch.size()) + 1;
        Set<BlockInfo> abandoned = new HashSet<>();
        SequencedSet<BlockInfo> lost = new LinkedHashSet<>();
        SequencedSet<BlockInfo> staged = new LinkedHashSet<>();
        chain.recentSettled().stream().filter(Settled::abandoned).forEach(entry -> abandoned.add(entry.block()));
        chain.blocks().forEach(entry -> (entry.served() ? abandoned : lost).add(entry.block()));
        chain.staged().reversed().forEach(entry -> staged.add(entry.block()));
        lost.removeAll(remembered.served());
        staged.removeAll(remembered.served());
        Stream.concat(chain.tipBranch().stream(), headBranch.stream()).forEach(entry -> {
            abandoned.remove(entry.block());
            lost.remove(entry.block());
        });
        return new BlockRoles(
                headBranch.stream().skip(needed).map(Registered::block).collect(Collectors.toSet()),
                abandoned,
                lost,
                staged);
    }

    /** Those that were never served and are off the head's branch, in the order in which they give way. Any may be a post's second copy. */
    public List<BlockInfo> side() {
        return Stream.concat(lost.stream(), staged.stream()).toList();
    }

    /** Whether nothing waits for this block yet. */
    public boolean isOptional(BlockInfo block) {
        return ahead.contains(block) || isSide(block);
    }

    /** Whether it was never served, and is off the head's branch. */
    public boolean isSide(BlockInfo block) {
        return lost.contains(block) || staged.contains(block);
    }

    /** What the tip needs, then abandoned tips, and then the optional blocks. */
    public Comparator<BlockInfo> mostUrgentFirst() {
        return Comparator.comparing(this::isOptional).thenComparing(abandoned::contains);
    }
}
