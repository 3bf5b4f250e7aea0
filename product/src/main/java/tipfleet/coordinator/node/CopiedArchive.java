package tipfleet.coordinator.node;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.coordinator.raft.RecoveryArchive.Founder;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.GenerationStart;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.UnclaimedArchiveException;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.catalog.ArchivedLog;
import tipfleet.storage.catalog.LogGapException;

/**
 * Fits an archive's history to the chain that a generation is about to begin with. A copy of a live archive is no snapshot, and
 * records may have stopped while sealing went on, so catalogs may be later than that chain. They name blocks that the ledger may now
 * replace, and they would hide every new catalog. They also prove that later tips were served, so only a restore deletes them.
 * Only a restore {@linkplain ArchiveBinding claims} a backup, too.
 */
final class CopiedArchive {
    private static final Logger LOG = LoggerFactory.getLogger(CopiedArchive.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private CopiedArchive() {}

    /** Says why no generation may begin with that chain, if none may. It then changes nothing. */
    static Optional<String> fit(Archive archive, Chain seed, Founder founder) throws IOException {
        ArchiveBinding binding = new ArchiveBinding(archive);
        if (!binding.needsClaim(seed)) {
            return fitCatalogs(archive, seed, founder);
        } else if (!founder.restoring()) {
            return Optional.ofNullable(new UnclaimedArchiveException(archive).getMessage());
        }
        Optional<String> objection = binding.refusal(seed);
        objection = objection.isPresent() ? objection : fitCatalogs(archive, seed, founder);
        if (objection.isEmpty()) {
            binding.claim();
        }
        return objection;
    }

    private static Optional<String> fitCatalogs(ObjectStore archive, Chain seed, Founder founder) throws IOException {
        List<ArchivedCatalogs.Listed> catalogs = new ArchivedCatalogs(archive, seed).list();
        List<ArchivedCatalogs.Listed> later = catalogs.stream()
                .takeWhile(catalog -> catalog.settledCount() > seed.settledCount())
                .toList();
        if (!founder.restoring()) {
            return later.stream()
                    .findFirst()
                    .map(_ ->
                            "the archive has sealed later blocks than any node or replica that answered knows of. Start the"
                                    + " replicas, or give those blocks up with `tipfleet restore`");
        }
        long sealed = catalogs.stream()
                .skip(later.size())
                .filter(catalog -> catalog.stamp().isOf(seed))
                .mapToLong(ArchivedCatalogs.Listed::settledCount)
                .findFirst()
                .orElse(0);
        try {
            // The later catalogs are about to go, so their runs do not count.
            new ArchivedLog(archive, seed).requirePagesFrom(Math.max(sealed, heldByReplicas(seed, founder)));
        } catch (LogGapException e) {
            return Optional.of(e.getMessage()
                    + ", so no replica could start from it. Start a replica whose folder has those entries,"
                    + " or copy the archive again as the manual says. If a replica has only heard"
                    + " of later blocks than the archive has, give those up by stopping it and emptying its folder");
        }
        for (ArchivedCatalogs.Listed catalog : later) {
            LOG.warn("deleting {}, which is later than the tip that is restored", catalog.key());
            archive.delete(catalog.key(), TIMEOUT);
        }
        return Optional.empty();
    }

    /** How many of the seed's settled entries a replica that answered can supply. */
    private static long heldByReplicas(Chain seed, Founder founder) {
        return founder.replicasChains().stream()
                .mapToLong(offer ->
                        GenerationStart.sharedAmongFirst(offer.heldEntries(), StateEncoding.chain(offer.chain()), seed))
                .max()
                .orElse(0);
    }
}
