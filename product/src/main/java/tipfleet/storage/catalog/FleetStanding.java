package tipfleet.storage.catalog;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Terms;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.GenerationStart;
import tipfleet.protocol.chain.LogHash;
import tipfleet.protocol.chain.LogStamp;
import tipfleet.protocol.chain.Settled;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.RecoveryKeys;
import tipfleet.storage.catalog.LogWitness.Testimony;
import tipfleet.storage.run.Catalog;

/**
 * What history's work must know of the coordinator. A replica that is cut off may be of a history that a restore has ended, and it
 * cannot tell the restored archive from one that was merely put back. Any thread may use it.
 */
public final class FleetStanding {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private record Heard(Chain chain, BooleanSupplier leased, LogWitness peers, boolean alone, int branch) {}

    private final ObjectStore archive;
    private final Function<Settled, Testimony> disk;

    /** Catalogs of an ended history, which are too costly to examine at every listing. */
    private final Set<Catalog> refuted = ConcurrentHashMap.newKeySet();

    /** Until it is told of a chain, a store takes up no catalog and publishes none. */
    private volatile Heard heard = new Heard(Chain.EMPTY, () -> false, LogWitness.NONE, false, 0);

    public FleetStanding(ObjectStore archive, Function<Settled, Testimony> disk) {
        this.disk = disk;
        this.archive = archive;
    }

    /** Takes the newest chain with which the store agrees, and the means to ask whether a leader's lease is in force. */
    public void follow(Chain chain, BooleanSupplier leased, LogWitness peers) {
        heard = new Heard(
                chain,
                leased,
                peers,
                false,
                new LogStamp(Terms.generation(chain.version()), chain.settledCount()).branch(chain));
    }

    /** Makes the store the whole fleet, with no coordinator, as in a benchmark. */
    public void standAlone() {
        heard = new Heard(Chain.EMPTY, () -> true, LogWitness.NONE, true, 0);
    }

    public Chain chain() {
        return heard.chain();
    }

    /**
     * Whether runs are named for their content. Every generation that a restore founds has a lineage. One of release 0.5.0 keeps that
     * release's names while it lasts, as release 0.6.0 does.
     */
    public boolean namesContent() {
        return heard.alone() || !chain().lineage().isEmpty();
    }

    /** Whether a leader vouches that the chain is current. */
    boolean isLeased() {
        return !heard.alone() && heard.leased().getAsBoolean();
    }

    /** The generation of the last rewind, or 0. */
    public int branch() {
        return heard.branch();
    }

    /** Whether a rewind went back to that entry. A catalog may end there, so every replica's segment must. */
    public boolean wasRewoundTo(Settled entry) {
        return branch() != 0
                && chain().rewinds().stream().anyMatch(each -> each.base().equals(entry));
    }

    /** A catalog from after a rewind has truncated runs, which a reader that is unaware of it would take for replaced ones. */
    LogStamp stamp(long settledCount) {
        return new LogStamp(
                Math.max(branch(), LogStamp.of(chain(), settledCount).generation()), settledCount);
    }

    /** Whether the chain has so many entries. Nothing would tell this replica if a restore took later ones back. */
    boolean hasSettled(long count) {
        return heard.alone() || count <= chain().settledCount();
    }

    /** Whether the catalog's log hash, its imports or its last entry show this replica that it is of another history. */
    boolean disowns(Catalog catalog) {
        return (catalog.logHash() != null && catalog.logHash().isRefutedBy(chain()))
                || ImportedRuns.contradict(catalog, chain().past())
                || (catalog.top() != null && denies(catalog.top()));
    }

    /** Whether this replica knows that a final block's entry is of another history. */
    boolean denies(Settled entry) {
        return ownTestimony(entry) == Testimony.DENIES;
    }

    /** The hash of the first entries of the fleet's log, if it can be told. It may wait for the archive. */
    @Nullable
    LogHash logHash(long count) throws IOException {
        return chain().logHash() == null ? null : new ArchivedLog(archive, chain()).hash(count);
    }

    /** Whether the chain does not name the stamp's generation, and the catalog has entries that the coordinator, in touch as it is, has not settled. */
    boolean isAhead(LogStamp stamp) {
        return !GenerationStart.lastGenerations(chain()).contains(stamp.generation())
                && !hasSettled(stamp.settledCount())
                && heard.leased().getAsBoolean();
    }

    /** Whether a store may take up that catalog. It may wait for peers and the archive. */
    boolean believes(LogStamp stamp, Catalog catalog) throws IOException {
        Settled top = catalog.top();
        if (top == null || isProof(stamp)) {
            return true;
        } else if (!hasSettled(catalog.settledCount())) {
            return false;
        }
        LogHash fleets = logHash(catalog.settledCount());
        if (catalog.logHash() == null && chain().logHash() != null) {
            return fleets != null && holds(catalog, fleets);
        }
        // Pages that were put back can spoil the comparison, so only a match settles it.
        return (fleets != null && fleets.equals(catalog.logHash())) || isVouchedFor(top);
    }

    /** Whether the catalog's block records in the archive have that hash. It reads them all. */
    private boolean holds(Catalog catalog, LogHash hash) throws IOException {
        LogHash held = refuted.contains(catalog)
                ? null
                : RecordedEntries.inArchive(archive).hash(catalog);
        if (held != null && !held.equals(hash)) {
            refuted.add(catalog);
        }
        return hash.equals(held);
    }

    /** Puts a catalog's last entry to whoever knows the log. If nobody does, the archive's log must lead from it to the chain. */
    private boolean isVouchedFor(Settled top) throws IOException {
        Testimony own = ownTestimony(top);
        Testimony best = own == Testimony.CANNOT_SAY ? heard.peers().about(top) : own;
        return best == Testimony.CANNOT_SAY
                ? new ArchivedLog(archive, chain()).goesOnFrom(top)
                : best == Testimony.CONFIRMS;
    }

    /** A restore by release 0.5.0 left no trace, and could use a number again. So only a generation that a later release founded counts. */
    boolean isProof(LogStamp stamp) {
        return chain().lineage().stream().anyMatch(start -> start.generation() == stamp.generation());
    }

    private Testimony ownTestimony(Settled entry) {
        return chain().recentSettled().stream()
                .filter(remembered -> remembered.sequence() == entry.sequence())
                .findFirst()
                .map(remembered -> Testimony.of(remembered.equals(entry)))
                .orElseGet(() -> entry.sequence() < 0 ? Testimony.CANNOT_SAY : disk.apply(entry));
    }

    void requireRightToPublish() throws IOException {
        String objection = objectionToPublishing();
        if (objection != null) {
            throw new IOException("no catalog is published, since " + objection);
        }
    }

    /** The lease covers a restore that has written no record yet, and the record covers old coordinators that run on. */
    @Nullable
    public String objectionToPublishing() throws IOException {
        Heard now = heard;
        if (now.alone()) {
            return null;
        }
        for (String newest : RecoveryKeys.RECORDS.newest(archive, 1, TIMEOUT)) {
            if (ArchiveKeys.recordPosition(newest).generation()
                    > Terms.generation(now.chain().version())) {
                return "the archive is in use by a later generation";
            }
        }
        return now.leased().getAsBoolean() ? null : "this replica is cut off from the coordinator";
    }
}
