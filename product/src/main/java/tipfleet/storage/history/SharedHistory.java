package tipfleet.storage.history;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.ReadMeter;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryPressure;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.parts.LocalRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.Search;
import tipfleet.storage.search.Findings;
import tipfleet.storage.search.HistorySearch;
import tipfleet.storage.search.NeedSource;

/** Searches a replica's sealed history: on its disk, at the owners, and in the archive. Any thread may use it. {@link HistoryJobs} keeps it. */
public final class SharedHistory {
    final LocalRuns local;
    final ArchivedRuns archived;
    final ArchivedCatalogs catalogs;
    final Supplier<Catalog> adopted;
    final HistoryPressure pressure;
    final HistoryTiming timing;

    private final HistorySearch searches;
    private volatile Duties duties = Duties.UNKNOWN;

    public SharedHistory(
            LocalRuns local,
            ArchivedRuns archived,
            ArchivedCatalogs catalogs,
            Supplier<Catalog> adopted,
            NeedSource own,
            IntSupplier branch,
            HistoryPressure pressure,
            HistoryTiming timing) {
        this.local = local;
        this.archived = archived;
        this.catalogs = catalogs;
        this.adopted = adopted;
        this.pressure = pressure;
        this.timing = timing;
        searches = new HistorySearch(local, archived, catalogs, timing, own, branch, pressure::isOutgrown);
    }

    public void assign(Duties assigned) {
        duties = assigned;
    }

    public Duties duties() {
        return duties;
    }

    /** The whole answer to a search of sealed heights. What is not on this disk is a need of the present query. */
    public List<RunEntry> search(Search search, Shards shards) {
        List<RunEntry> found = searches.find(search, shards, duties);
        ReadMeter.charge((1L + found.size()) * ReadMeter.ENTRY_BYTES);
        return found;
    }

    /** Answers a peer from this disk alone, as far down as it can. */
    public Findings searchHere(Search search) {
        Catalog catalog = adopted.get();
        List<RunEntry> found = new ArrayList<>();
        return new Findings(
                found, catalog.top() == null ? search.range().start() : local.search(search, catalog.shards(), found));
    }

    /** Deletes the parts that were cut from blocks above that height, which nothing vouches for after a skip or a rewind. */
    public void dropAbove(long height) throws IOException {
        local.deleteAbove(height);
    }

    public long cachedBytes() {
        return local.bytes();
    }

    public long damagedParts() {
        return local.damagedCount();
    }

    boolean readArchiveLately() {
        return searches.readArchiveLately();
    }
}
