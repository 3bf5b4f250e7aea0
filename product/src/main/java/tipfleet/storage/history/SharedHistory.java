package tipfleet.storage.history;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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
import tipfleet.storage.search.PeerSearch;
import tipfleet.storage.search.RemoteSearch;
import tipfleet.storage.search.SingleFlight;

/** Searches a replica's sealed history: on its disk, at the owners, and in the archive. Any thread may use it. {@link HistoryJobs} keeps it. */
public final class SharedHistory {
    final LocalRuns local;
    final ArchivedRuns archived;
    final ArchivedCatalogs catalogs;
    final Supplier<Catalog> adopted;
    final HistoryPressure pressure;
    final HistoryTiming timing;

    private final RemoteSearch remote;
    private volatile Duties duties = Duties.UNKNOWN;

    public SharedHistory(
            LocalRuns local,
            ArchivedRuns archived,
            ArchivedCatalogs catalogs,
            Supplier<Catalog> adopted,
            PeerSearch peers,
            HistoryPressure pressure,
            HistoryTiming timing) {
        this.local = local;
        this.archived = archived;
        this.catalogs = catalogs;
        this.adopted = adopted;
        this.pressure = pressure;
        this.timing = timing;
        remote = new RemoteSearch(
                local,
                archived,
                catalogs,
                timing,
                new SingleFlight(peers),
                () -> pressure.refillUrgent || pressure.isBehind(),
                pressure::isOutgrown);
    }

    public void assign(Duties assigned) {
        duties = assigned;
    }

    public Duties duties() {
        return duties;
    }

    /**
     * The whole answer to a search of sealed heights. If it is not on this disk, this throws {@code NotCoveredException},
     * or waits as {@code SlowReads} allows.
     */
    public List<RunEntry> search(Search search, Shards shards) {
        List<RunEntry> here = new ArrayList<>();
        long next = local.search(search, shards, here);
        List<RunEntry> found =
                search.range().contains(next) ? remote.finish(search, new Findings(here, next), duties) : here;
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
        return remote.readArchiveLately();
    }
}
