package tipfleet.storage.parity;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.UnreadableObjectException;
import tipfleet.storage.run.HeightRange;

/**
 * Reads parity back, and writes what is lacking. A bad object is deleted last of all, once every block that it may name has been read back
 * and is in a sound stripe. Until then it may be the only way to one of them.
 */
public final class ParityScrub {
    /** Gives the entries of all sealed blocks of those heights, abandoned tips too. */
    @FunctionalInterface
    public interface Neighbours {
        List<Settled> within(HeightRange heights) throws IOException;
    }

    /** How much a check read, and whether it met a bad parity object. */
    public record Result(long bytes, boolean mended) {}

    /** What is known of the objects that one check has read. */
    private static final class Survey {
        final Set<String> read = new HashSet<>();
        final Set<BlockInfo> covered = new HashSet<>();
        final List<String> damaged = new ArrayList<>();

        @Nullable
        UnreadableObjectException doubt;

        long bytes;
    }

    private final ObjectStore archive;
    private final ArchivedParity parity;
    private final Neighbours neighbours;
    private final ProtectedBlocks.Originals originals;
    private final ScratchFiles scratch;

    public ParityScrub(
            ObjectStore archive, Neighbours neighbours, ProtectedBlocks.Originals originals, ScratchFiles scratch) {
        this.archive = archive;
        this.neighbours = neighbours;
        this.originals = originals;
        this.scratch = scratch;
        parity = new ArchivedParity(archive, Long.MAX_VALUE);
    }

    /**
     * Checks the parity of those blocks. A stripe that is damaged or gone had other blocks too, so it protects all that may have been in it.
     *
     * @throws UnreadableObjectException if the check must be made again
     */
    public Result check(List<BlockInfo> sealed) throws IOException {
        Survey survey = new Survey();
        read(sealed, survey);
        List<String> damaged = List.copyOf(survey.damaged);
        if ((!damaged.isEmpty() || !survey.covered.containsAll(sealed)) && protectAround(sealed, damaged, survey)) {
            deleteIfStillDamaged(damaged);
        }
        if (survey.doubt != null) {
            throw survey.doubt;
        }
        return new Result(survey.bytes, !damaged.isEmpty());
    }

    private void read(List<BlockInfo> blocks, Survey survey) throws IOException {
        for (String key : parity.near(blocks)) {
            try {
                if (survey.read.add(key)) {
                    parity.readBack(key)
                            .ifPresentOrElse(
                                    stripe -> {
                                        survey.covered.addAll(stripe.blocks());
                                        survey.bytes += stripe.longestBytes();
                                    },
                                    () -> survey.damaged.add(key));
                }
            } catch (UnreadableObjectException e) {
                survey.doubt = e;
            }
        }
    }

    /** Returns false if a block is lost. */
    private boolean protectAround(List<BlockInfo> sealed, List<String> damaged, Survey survey) throws IOException {
        HeightRange checked = HeightRange.of(sealed);
        HeightRange reach = new HeightRange(checked.first() - Stripe.MOST_BLOCKS, checked.last() + Stripe.MOST_BLOCKS);
        List<BlockInfo> named = new ArrayList<>(sealed);
        for (String key : damaged) {
            reach = reach.span(Stripe.heights(key).orElseThrow());
            named.addAll(Parallel.filter(
                    parity.stripe(key).map(Stripe::blocks).orElse(List.of()), Stripe.MOST_BLOCKS, this::isListed));
        }
        Map<Boolean, List<BlockInfo>> finalAndAbandoned = neighbours.within(reach).stream()
                .collect(Collectors.partitioningBy(
                        Settled::abandoned, Collectors.mapping(Settled::block, Collectors.toList())));
        boolean whole = true;
        for (List<BlockInfo> some : finalAndAbandoned.values()) {
            whole &= protect(some, survey);
        }
        return protect(named, survey) && whole;
    }

    private boolean protect(List<BlockInfo> blocks, Survey survey) throws IOException {
        read(blocks, survey);
        List<BlockInfo> bare = new ArrayList<>(blocks);
        bare.removeAll(survey.covered);
        survey.covered.addAll(bare);
        survey.bytes += bare.stream().mapToLong(BlockInfo::sizeBytes).sum();
        return new ProtectedBlocks(archive).protect(bare, originals, scratch);
    }

    /** A header may also name blocks of a history that the fleet has left. They count while the archive has them. */
    private boolean isListed(BlockInfo block) throws IOException {
        return !new ArchivedBlocks(archive)
                .versions(block.hash(), ArchivedParity.TIMEOUT)
                .isEmpty();
    }

    /** The new stripe may have the old one's key. */
    private void deleteIfStillDamaged(List<String> keys) throws IOException {
        for (String key : keys) {
            if (parity.readBack(key).isEmpty()) {
                archive.delete(key, ArchivedParity.TIMEOUT);
            }
        }
    }
}
