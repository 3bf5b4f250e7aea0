package tipfleet.storage.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.EncodedTransaction;
import tipfleet.storage.blockfile.Fields;
import tipfleet.storage.blockfile.Key;

/**
 * One chain of indexed blocks over one view of the base. A read tries the blocks from the newest down, then the base.
 *
 * <pre>
 * base (heights ..7) - 8 - 9 - 10      the layers of block 10
 *                       \- 9'          a fork shares the base and block 8
 * </pre>
 */
final class Layers implements AutoCloseable {
    /** A position after every transaction of any block. */
    private static final int END = Integer.MAX_VALUE;

    private final BlockHeader header;
    private final IndexedBlock[] newestFirst;
    private final BaseView base;
    private final BlockFiles files;

    private Layers(BlockHeader header, List<IndexedBlock> newestFirst, BaseView base, BlockFiles files) {
        this.header = header;
        this.newestFirst = newestFirst.toArray(IndexedBlock[]::new);
        this.base = base;
        this.files = files;
    }

    /** Takes a reference to the view and to each block. Null if one of them has already lost its last. */
    static @Nullable Layers tryRetain(
            BlockHeader header, List<IndexedBlock> newestFirst, BaseView base, BlockFiles files) {
        if (!base.tryRetain()) {
            return null;
        }
        int retained = 0;
        while (retained < newestFirst.size() && newestFirst.get(retained).tryRetain()) {
            retained++;
        }
        Layers layers = new Layers(header, newestFirst.subList(0, retained), base, files);
        if (retained < newestFirst.size()) {
            layers.close();
            return null;
        }
        return layers;
    }

    @Override
    public void close() {
        for (IndexedBlock block : newestFirst) {
            block.close();
        }
        base.close();
    }

    BlockHeader header() {
        return header;
    }

    BaseView base() {
        return base;
    }

    @Nullable
    BlockFile block(long height) {
        if (height < 0 || height > header.height()) {
            return null;
        }
        long depth = header.height() - height;
        return depth < newestFirst.length ? newestFirst[(int) depth].file() : base.block(height);
    }

    @Nullable
    BlockHeader block(Hash hash) {
        for (IndexedBlock block : newestFirst) {
            if (block.info().hash().equals(hash)) {
                return block.info().header();
            }
        }
        Settled entry = base.entry(hash);
        return entry == null || entry.abandoned() ? null : entry.block().header();
    }

    Bytes ethereum(BlockHeader block) {
        BlockFile file = onChain(block);
        try {
            return file.ethereum();
        } catch (IOException e) {
            throw files.failed(file.info(), e);
        }
    }

    void transactions(BlockHeader block, int firstIndex, int limit, Predicate<StoredTransaction> wantsMore) {
        BlockFile file = onChain(block);
        try {
            file.transactions(firstIndex, limit, StoredTransaction::new, wantsMore);
        } catch (IOException e) {
            throw files.failed(file.info(), e);
        }
    }

    @Nullable
    StoredTransaction transaction(Hash hash) {
        Key key = Key.of(hash);
        for (IndexedBlock block : newestFirst) {
            try {
                EncodedTransaction found = block.index().transaction(key);
                if (found != null) {
                    return new StoredTransaction(block.info().header(), found.index(), found.decode());
                }
            } catch (IOException e) {
                throw files.failed(block.info(), e);
            }
        }
        ByteBuffer place = base.transaction(key);
        if (place == null) {
            return null;
        }
        BlockFile file = existing(place.getLong());
        try {
            return file.transaction(place.getInt(), StoredTransaction::new);
        } catch (IOException e) {
            throw files.failed(file.info(), e);
        }
    }

    /** The height must not be below the base's top. */
    Account account(Address address, long height) {
        Key key = Key.of(address);
        for (int i = firstAtOrBelow(height); i < newestFirst.length; i++) {
            try {
                Account account = newestFirst[i].index().account(key, address);
                if (account != null) {
                    return account;
                }
            } catch (IOException e) {
                throw files.failed(newestFirst[i].info(), e);
            }
        }
        ByteBuffer state = base.account(key);
        return state == null ? Account.unknown(address) : Fields.getState(state, address);
    }

    void history(
            Address address, long beforeHeight, int beforeIndex, int limit, Predicate<StoredTransaction> wantsMore) {
        if (beforeHeight >= 0 && limit > 0) {
            HistoryPage page = new HistoryPage(limit);
            fill(page, Key.of(address), beforeHeight, position(beforeHeight, beforeIndex));
            page.read(files, wantsMore);
        }
    }

    private void fill(HistoryPage page, Key address, long beforeHeight, int beforePosition) {
        for (int i = firstAtOrBelow(beforeHeight); i < newestFirst.length; i++) {
            BlockFile file = newestFirst[i].file();
            int before = file.info().height() == beforeHeight ? beforePosition : END;
            try {
                if (!newestFirst[i].index().visitHistory(address, before, position -> page.add(file, position))) {
                    return;
                }
            } catch (IOException e) {
                throw files.failed(file.info(), e);
            }
        }
        base.history(address, beforeHeight, beforePosition, (height, position) -> page.add(existing(height), position));
    }

    /** Indexes name transactions by their position in the file, which rises with their index in the block. */
    private int position(long height, int index) {
        BlockFile file = block(height);
        if (file == null || index >= file.info().header().transactionCount()) {
            return END;
        }
        try {
            return file.position(index);
        } catch (IOException e) {
            throw files.failed(file.info(), e);
        }
    }

    private int firstAtOrBelow(long height) {
        return height < 0 ? newestFirst.length : Math.clamp(header.height() - height, 0, newestFirst.length);
    }

    private BlockFile existing(long height) {
        BlockFile file = block(height);
        if (file == null) {
            throw new IllegalArgumentException("the chain of " + header + " has no block at height " + height);
        }
        return file;
    }

    private BlockFile onChain(BlockHeader block) {
        BlockFile file = existing(block.height());
        if (!file.info().hash().equals(block.hash())) {
            throw new IllegalArgumentException("block " + block + " is not on the chain of " + header);
        }
        return file;
    }
}
