package tipfleet.ingest.feed;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tipfleet.protocol.chain.ServedMarks;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.archive.ArchivedRewinds;

/** Reads the marks that the chain has forgotten from the plans of the rewinds that left their blocks. Safe for any thread. */
final class LeftMarks {
    private final ArchivedRewinds plans;
    private final Map<Hash, List<ServedMarks.Change>> read = new ConcurrentHashMap<>();

    LeftMarks(ArchivedRewinds plans) {
        this.plans = plans;
    }

    /** Passes over a plan that the archive lacks, as after a restore from a backup. Throws if the archive is away. */
    ServedMarks addedTo(ServedMarks known) throws IOException {
        if (!known.mayHaveForgotten()) {
            return known;
        }
        List<ServedMarks.Change> older = new ArrayList<>();
        for (Hash plan : known.plans()) {
            if (!read.containsKey(plan)) {
                read.put(plan, plans.hasAnyCopy(plan) ? plans.get(plan).leftMarks() : List.of());
            }
            older.addAll(read.getOrDefault(plan, List.of()));
        }
        return known.recalling(older);
    }
}
