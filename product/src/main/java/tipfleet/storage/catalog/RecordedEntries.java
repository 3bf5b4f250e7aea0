package tipfleet.storage.catalog;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.LogHash;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/** Reads the entries of the settled log that runs of block records hold, in no particular order. */
@FunctionalInterface
interface RecordedEntries {
    /** Those in one part. */
    List<Settled> in(Part part, Shards shards) throws IOException;

    static RecordedEntries inArchive(ObjectStore archive) {
        ArchivedRuns runs = new ArchivedRuns(archive);
        return (part, shards) -> {
            List<Settled> found = new ArrayList<>();
            runs.readEither(part, shards, reader -> found.addAll(reader.settled()));
            return found;
        };
    }

    /** Adds those entries of the run that the hash lacks. It must have all that come before the run's. */
    default LogHash extend(LogHash hash, SortedRun run, Shards shards) throws IOException {
        LogHash extended = hash;
        for (Part part : run.parts().toList()) {
            extended = extended.plus(in(part, shards).stream()
                    .filter(entry -> entry.sequence() >= hash.count())
                    .toList());
        }
        return extended;
    }

    /** The hash of the log that the catalog's runs really hold. Null if a part is missing or damaged. */
    default @Nullable LogHash hash(Catalog catalog) throws IOException {
        try {
            LogHash hash = LogHash.EMPTY;
            for (SizedRun each : catalog.runs(Indexes.BLOCKS)) {
                hash = extend(hash, each.run(), catalog.shards());
            }
            return hash;
        } catch (ArchivedRuns.MissingPartException | DamagedFileException e) {
            return null;
        }
    }
}
