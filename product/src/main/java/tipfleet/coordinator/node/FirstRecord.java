package tipfleet.coordinator.node;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.coordinator.raft.Checkpoint;
import tipfleet.coordinator.raft.LogPosition;
import tipfleet.protocol.Terms;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.chain.ImportedPast;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.log.PublisherWord;
import tipfleet.protocol.log.ReplicatedState.Snapshot;
import tipfleet.protocol.roster.RosterTable;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.run.Catalog;

/** The record of a history that no coordinator has run. A new fleet founds its first generation on it, as on any record. */
public final class FirstRecord {
    /** No leader has term 0. */
    public static final LogPosition POSITION = new LogPosition(1, 0, 0);

    /** Stamps the pages and catalogs of such a history. */
    public static final Chain NO_BLOCKS = Chain.EMPTY.inGeneration(POSITION.generation());

    private FirstRecord() {}

    /**
     * The chain of a fleet that has served these blocks one by one.
     *
     * @param sealed has every block below the window, and their log hash
     * @param lastSettled the log's last entries, from the start of a page
     * @param window the blocks that a fork may still replace; at least one
     */
    public static Chain chain(Catalog sealed, List<Settled> lastSettled, List<BlockInfo> window, long stateFrom) {
        return chain(sealed, lastSettled, window, stateFrom, null);
    }

    /** The same, with a past below its first block. */
    public static Chain chain(
            Catalog sealed,
            List<Settled> lastSettled,
            List<BlockInfo> window,
            long stateFrom,
            @Nullable ImportedPast past) {
        Finality marks = new Finality(null, null, stateFrom);
        BlockInfo lowest = window.getFirst();
        Chain chain = new Chain(
                        NO_BLOCKS.version(),
                        new Chain.Root(lowest.height() - 1, lowest.parent(), marks),
                        List.of(),
                        List.of(),
                        null,
                        NO_BLOCKS.lastFork(),
                        sealed.settledCount(),
                        lastSettled)
                .draft()
                .lineage(NO_BLOCKS.lineage())
                .level(FeatureLevel.SUPPORTED)
                .logHash(sealed.logHash())
                .build();
        chain = past == null ? chain : chain.apply(new ChainEvent.PastImported(past));
        for (BlockInfo block : window) {
            chain = chain.apply(new ChainEvent.BlockRegistered(block, marks));
            chain = chain.apply(chain.moveTip(block.hash(), window.size(), 0));
        }
        return chain;
    }

    /** The archive must have the chain's blocks, and the catalog's runs. */
    public static void publish(Archive archive, Catalog sealed, Chain chain) throws IOException {
        archive.requireLevel(chain.level(), Duration.ofSeconds(30));
        if (sealed.top() != null) {
            new ArchivedCatalogs(archive, chain).putTwice(sealed);
        }

        long term = Terms.of(POSITION.generation(), POSITION.term());
        Snapshot state = new Snapshot(
                term, chain, null, RosterTable.Contents.EMPTY, List.of(), null, null, false, PublisherWord.NONE, false);
        Parallel.await(new ArchiveRecords(archive, Runnable::run)
                .writeRecord(new Checkpoint(POSITION, StateEncoding.encode(state))));
    }
}
