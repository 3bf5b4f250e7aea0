package tipfleet.storage.catalog;

import java.io.IOException;
import java.time.Duration;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.GenerationStart;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.SortedRun;

/**
 * Guards the reads of runs that release 0.5.0 may have named. A backup from before a restore by that release can have a <i>twin</i> of
 * such a run: the same name with other content. No such backup has a catalog with a log hash, and none is published until the twins are gone.
 * So a read counts if the archive had such a catalog before it, and still has it afterwards. That last look also reads the marker, which
 * shows a backup that was copied over the archive. Any thread may use it.
 */
public final class TwinRuns implements ArchivedRuns.Voucher {
    private final ObjectStore archive;
    private final ArchivedCatalogs catalogs;
    private final FleetStanding standing;

    public TwinRuns(ObjectStore archive, ArchivedCatalogs catalogs, FleetStanding standing) {
        this.archive = archive;
        this.catalogs = catalogs;
        this.standing = standing;
    }

    /** A lineage begins at generation 0, unless release 0.5.0 settled the entries before its first start. */
    public static boolean mayExist(Chain chain) {
        GenerationStart first =
                chain.lineage().isEmpty() ? null : chain.lineage().getFirst();
        return chain.version() != 0 && (first == null || (first.parent() != 0 && first.settledCount() > 0));
    }

    @Override
    public boolean isNeededFor(SortedRun run) {
        return mayHaveTwin(run) && (!catalogs.isBeingUpgraded() || catalogs.level() >= FeatureLevel.THREE);
    }

    @Override
    public <T> T vouchedFor(SortedRun run, Duration timeout, ArchivedRuns.Read<T> read) throws IOException {
        if (!isNeededFor(run)) {
            return read.run();
        }
        String witness = catalogs.vettedKey();
        if (witness != null) {
            T result = read.run();
            if (archive.stat(witness, timeout).isPresent()) {
                return result;
            }
        }
        catalogs.glance();
        // As an ArchiveAwayException, it would get the part overwritten, and ForeignRuns needs it as evidence.
        throw new IOException("the archive's " + run + " may be of a history that the fleet has left");
    }

    private boolean mayHaveTwin(SortedRun run) {
        Chain chain = standing.chain();
        if (chain.logHash() == null || !mayExist(chain)) {
            return false;
        }
        long offset = run.storedLast() - catalogs.newest().firstHeight();
        return offset >= 0
                && (chain.lineage().isEmpty()
                        || offset < chain.lineage().getFirst().settledCount())
                && run.format().isFiltered()
                && Indexes.STANDARD.at(FeatureLevel.BASE).all().contains(run.kind());
    }
}
