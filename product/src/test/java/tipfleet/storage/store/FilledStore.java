package tipfleet.storage.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import tipfleet.protocol.ledger.Block;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.blockfile.RandomBlocks;

/** A store that holds some blocks, of which most have settled and many are sealed, when a fault strikes. */
public final class FilledStore implements BiConsumer<Path, Runnable> {
    private static final int BLOCKS = 20;
    private static final int SETTLED = 16;

    private final Archive archive = Archives.inMemory();
    private final RandomBlocks names = new RandomBlocks(1, 20, 2000);
    private final List<Block> chain = new ArrayList<>(List.of(names.block(1, Stores.ORIGIN, 80)));

    public FilledStore() {
        while (chain.size() < BLOCKS) {
            chain.add(names.child(chain.getLast(), 80));
        }
    }

    /** Fills a store in that folder, and runs the fault the moment that it holds the last block. */
    @Override
    public void accept(Path data, Runnable fault) {
        try (BlockStore store = Stores.open(data, Stores.TINY, archive, () -> {})) {
            for (Block block : chain) {
                if (block.height() <= SETTLED) {
                    Stores.addAndSettle(store, block, false);
                } else {
                    Stores.add(store, block);
                }
            }
            Stores.work(store);
            fault.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Whether a store in that folder, with no peer, has sealed history, holds the last block and answers as the model does. */
    public boolean isKeptIn(Path data) throws IOException {
        try (BlockStore store = Stores.open(data, Stores.TINY, archive, () -> {})) {

            try (Snapshot snapshot = store.pin(chain.getLast().hash())) {
                if (snapshot == null) {
                    return false;
                }
                new ListLedger(chain)
                        .checks(snapshot, names, chain, new Random(1))
                        .forEach(check -> Stores.waiting(check).run());
                return store.inventory().sealedCount() > 0 && store.settledCount() == SETTLED;
            }
        }
    }
}
