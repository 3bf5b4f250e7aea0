package tipfleet.storage.history;

import java.io.IOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import tipfleet.protocol.Terms;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Settled;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.RecoveryKeys;
import tipfleet.storage.run.Catalog;

/**
 * What history's work must know of the coordinator. A replica that is cut off may be of a history that a restore has ended, and it
 * cannot tell the restored archive from one that was merely put back. Any thread may use it.
 */
public final class FleetStanding {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** A store that is told of no chain is the whole fleet, as in a benchmark. */
    private record Heard(int generation, long settledCount, boolean hasLineage, BooleanSupplier leased) {}

    private final ObjectStore archive;
    private final Predicate<Settled> contradicts;
    private volatile Heard heard = new Heard(Integer.MAX_VALUE, Long.MAX_VALUE, true, () -> true);

    FleetStanding(ObjectStore archive, Predicate<Settled> contradicts) {
        this.contradicts = contradicts;
        this.archive = archive;
    }

    /** Takes the newest chain with which the store agrees, and the means to ask whether a leader's lease is in force. */
    public void follow(Chain chain, BooleanSupplier leased) {
        heard = new Heard(
                Terms.generation(chain.version()),
                chain.settledCount(),
                !chain.lineage().isEmpty(),
                leased);
    }

    /**
     * Whether runs are named for their content. Every generation that a restore founds has a lineage. One of release 0.5.0 keeps that
     * release's names while it lasts, so that old and new replicas share the work of each run.
     */
    boolean namesContent() {
        return heard.hasLineage();
    }

    /** Whether the chain has so many entries. Nothing would tell this replica if a restore took later ones back. */
    boolean hasSettled(long count) {
        return count <= heard.settledCount();
    }

    /** Whether the catalog ends with an entry that this replica knows to be of another history. */
    boolean disowns(Catalog catalog) {
        return catalog.top() != null && contradicts.test(catalog.top());
    }

    /** The lease covers a restore that has written no record yet, and the record covers old coordinators that run on. */
    void requireRightToPublish() throws IOException {
        Heard now = heard;
        for (String newest : RecoveryKeys.RECORDS.newest(archive, 1, TIMEOUT)) {
            if (ArchiveKeys.recordPosition(newest).generation() > now.generation()) {
                throw new IOException("no catalog is published, since the archive is in use by a later generation");
            }
        }
        if (!now.leased().getAsBoolean()) {
            throw new IOException("no catalog is published while this replica is cut off from the coordinator");
        }
    }
}
