package tipfleet.storage.store;

import java.util.ArrayList;
import java.util.List;
import tipfleet.protocol.chain.Settled;
import tipfleet.storage.catalog.LogWitness;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.LocalRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.RunKey;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.run.Search;
import tipfleet.storage.run.SettledRecord;

/** Says whether this disk shows that a final block's entry is in the fleet's log, or that it is not. Any thread may ask. */
record DiskWitness(WindowKeeper keeper, LocalRuns runs) implements LogWitness {
    @Override
    public Testimony about(Settled entry) {
        Window window = keeper.window();
        Catalog sealed = window.catalog();
        long height = entry.block().height();
        if (entry.sequence() >= sealed.settledCount()) {
            return window.settledFrom(entry.sequence()).stream()
                    .findFirst()
                    .map(ours -> Testimony.of(ours.equals(entry)))
                    .orElse(Testimony.CANNOT_SAY);
        } else if (height > sealed.topHeight()) {
            return Testimony.DENIES;
        }
        Search search =
                new Search(Indexes.BLOCKS, RunKey.ofHeight(sealed.shards(), height), ScanRange.down(height, height, 1));
        List<RunEntry> found = new ArrayList<>();
        return search.range().contains(runs.search(search, sealed.shards(), found))
                ? Testimony.CANNOT_SAY
                : Testimony.of(!found.isEmpty()
                        && entry.equals(
                                SettledRecord.decode(found.getFirst().value().array())));
    }
}
