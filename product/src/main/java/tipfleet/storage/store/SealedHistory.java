package tipfleet.storage.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.blockfile.Fields;
import tipfleet.storage.history.SharedHistory;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.RunKey;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.run.Search;
import tipfleet.storage.run.SettledRecord;
import tipfleet.storage.search.NeedSource;
import tipfleet.storage.search.OverlappedReads;
import tipfleet.storage.search.QueryReads;

/**
 * Turns the entries of runs into the ledger's values. Every read names the highest sealed height that counts for it, and
 * throws as {@link SharedHistory#search} does. Any thread may use it.
 */
final class SealedHistory {
    private final SharedHistory history;
    private final SealedFile sealed;
    private final BlockFiles files;
    private final EvictedMembers members;
    private final IndexScans scans;
    private final SealedPages pages;
    private final SealedCounts counts;
    private final HeaderTable headers = new HeaderTable();

    SealedHistory(SharedHistory history, SealedFile sealed, BlockFiles files, EvictedMembers members) {
        this.members = members;
        this.history = history;
        this.sealed = sealed;
        this.files = files;
        scans = new IndexScans(this, files);
        pages = new SealedPages(this, files);
        counts = new SealedCounts(this, files);
    }

    Catalog catalog() {
        return sealed.get().catalog();
    }

    EvictedMembers members() {
        return members;
    }

    SealedPages pages() {
        return pages;
    }

    SealedCounts counts() {
        return counts;
    }

    IndexScans scans() {
        return scans;
    }

    /** A key's entries in a range of sealed heights. */
    List<RunEntry> search(Index kind, Bytes key, ScanRange range) {
        if (kind.isHashed()) {
            throw new IllegalArgumentException(kind + " has no lists, since its old runs have no keys");
        }
        Shards shards = shards();
        return history.search(new Search(kind, new RunKey(kind.point(shards, key.array(), 0), key), range), shards);
    }

    /** The final block at a height that is sealed. */
    BlockInfo block(long height) {
        BlockInfo block = cachedBlock(height);
        if (block == null) {
            Settled entry = entryAt(height);
            if (entry == null) {
                throw new IllegalStateException("the runs have no block at the sealed height " + height);
            }
            block = entry.block();
            headers.put(block, catalog().topHeight());
        }
        return block;
    }

    /** Looks up the entries' blocks side by side, since each old height may have other owners. */
    void prefetchBlocks(List<RunEntry> entries) {
        List<Long> heights = new ArrayList<>();
        for (RunEntry entry : entries) {
            if (cachedBlock(entry.height()) == null && (heights.isEmpty() || heights.getLast() != entry.height())) {
                heights.add(entry.height());
            }
        }
        for (int from = 0; from + 1 < heights.size(); from += NeedSource.MOST_NEEDS) {
            List<Long> some = heights.subList(from, Math.min(heights.size(), from + NeedSource.MOST_NEEDS));
            var _ = OverlappedReads.each(some, Integer.MAX_VALUE, this::block);
        }
    }

    private @Nullable BlockInfo cachedBlock(long height) {
        BlockInfo block = headers.get(height);
        QueryReads reads = block == null ? QueryReads.current() : null;
        if (reads != null) {
            block = reads.supplies().header(height);
            if (block != null) {
                headers.put(block, catalog().topHeight());
            }
        }
        return block;
    }

    /** The entry of the final block at a height that is sealed. */
    @Nullable
    Settled entryAt(long height) {
        return record(first(Indexes.BLOCKS, RunKey.ofHeight(shards(), height), height, height));
    }

    /** A final or abandoned block's entry. */
    @Nullable
    Settled entry(Hash hash, long top, long bottom) {
        return record(first(Indexes.BLOCKS, RunKey.of(shards(), hash), top, bottom));
    }

    @Nullable
    StoredTransaction transaction(Hash hash, long top, long bottom) {
        RunKey key = RunKey.of(shards(), hash);
        List<RunEntry> found = search(Indexes.TRANSACTIONS, key, top, Search.WHOLE_BLOCK, bottom, 1);
        while (!found.isEmpty()) {
            // Old runs have only the start of each hash's point.
            RunEntry entry = found.getFirst();
            StoredTransaction candidate =
                    TransactionPlace.of(block(entry.height()), entry).read(files);
            if (candidate.transaction().hash().equals(hash)) {
                return candidate;
            }
            found = search(Indexes.TRANSACTIONS, key, entry.height(), entry.index(), bottom, 1);
        }
        return null;
    }

    /** Balance runs keep only each account's newest state. If that is too new, or a rewind has taken it, the runs of all states have the answer. */
    Account account(Address address, long height) {
        RunKey key = RunKey.of(shards(), address);
        RunEntry state = first(Indexes.BALANCES, key, height, catalog().firstHeight());
        if (state != null && (state.height() > height || state.value().length() == 0)) {
            state = first(Indexes.STATES, key, height, catalog().firstHeight());
        }
        return decode(address, state);
    }

    /** The same below the fleet's own first block. The fleet's starting state replaces all of these, so they have no balance runs. */
    Account importedAccount(Address address, long height, long bottom) {
        return decode(address, first(Indexes.STATES, RunKey.of(shards(), address), height, bottom));
    }

    private static Account decode(Address address, @Nullable RunEntry state) {
        return state == null
                ? Account.unknown(address)
                : Fields.getState(ByteBuffer.wrap(state.value().array()), address);
    }

    private @Nullable RunEntry first(Index kind, RunKey key, long top, long bottom) {
        List<RunEntry> found = search(kind, key, top, Search.WHOLE_BLOCK, bottom, 1);
        return found.isEmpty() ? null : found.getFirst();
    }

    private List<RunEntry> search(Index kind, RunKey key, long top, int beforeIndex, long bottom, int limit) {
        return top < bottom
                ? List.of()
                : history.search(new Search(kind, key, top, beforeIndex, bottom, limit), shards());
    }

    private Shards shards() {
        return catalog().shards();
    }

    private static @Nullable Settled record(@Nullable RunEntry entry) {
        return entry == null ? null : SettledRecord.decode(entry.value().array());
    }
}
