package tipfleet.serving.importing;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.BlockInfo;

/**
 * Reads only the indexes of blocks that a returning replica has missed, which are 3% of their bytes. With whole files, an empty one would have to
 * outrun the ledger by up to 2 GB before it served. The importer's thread owns it.
 */
final class Borrower {
    private static final Logger LOG = LoggerFactory.getLogger(Borrower.class);

    /** An index takes five reads in a row, so an empty zone of 133 makes some 15,000 a second for three seconds. */
    private static final int AT_ONCE = 4;

    private final Function<BlockInfo, CompletableFuture<Void>> archive;
    private final Set<BlockInfo> running = new HashSet<>();
    private final Set<BlockInfo> leftToPeers = new HashSet<>();
    private List<BlockInfo> wanted = List.of();

    /** {@code archive} has the store borrow a block. Its result is completed on the importer's thread. */
    Borrower(Function<BlockInfo, CompletableFuture<Void>> archive) {
        this.archive = archive;
    }

    /** Takes the missing blocks that may be borrowed, most urgent first. Returns those that need no download. */
    Set<BlockInfo> want(List<BlockInfo> missing) {
        wanted = missing;
        leftToPeers.retainAll(missing);
        Set<BlockInfo> taken = new HashSet<>(missing);
        taken.removeAll(leftToPeers);
        for (BlockInfo block : missing) {
            if (taken.contains(block) && running.size() < AT_ONCE && running.add(block)) {
                var _ = archive.apply(block).whenComplete((_, failure) -> {
                    running.remove(block);
                    if (failure != null) {
                        // The others would probably fail too, each after a wait of its own.
                        leftToPeers.addAll(wanted);
                        LOG.info("cannot read the index of block {} in the archive: {}", block, failure.getMessage());
                    }
                });
            }
        }
        return taken;
    }
}
