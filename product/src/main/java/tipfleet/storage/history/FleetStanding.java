package tipfleet.storage.history;

import java.io.IOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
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

    private record Heard(Chain chain, BooleanSupplier leased) {}

    private final ObjectStore archive;
    private final Predicate<Settled> contradicts;

    /** A store that is told of no chain is the whole fleet, as in a benchmark. */
    private volatile @Nullable Heard heard;

    FleetStanding(ObjectStore archive, Predicate<Settled> contradicts) {
        this.contradicts = contradicts;
        this.archive = archive;
    }

    /** Takes the newest chain with which the store agrees, and the means to ask whether a leader's lease is in force. */
    public void follow(Chain chain, BooleanSupplier leased) {
        heard = new Heard(chain, leased);
    }

    Chain chain() {
        Heard now = heard;
        return now == null ? Chain.EMPTY : now.chain();
    }

    /**
     * Whether runs are named for their content. Every generation that a restore founds has a lineage. One of release 0.5.0 keeps that
     * release's names while it lasts, so that old and new replicas share the work of each run.
     */
    boolean namesContent() {
        return heard == null || !chain().lineage().isEmpty();
    }

    /** Whether the chain has so many entries. Nothing would tell this replica if a restore took later ones back. */
    boolean hasSettled(long count) {
        return heard == null || count <= chain().settledCount();
    }

    /** Whether the catalog ends with an entry that this replica knows to be of another history. */
    boolean disowns(Catalog catalog) {
        return catalog.top() != null && contradicts.test(catalog.top());
    }

    void requireRightToPublish() throws IOException {
        String objection = objectionToPublishing();
        if (objection != null) {
            throw new IOException("no catalog is published, since " + objection);
        }
    }

    /** The lease covers a restore that has written no record yet, and the record covers old coordinators that run on. */
    @Nullable
    String objectionToPublishing() throws IOException {
        Heard now = heard;
        if (now == null) {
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
