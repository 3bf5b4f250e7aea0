package tipfleet.bulk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import tipfleet.bulk.ImportManifest.Stage;
import tipfleet.coordinator.node.ArchiveRecords;
import tipfleet.coordinator.node.FirstRecord;
import tipfleet.coordinator.raft.LogPosition;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.LogHash;
import tipfleet.protocol.chain.LogPage;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.leader.Policy;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.Parallel;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.RecoveryKeys;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.catalog.LogPages;
import tipfleet.storage.run.Catalog;

/** Fills an archive that no fleet has run on. Nothing counts until its record is there. */
public final class FirstImport {
    private static final int WRITES_AT_ONCE = 64;
    private static final int PAGES_PER_BATCH = 1_024;
    private static final String PLACE = "first";

    private final BulkImport bulk;
    private final Archive archive;

    public FirstImport(BulkImport bulk) {
        this.bulk = bulk;
        archive = bulk.archive;
    }

    /** Returns the tip that a new fleet will serve. */
    public BlockInfo run(List<BlockInput> inputs) throws IOException {
        var _ = finishedImport();
        claimArchive();
        bulk.load(inputs);
        LogHash whole = LogHash.EMPTY;
        for (JoinedInputs blocks = bulk.blocks(); blocks.remaining() > 0; ) {
            whole = plus(whole, blocks.next());
        }
        Chain chain = finishedImportOf(whole);
        if (chain == null) {
            chain = build(whole);
        } else {
            bulk.team().meetAt(Stage.PAGED);
        }
        bulk.finish(Long.MAX_VALUE);
        return chain.blocks().getLast().block();
    }

    /** A founder writes its mark and then looks for a manifest, so at least one of the two sees the other. */
    private void claimArchive() throws IOException {
        ImportClaim claim = bulk.claim();
        List<ArchivedCatalogs.Listed> catalogs = new ArchivedCatalogs(archive).list();
        try {
            // Listed before anybody had decided, they are left from an import that was given up, and must not be joined
            // with ours.
            if (finishedImport() == null && !claim.isDecided(PLACE)) {
                Parallel.forEach(catalogs, 1, left -> archive.delete(left.key(), ImportNotes.TIMEOUT));
            }
        } catch (SetupException e) {
            claim.withdraw();
            throw e;
        }
    }

    /** It leaves unsealed the blocks that a fork may still replace. */
    private Chain build(LogHash whole) throws IOException {
        DistinctHashes.require(
                visitor -> bulk.blocks().visitBelow(Long.MAX_VALUE, visitor), whole.count(), bulk.shards);
        Hash content = bulk.blocks().digestBelow(Long.MAX_VALUE);
        int window = Policy.DEFAULT.forkWindow();
        Catalog sealed = bulk.index(content, 0, whole.count() - window, window);
        bulk.team().meetAt(Stage.INDEXED);

        bulk.claim().decide(PLACE, content);
        Chain finished = finishedImportOf(whole);
        if (finished != null) {
            return finished;
        }
        JoinedInputs blocks = bulk.blocks();
        List<Settled> lastPage = writePages(blocks, sealed.settledCount());
        bulk.team().meetAt(Stage.PAGED);
        Chain chain = FirstRecord.chain(sealed, lastPage, blocks.next(window), blocks.stateFrom());
        if (finishedImportOf(whole) == null) {
            FirstRecord.publish(archive, sealed, chain);
        }
        return chain;
    }

    /** Writes this machine's share of the pages of so many entries, and returns the last page. */
    private List<Settled> writePages(JoinedInputs blocks, long count) throws IOException {
        LogPages log = new LogPages(archive, FirstRecord.NO_BLOCKS);
        List<Settled> lastPage = List.of();
        for (long sequence = 0; sequence < count; ) {
            List<Settled> entries = new ArrayList<>();
            while (sequence < count && entries.size() < PAGES_PER_BATCH * LogPage.ENTRIES) {
                entries.add(new Settled(sequence++, blocks.next(), false));
            }
            List<List<Settled>> pages = entries.stream()
                    .gather(Gatherers.windowFixed(LogPage.ENTRIES))
                    .toList();
            Parallel.forEach(bulk.share.of(pages), WRITES_AT_ONCE, page -> ImportJobs.retrying(() -> log.supply(page)));
            lastPage = pages.getLast();
        }
        return lastPage;
    }

    /** Like {@link #finishedImport}, and throws if that is of other blocks. */
    private @Nullable Chain finishedImportOf(LogHash whole) throws IOException {
        Chain finished = finishedImport();
        if (finished != null && !(whole.equals(hashWithWindow(finished)) && hasSameMarks(finished))) {
            throw new SetupException("the archive " + archive + " holds an import of other blocks; give an empty one");
        }
        return finished;
    }

    private boolean hasSameMarks(Chain finished) throws IOException {
        JoinedInputs blocks = bulk.blocks();
        blocks.visitBelow(Long.MAX_VALUE, (_, _) -> {});
        return blocks.stateFrom()
                == Objects.requireNonNull(finished.tip()).finality().stateFrom();
    }

    /** The chain that an import has published here, if any. */
    private @Nullable Chain finishedImport() throws IOException {
        ArchiveRecords.Stored newest = ArchiveRecords.newestStored(archive, LogPosition.START);
        if (!RecoveryKeys.CLAIMS.newest(archive, 1, ImportNotes.TIMEOUT).isEmpty()
                || (newest == null
                        ? !archive.list(ArchiveKeys.FOUNDINGS, null, 1, ImportNotes.TIMEOUT)
                                .isEmpty()
                        : !newest.record().position().equals(FirstRecord.POSITION))) {
            throw new SetupException("a fleet has run on the archive " + archive
                    + ", or was created on it; give an empty one, or --dir to import below its first block");
        }
        return newest == null ? null : newest.chain();
    }

    private static LogHash hashWithWindow(Chain chain) {
        LogHash hash = Objects.requireNonNull(chain.logHash());
        for (BlockInfo block : chain.unsettled()) {
            hash = plus(hash, block);
        }
        return hash;
    }

    private static LogHash plus(LogHash hash, BlockInfo block) {
        return hash.plus(List.of(new Settled(hash.count(), block, false)));
    }
}
