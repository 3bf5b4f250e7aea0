package tipfleet.backup;

import static tipfleet.storage.archive.Archives.TIMEOUT;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.coordinator.node.ArchiveRecords;
import tipfleet.coordinator.node.StateEncoding;
import tipfleet.coordinator.raft.Checkpoint;
import tipfleet.coordinator.raft.LogPosition;
import tipfleet.protocol.Terms;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.chain.LogCut;
import tipfleet.protocol.chain.Rewind;
import tipfleet.protocol.chain.RewindPlan;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.log.ReplicatedState;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.blockfile.RandomBlocks;
import tipfleet.storage.catalog.ArchivedLog;
import tipfleet.storage.catalog.LogWitness;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.Stores;

/** A small fleet that writes an archive, and a place for its copy. */
abstract class BackedUpFleet {
    final FakeObjectStore source = new FakeObjectStore();
    final FakeObjectStore copy = new FakeObjectStore();
    final Archive archive = Archives.over(source);
    final RandomBlocks names = new RandomBlocks(1, 8, 100);
    Chain chain = Chain.EMPTY.inGeneration(1);
    int transactions;
    final List<Block> ledger = new ArrayList<>();
    Block head;
    BlockStore store;

    @TempDir
    Path folder;

    @BeforeEach
    void begin() throws IOException {
        store = Stores.open(folder.resolve("replica"), Stores.TINY, archive, () -> {});
        serve(2);
        record();
    }

    @AfterEach
    void close() {
        store.close();
    }

    ArchiveBackup.Result backUp(ObjectStore from) throws IOException {
        return new ArchiveBackup(from, copy).run(folder, Duration.ZERO, Duration.ZERO);
    }

    /** The new branch has one block, after so many entries of the log. */
    RewindPlan beginRewind(int kept) throws IOException {
        List<Settled> log = log(source, chain);
        List<Settled> removed = log.subList(kept, log.size());
        ledger.subList(kept, ledger.size()).clear();
        head = names.child(ledger.getLast(), 3);
        ledger.add(head);
        BlockInfo end = new ArchivedBlocks(archive).put(EncodedBlock.of(head), TIMEOUT);
        RewindPlan plan = RewindPlan.of(chain, removed, List.of(end));
        LogCut cut = LogCut.of(chain, log.subList(0, kept), removed);
        chain = chain.apply(new ChainEvent.Frozen(new Rewind(
                        log.get(kept - 1).block(),
                        end,
                        Finality.NONE,
                        end.digest(),
                        plan.abandoned().size(),
                        cut)))
                .inGeneration(Terms.generation(chain.version()) + 1);
        record();
        return plan;
    }

    void finishRewind(RewindPlan plan) {
        while (!chain.isHead(head.header().hash())) {
            chain = chain.apply(plan.next(chain, 1));
            record();
        }
        chain = chain.apply(chain.moveTip(head.header().hash(), 1, chain.settledCount()));
        record();
    }

    static List<Settled> log(ObjectStore from, Chain of) throws IOException {
        List<Settled> log = new ArrayList<>();
        new ArchivedLog(from, of).forEach(0, Long.MAX_VALUE, log::add);
        return log;
    }

    void serveBeyondTheChainsMemory() throws IOException {
        for (int i = 0; i < 70; i++) {
            serveUnsealed(1);
            record();
        }
    }

    void serve(int blocks) throws IOException {
        serveUnsealed(blocks);
        store.upkeep().follow(chain, () -> true, LogWitness.NONE);
        Stores.work(store);
    }

    void serveUnsealed(int blocks) throws IOException {
        for (int i = 0; i < blocks; i++) {
            head = head == null ? names.block(0, Stores.ORIGIN, 0) : names.child(head, transactions);
            ledger.add(head);
            BlockInfo block = Stores.add(store, head);
            new ArchivedBlocks(archive).upload(block, store.path(block.hash()), TIMEOUT);
            chain = chain.apply(new ChainEvent.BlockRegistered(block, Finality.NONE));
            chain = chain.apply(chain.moveTip(block.hash(), 1, chain.settledCount()));
            if (chain.settledCount() > store.settledCount()) {
                store.settle(chain.recentSettled().getLast());
            }
        }
    }

    void record() {
        new ArchiveRecords(archive, Runnable::run)
                .writeRecord(new Checkpoint(
                        new LogPosition(Terms.generation(chain.version()), 1, chain.epoch()),
                        StateEncoding.encode(ReplicatedState.Snapshot.of(chain, List.of()))))
                .join();
    }
}
