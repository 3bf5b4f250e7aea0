package tipfleet.storage.catalog;

import java.io.IOException;
import java.util.List;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.LogHash;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.Resources;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.TaskStep;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.LocalPart;
import tipfleet.storage.parts.LocalRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.PartReader;
import tipfleet.storage.run.SizedRun;

/**
 * Gives a {@link LogHash} to a catalog that lacks one, as those of format 1 do. Each replica works it out from its own block records.
 * Once the chain has the hash too, one of them publishes it, even if the ledger is quiet. One thread owns it.
 */
public final class CatalogUpgrade {
    private final LocalRuns local;
    private final RecordedEntries archived;
    private final ArchivedCatalogs catalogs;

    private LogHash hash = LogHash.EMPTY;
    private long hashedHeight = -1;

    public CatalogUpgrade(LocalRuns local, ObjectStore archive, ArchivedCatalogs catalogs) {
        this.local = local;
        this.catalogs = catalogs;
        archived = RecordedEntries.inArchive(archive);
    }

    public TaskStep step(Catalog adopted, Duties duties) throws IOException {
        if (catalogs.level() == FeatureLevel.BASE || adopted.top() == null || !duties.areKnown()) {
            return TaskStep.IDLE;
        } else if (adopted.logHash() == null) {
            return hashNextRun(adopted);
        }
        hash = adopted.logHash();
        hashedHeight = adopted.topHeight();
        // An imported past alone has no entry to hash.
        if (duties.turn(0) == 0 && adopted.settledCount() > 0 && catalogs.awaitsLogHash()) {
            catalogs.publish(adopted);
        }
        return TaskStep.IDLE;
    }

    private TaskStep hashNextRun(Catalog adopted) throws IOException {
        RecordedEntries own = this::entries;
        for (SizedRun each : adopted.runs(Indexes.BLOCKS)) {
            if (each.run().last() > hashedHeight) {
                hash = own.extend(hash, each.run(), adopted.shards());
                hashedHeight = each.run().last();
                return TaskStep.WORKED;
            }
        }
        if (hash.count() != adopted.settledCount()) {
            throw new IOException(
                    "the block records have " + hash.count() + " of the " + adopted.settledCount() + " sealed entries");
        }
        catalogs.learn(adopted.withLogHash(hash));
        return TaskStep.IDLE;
    }

    /** This disk comes first, since the archive may have been put back. */
    private List<Settled> entries(Part part, Shards shards) throws IOException {
        try (Resources open = new Resources()) {
            LocalPart file = local.get(part);
            PartReader reader = file != null && local.verify(file, shards) ? file.openForScan(shards, open) : null;
            return reader == null ? archived.in(part, shards) : reader.settled();
        }
    }
}
