package tipfleet.serving.importing;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.LogHash;
import tipfleet.protocol.chain.RewindPoint;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.replica.FolderProof;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.catalog.ArchivedLog;
import tipfleet.storage.catalog.ImportedRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.StoreRewind;

/**
 * Keeps a store out of use until a {@link FolderProof} and a {@link PastProof} hold. A replica whose folder is not the fleet's starts again on what is
 * sound of it, and so does one whose coordinator loses entries while it runs: only a new start clears all that it has read. The
 * importer's thread owns it.
 */
public final class FolderGuard {
    private static final Logger LOG = LoggerFactory.getLogger(FolderGuard.class);
    private static final String LOST = "its settled blocks are of a history that the coordinator has lost";

    private final ObjectStore archive;
    private final LogReader log;
    private final Restart restart;
    private final BackgroundRead<Catalog> rebuildable;
    private final BackgroundRead<Archived> archivedPast;
    private final boolean hasSealed;
    private final BlockStore store;
    private boolean isHashConfirmed;
    private @Nullable FolderProof proof;
    private Chain last = Chain.EMPTY;

    /** The newest chain for which the folder's imported blocks are known to be sound. */
    private Chain pastProved;

    private boolean isPastUndone;
    private boolean restarting;
    private @Nullable String trouble;

    private record Archived(Catalog catalog, Chain chain) {}

    /** Starts the replica again, on what that leaves of its folder. It must not block. */
    @FunctionalInterface
    public interface Restart {
        void after(StoreRewind rewind);
    }

    FolderGuard(BlockStore store, Chain own, ObjectStore archive, LogReader log, Executor importer, Restart restart) {
        this.archive = archive;
        this.log = log;
        this.store = store;
        this.restart = restart;
        long sealed = store.inventory().sealedCount();
        hasSealed = store.sealedCatalog().top() != null;
        pastProved = own;
        proof = new FolderProof(own, sealed, store.comparableEntries());
        rebuildable = new BackgroundRead<>(importer, Duration.ofSeconds(1), _ -> restart(StoreRewind.keeping(0), LOST));
        archivedPast = new BackgroundRead<>(importer, Duration.ofSeconds(1), found -> {
            isPastUndone = !ImportedRuns.areTheFleets(
                    store.sealedCatalog(), found.catalog(), found.chain().past());
            pastProved = isPastUndone ? pastProved : found.chain();
        });
    }

    boolean isProved() {
        return proof == null;
    }

    /** Why the last chain was not admitted, unless that will pass by itself in a moment. */
    @Nullable
    String trouble() {
        return trouble;
    }

    void learn(List<Settled> page) {
        if (proof != null) {
            proof.learn(page);
        }
    }

    /** Whether the store may be used with this chain. */
    boolean admits(Chain granted) {
        if (restarting || granted.version() == 0) {
            return false;
        }
        RewindPoint rewind = isProved() ? FolderProof.rewindOf(last, last.settledCount(), granted) : null;
        if (rewind != null) {
            follow(rewind);
            return false;
        } else if (isProved() && !last.rewinds().containsAll(granted.rewinds())) {
            // Its own log is short enough, but it may have read catalogs of the old branch.
            restart(StoreRewind.NONE, "the fleet has rewound");
            return false;
        } else if (!FolderProof.continues(granted, last) || (isProved() && isPastInDoubt(granted))) {
            restart(StoreRewind.NONE, "the coordinator may have lost blocks that it had settled");
            return false;
        }
        last = granted;
        boolean refuted = isHashRefuted(granted)
                || isPastUndone
                || ImportedRuns.contradict(store.sealedCatalog(), granted.past());
        if (proof != null) {
            FolderProof.Finding finding = proof.judge(granted);
            judge(refuted && !(finding instanceof FolderProof.Cut) ? new FolderProof.Differs(0) : finding, granted);
        } else if (refuted) {
            restart(StoreRewind.NONE, LOST);
        }
        boolean admitted = proof == null && !refuted;
        pastProved = admitted ? granted : pastProved;
        return admitted;
    }

    private boolean isPastInDoubt(Chain granted) {
        return PastProof.isNeeded(store.sealedCatalog(), pastProved, granted);
    }

    /** The hash of the sealed entries shows what no lineage does. It can be compared once the chain remembers all later entries. */
    private boolean isHashRefuted(Chain granted) {
        LogHash own = isHashConfirmed ? null : store.sealedCatalog().logHash();
        LogHash fleets = own == null ? null : LogHash.of(granted, own.count());
        isHashConfirmed |= fleets != null && fleets.equals(own);
        return fleets != null && !isHashConfirmed;
    }

    private void judge(FolderProof.Finding finding, Chain granted) {
        switch (finding) {
            case FolderProof.Proved _
            when isPastInDoubt(granted) -> {
                archivedPast.start(() -> new Archived(new ArchivedCatalogs(archive, granted).read(), granted));
                trouble = archivedPast.trouble() == null
                        ? null
                        : "cannot tell whether its imported blocks are of this history: " + archivedPast.trouble();
            }
            case FolderProof.Proved _ -> proof = null;
            case FolderProof.Cut(RewindPoint rewind) -> follow(rewind);
            case FolderProof.Needs(long sequence) -> {
                log.read(sequence, granted);
                trouble = log.trouble() == null
                        ? null
                        : "cannot tell whether its folder is of this history: " + log.trouble();
            }
            case FolderProof.Differs(long soundCount)
            when soundCount == 0 && hasSealed -> {
                rebuildable.start(() -> catalogToStartFrom(granted));
                trouble = rebuildable.trouble() == null
                        ? LOST
                        : LOST + ", and it keeps them until the archive can replace them: " + rebuildable.trouble();
            }
            case FolderProof.Differs(long soundCount) -> restart(StoreRewind.keeping(soundCount), LOST);
        }
    }

    /** Throws unless the archive's catalog is of the chain's history, and the log goes on from it without a gap. */
    private Catalog catalogToStartFrom(Chain chain) throws IOException {
        Catalog catalog = new ArchivedCatalogs(archive, chain).read();
        ArchivedLog entries = new ArchivedLog(archive, chain);
        Settled top = catalog.top();
        if (top != null && top.sequence() >= 0 && !entries.from(top.sequence()).contains(top)) {
            throw new IOException(
                    "the archive has sealed block " + top.block() + ", which the coordinator has not settled");
        }
        if (chain.past() != null && chain.past().firstHeight() < catalog.lowestHeight()) {
            throw new IOException("the archive lacks the blocks that were imported from height "
                    + chain.past().firstHeight());
        }
        entries.forEach(catalog.settledCount(), chain.settledCount(), _ -> {});
        return catalog;
    }

    private void follow(RewindPoint rewind) {
        restart(
                StoreRewind.following(rewind),
                "the fleet has rewound to block " + rewind.base().block());
    }

    private void restart(StoreRewind rewind, String reason) {
        if (!restarting) {
            LOG.atLevel(rewind.cut() == null ? Level.ERROR : Level.INFO)
                    .log(
                            "this replica is starting again, because {}. Every block is kept for `tipfleet export`",
                            reason);
            restarting = true;
            trouble = reason;
            restart.after(rewind);
        }
    }
}
