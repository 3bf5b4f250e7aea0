package tipfleet.coordinator.node;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.ImportedPast;
import tipfleet.protocol.chain.LogHash;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveMarker;
import tipfleet.storage.archive.RecoveryKeys;
import tipfleet.storage.archive.UnclaimedArchiveException;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.catalog.ImportedRuns;
import tipfleet.storage.catalog.TwinRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.HeightRange;

/**
 * Keeps out the lost histories that no reader can recognise. Release 0.5.0 named runs alike whatever their content, and 0.7.0 recorded
 * no fingerprint of an import. So the archive is <i>bound</i> once, before {@link FeatureLevel#THREE} commits. From then on any other
 * store counts as away until a restore <i>claims</i> it, and only the claim must ask whose history it has. No block is read for either.
 *
 * <p>{@code BindingModel} checks the rule. Safe for any thread.
 */
public final class ArchiveBinding {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveBinding.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final int PARALLEL_READS = 16;

    private final Archive archive;

    public ArchiveBinding(Archive archive) {
        this.archive = archive.claimedOrNot();
    }

    /**
     * Marks the archive as that chain's, and returns the {@link Chain#oldImports} to raise the level with.
     *
     * @throws IOException if it cannot be bound yet, with the reason
     */
    public ImportedPast.@Nullable Import bind(Chain chain) throws IOException {
        if (archive.ownMarker(TIMEOUT).isCopy()) {
            throw new UnclaimedArchiveException(archive);
        } else if (TwinRuns.mayExist(chain)) {
            requireLogHash(chain);
        }
        ImportedPast.Import oldImports = chain.past() == null ? null : oldImports(chain, chain.past());
        archive.requireLevel(FeatureLevel.THREE, TIMEOUT);
        return oldImports;
    }

    /** Says why that chain's fleet may not go on with this store, even by a restore. */
    public Optional<String> objection(Chain chain) throws IOException {
        if (chain.level() < FeatureLevel.THREE
                || (!TwinRuns.mayExist(chain) && chain.oldImports() == null)
                || archive.ownMarker(TIMEOUT).isClaimed()) {
            return Optional.empty();
        }
        // A backup that was copied over the archive has left its record among the fleet's.
        List<String> keys = RecoveryKeys.RECORDS.all(archive, TIMEOUT);
        List<Optional<Chain>> records = Parallel.map(
                keys, PARALLEL_READS, key -> ArchiveRecords.read(archive, key).map(ArchiveRecords.Stored::chain));
        if (TwinRuns.mayExist(chain) && !all(records, recorded -> sharesOldRuns(recorded, chain))) {
            return Optional.of("may have what release 0.5.0 stored of a history that the fleet has left");
        }
        ImportedPast.Import bound = chain.oldImports();
        boolean hasOtherImport = bound != null
                && !all(records, recorded -> bound.equals(recorded.oldImports()))
                && new ArchivedCatalogs(archive)
                        .readEachSound(Long.MAX_VALUE).stream()
                                .anyMatch(catalog -> ImportedRuns.hasOtherThan(bound, catalog));
        return hasOtherImport ? Optional.of("has an import that is not the fleet's") : Optional.empty();
    }

    /** Whether that chain's fleet needs a restore before it may use this store. */
    boolean needsClaim(Chain chain) throws IOException {
        ArchiveMarker marker = archive.ownMarker(TIMEOUT);
        return marker.isCopy() || (chain.level() >= FeatureLevel.THREE && !marker.isClaimed());
    }

    /** Says why a restore may not {@link #claim} it, and what to do. */
    Optional<String> refusal(Chain chain) throws IOException {
        return objection(chain)
                .map(reason -> "the archive " + archive + " " + reason + ". Put another backup in an empty place. Or"
                        + " to go back to this one, empty every node's folder, and restore from it alone");
    }

    void claim() throws IOException {
        LOG.warn("claiming the backup in {} as the fleet's archive", archive);
        archive.claim(TIMEOUT);
    }

    /** The replicas publish a log hash only once they have replaced every run whose headers differ from their own. */
    private void requireLogHash(Chain chain) throws IOException {
        List<Catalog> catalogs = new ArchivedCatalogs(archive, chain).readEach();
        if (chain.logHash() == null
                || (!catalogs.isEmpty() && catalogs.stream().allMatch(each -> each.logHash() == null))) {
            throw new IOException("the replicas have yet to agree on the history that release 0.5.0 stored");
        }
    }

    /** Imports with a fingerprint came later, and so lie below those without. */
    private ImportedPast.@Nullable Import oldImports(Chain chain, ImportedPast past) throws IOException {
        long first =
                past.imports().stream().mapToLong(made -> made.lastHeight() + 1).reduce(past.firstHeight(), Math::max);
        if (first == past.ownFirstHeight()) {
            return null;
        }
        Catalog catalog = new ArchivedCatalogs(archive, chain).read();
        if (catalog.lowestHeight() > first) {
            throw new IOException("the archive lacks the imported blocks from " + first + " on");
        }
        return ImportedRuns.identify(catalog, new HeightRange(first, past.ownFirstHeight() - 1));
    }

    /** Whether the recorded chain has the same entries, or was written after the last restore that release 0.5.0 could have made. */
    private static boolean sharesOldRuns(Chain recorded, Chain chain) {
        LogHash hash = recorded.logHash();
        if (hash != null && hash.equals(LogHash.of(chain, hash.count()))) {
            return true;
        }
        return recorded.lineage().isEmpty()
                ? recorded.level() >= FeatureLevel.ONE
                        && chain.lineage().stream().limit(1).allMatch(first -> first.restore() == 0)
                : !Collections.disjoint(recorded.lineage(), chain.lineage());
    }

    /** A store with no record, or with a damaged one, shows nothing. */
    private static boolean all(List<Optional<Chain>> records, Predicate<Chain> test) {
        return !records.isEmpty()
                && records.stream().allMatch(each -> each.filter(test).isPresent());
    }
}
