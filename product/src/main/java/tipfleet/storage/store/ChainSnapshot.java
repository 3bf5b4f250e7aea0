package tipfleet.storage.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.ImportedPast;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.BlockIndex;
import tipfleet.storage.blockfile.ChainFilters;
import tipfleet.storage.blockfile.EncodedTransaction;
import tipfleet.storage.blockfile.EventKey;
import tipfleet.storage.blockfile.FilterTable;
import tipfleet.storage.blockfile.Key;
import tipfleet.storage.blockfile.Prefetcher;
import tipfleet.storage.index.CountIndex;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.ReferenceCount;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.search.HistoryUnavailableException;
import tipfleet.storage.search.QueryReads;

/**
 * One chain of the window's blocks over sealed history. A read tries the blocks from the newest down, and then the runs.
 *
 * <p>Sealed history is the same under every snapshot, and every search of it names a top height, so none of it is
 * pinned. When blocks that were final at the pin are sealed, reads skip them, and their files may be evicted.
 */
final class ChainSnapshot implements Snapshot {
    /** Reading through so many unwanted transactions costs less than another read of this disk. */
    private static final int LONGEST_LOCAL_GAP = 4;

    /** Each range of a block in the archive takes rounds of its own. */
    private static final int MOST_ARCHIVE_RANGES = 16;

    /** Says that a suspended query has searched the window for a hash or an account in vain. Its later runs go straight to the runs. */
    private record NotInWindow(Object key, long height) {}

    /** The same for a page, with what the window had. */
    private record PageOfWindow(Address address, ScanRange range) {}

    private final ReferenceCount pins = new ReferenceCount();
    private final BlockHeader header;
    private final IndexedBlock[] newestFirst;
    private final ChainFilters transactionFilters;
    private final ChainFilters accountFilters;
    private final ChainFilters historyFilters;
    private final long finalHeight;
    private final @Nullable ImportedPast past;
    private final WindowKeeper keeper;
    private final SealedHistory sealed;
    private final BlockFiles files;

    private ChainSnapshot(
            BlockHeader header,
            List<IndexedBlock> chain,
            long finalHeight,
            @Nullable ImportedPast past,
            WindowKeeper keeper,
            SealedHistory sealed,
            BlockFiles files) {
        this.keeper = keeper;
        this.header = header;
        this.newestFirst = chain.toArray(IndexedBlock[]::new);
        List<BlockIndex> indexes = chain.stream().map(IndexedBlock::index).toList();
        List<FilterTable.@Nullable Column> columns =
                chain.stream().map(IndexedBlock::column).toList();
        this.transactionFilters = new ChainFilters(indexes, columns, BlockIndex::transactionKeys);
        this.accountFilters = new ChainFilters(indexes, columns, BlockIndex::accountKeys);
        this.historyFilters = new ChainFilters(indexes, columns, BlockIndex::historyKeys);
        this.finalHeight = finalHeight;
        this.past = past;
        this.sealed = sealed;
        this.files = files;
    }

    /** Null if the block is not held. */
    static @Nullable ChainSnapshot pin(
            Hash hash, @Nullable ImportedPast past, WindowKeeper keeper, SealedHistory sealed, BlockFiles files) {
        while (true) {
            Window window = keeper.window();
            List<IndexedBlock> chain = window.chain(hash, files::isDamaged);
            if (chain == null) {
                return null;
            }
            List<IndexedBlock> retained =
                    chain.stream().takeWhile(IndexedBlock::tryRetain).toList();
            if (retained.size() == chain.size()) {
                BlockInfo top = window.lastFinal();
                BlockInfo block = chain.isEmpty()
                        ? Objects.requireNonNull(top)
                        : chain.getFirst().info();
                long finalHeight = top == null ? block.height() - chain.size() : top.height();
                return new ChainSnapshot(block.header(), chain, finalHeight, past, keeper, sealed, files);
            }
            retained.forEach(IndexedBlock::close);
        }
    }

    @Override
    public BlockHeader header() {
        return header;
    }

    @Override
    public long firstHeight() {
        if (past != null) {
            return past.firstHeight();
        }
        return sealedTop() >= 0 ? sealed.catalog().firstHeight() : header.height() - newestFirst.length + 1;
    }

    @Override
    public @Nullable BlockHeader block(long height) {
        BlockInfo block = info(height);
        return block == null ? null : block.header();
    }

    @Override
    public @Nullable BlockHeader block(Hash hash) {
        long sealedTop = sealedTop();
        for (int i = 0, depth = depth(sealedTop); i < depth; i++) {
            if (newestFirst[i].info().hash().equals(hash)) {
                return newestFirst[i].info().header();
            }
        }
        Settled entry = sealed.entry(hash, sealedTop, bottom());
        return entry == null || entry.abandoned() ? null : entry.block().header();
    }

    @Override
    public @Nullable BlockHeader storedBlock(Hash hash) {
        BlockInfo recent = keeper.window().block(hash);
        BlockInfo block = recent != null ? recent : inRuns(hash);
        return block == null ? null : block.header();
    }

    @Override
    public Bytes ethereum(BlockHeader block) {
        BlockFile file = reader(block);
        Bytes bundled = files.isStored(file.info()) ? null : sealed.members().member(file.info());
        try {
            return bundled != null ? bundled : file.ethereum();
        } catch (IOException e) {
            throw files.failed(file.info(), e);
        }
    }

    @Override
    public int ethereumBytes(BlockHeader block) {
        return files.memberSizes.of(reader(block).info(), () -> ethereum(block).length());
    }

    @Override
    public void prefetchEthereum(long fromHeight, long toHeight) {
        sealed.members().prefetch(fromHeight, toHeight);
    }

    @Override
    public void transactions(BlockHeader block, int firstIndex, int limit, Predicate<StoredTransaction> wantsMore) {
        BlockFile file = reader(block);
        try {
            file.transactions(firstIndex, limit, StoredTransaction::new, wantsMore);
        } catch (IOException e) {
            throw files.failed(file.info(), e);
        }
    }

    @Override
    public Ranges ranges(BlockHeader block) {
        BlockFile file = reader(block);
        BlockFile.Ranges<StoredTransaction> ranges = file.ranges(StoredTransaction::new);
        return (firstIndex, limit) -> {
            try {
                return ranges.read(firstIndex, limit);
            } catch (IOException e) {
                throw files.failed(file.info(), e);
            }
        };
    }

    @Override
    public void transactions(BlockHeader block, BitSet indexes, Predicate<StoredTransaction> wantsMore) {
        BlockFile file = reader(block);
        int longestGap =
                files.isLocal(file.info()) ? LONGEST_LOCAL_GAP : block.transactionCount() / MOST_ARCHIVE_RANGES;
        try {
            file.transactions(indexes, longestGap, StoredTransaction::new, wantsMore);
        } catch (IOException e) {
            throw files.failed(file.info(), e);
        }
    }

    @Override
    public BitSet transactionsUnder(BlockHeader block, List<List<EventKey>> conditions) {
        return eventReads().under(reader(block), held(block), conditions);
    }

    @Override
    public BitSet transactionsNaming(BlockHeader block, Collection<Address> accounts) {
        return eventReads().naming(reader(block), held(block), accounts);
    }

    /** Null unless it is one of this snapshot's own blocks. */
    private @Nullable IndexedBlock held(BlockHeader block) {
        int place = firstAtOrBelow(block.height());
        return place < depth(sealedTop()) && newestFirst[place].info().hash().equals(block.hash())
                ? newestFirst[place]
                : null;
    }

    @Override
    public @Nullable StoredTransaction transaction(Hash hash, long height) {
        long sealedTop = sealedTop();
        NotInWindow note = new NotInWindow(hash, height);
        if (QueryReads.left(note) == null) {
            StoredTransaction recent = inWindow(hash, height, sealedTop);
            if (recent != null) {
                return recent;
            }
            QueryReads.leave(note, true);
        }
        return sealed.transaction(hash, Math.min(height, sealedTop), bottom());
    }

    private @Nullable StoredTransaction inWindow(Hash hash, long height, long sealedTop) {
        Key key = Key.of(hash);
        for (var places = transactionFilters.candidates(key, firstAtOrBelow(height), depth(sealedTop));
                places.hasNext(); ) {
            IndexedBlock block = newestFirst[places.next()];
            try {
                EncodedTransaction found = block.index().transaction(key);
                if (found != null) {
                    return new StoredTransaction(block.info().header(), found.index(), found.decode());
                }
            } catch (IOException e) {
                throw files.failed(block.info(), e);
            }
        }
        return null;
    }

    private @Nullable Account inWindow(Address address, long height, long sealedTop) {
        Key key = Key.of(address);
        for (var places = accountFilters.candidates(key, firstAtOrBelow(height), depth(sealedTop));
                places.hasNext(); ) {
            IndexedBlock block = newestFirst[places.next()];
            try {
                Account account = block.index().account(key, address);
                if (account != null) {
                    return account;
                }
            } catch (IOException e) {
                throw files.failed(block.info(), e);
            }
        }
        return null;
    }

    @Override
    public Account account(Address address, long height) {
        long sealedTop = sealedTop();
        NotInWindow note = new NotInWindow(address, height);
        if (QueryReads.left(note) == null) {
            Account recent = inWindow(address, height, sealedTop);
            if (recent != null) {
                return recent;
            }
            QueryReads.leave(note, true);
        }
        if (past != null && height < past.ownFirstHeight()) {
            return sealed.importedAccount(
                    address, height, Math.max(bottom(), past.stateAt(height).height()));
        }
        return sealedTop < (past == null ? firstHeight() : past.ownFirstHeight())
                ? Account.unknown(address)
                : sealed.account(address, Math.min(height, sealedTop));
    }

    @Override
    public void history(
            Address address, long beforeHeight, int beforeIndex, int limit, Predicate<StoredTransaction> wantsMore) {
        history(address, new ScanRange(0, beforeHeight, false, beforeIndex, limit), wantsMore);
    }

    @Override
    public void history(Address address, ScanRange range, Predicate<StoredTransaction> wantsMore) {
        HistoryPage page = new HistoryPage(address, range.limit(), files);
        long sealedTop = sealedTop();
        ScanRange old = range.within(0, sealedTop);
        ScanRange recent = range.within(sealedTop + 1, header.height());
        if (range.ascending()) {
            fillFromRuns(page, old);
            fillUpward(page, recent);
        } else {
            PageOfWindow note = new PageOfWindow(address, range);
            if (QueryReads.left(note) instanceof HistoryPage.Found earlier) {
                page.add(earlier.places());
            } else {
                fillDownward(page, recent);
                QueryReads.leave(note, page.found());
            }
            fillFromRuns(page, old);
        }
        page.read(wantsMore);
    }

    private void fillFromRuns(HistoryPage page, ScanRange range) {
        if (page.room() > 0 && !range.isEmpty()) {
            sealed.pages().fill(page, range.within(bottom(), range.top()));
        }
    }

    private void fillUpward(HistoryPage page, ScanRange range) {
        for (int place = firstAtOrBelow(range.bottom() - 1) - 1;
                page.room() > 0 && place >= firstAtOrBelow(range.top());
                place--) {
            page.addFrom(newestFirst[place], range);
        }
    }

    private void fillDownward(HistoryPage page, ScanRange range) {
        int depth = firstAtOrBelow(range.bottom() - 1);
        var places = historyFilters.candidates(page.key, firstAtOrBelow(range.top()), depth);
        Prefetcher ahead = new Prefetcher();
        for (int blocksRead = 0; page.room() > 0 && places.hasNext(); blocksRead++) {
            int place = places.next();
            if (blocksRead == 1) {
                // The first block tells how busy the account is, and so how many more the page will need.
                int blocks = Math.ceilDiv(page.room(), Math.max(1, range.limit() - page.room()));
                ahead.run(() -> historyFilters.prefetchEach(page.key, place, depth, blocks, ahead));
            }
            page.addFrom(newestFirst[place], range);
        }
    }

    @Override
    public List<RunEntry> scan(Index index, Bytes key, ScanRange range) {
        List<RunEntry> found = new ArrayList<>();
        scan(index, key, range, found::add);
        return found;
    }

    @Override
    public void scan(Index index, Bytes key, ScanRange range, Predicate<RunEntry> wantsMore) {
        IndexScans scans = sealed.scans();
        scans.scan(
                index,
                key,
                range.within(bottom(), header.height()),
                sealedTop(),
                index.equals(Indexes.ASSETS)
                        ? (height, rest) -> eventReads().assets(unsealed(height), Address.of(key.array()), rest)
                        : scans.inFiles(index, key, this::onChain),
                wantsMore);
    }

    @Override
    public boolean covers(Index index, ScanRange range) {
        return sealed.scans().firstGap(index, range.within(0, sealedTop())) == null;
    }

    @Override
    public List<RunEntry> postings(EventKey key, ScanRange range) {
        return postings(
                key,
                range,
                (height, rest) -> eventReads().postings(unsealed(height), rest, events -> events.candidates(key)));
    }

    @Override
    public List<RunEntry> derivedMentions(Address address, ScanRange range) {
        return postings(
                EventKey.transfers(address),
                range,
                (height, rest) -> unsealed(height).hasMember()
                        ? eventReads().postings(unsealed(height), rest, events -> events.derivedMentions(address))
                        : List.of());
    }

    private List<RunEntry> postings(EventKey key, ScanRange range, IndexScans.Blocks recent) {
        List<RunEntry> found = new ArrayList<>();
        sealed.scans()
                .scan(
                        Indexes.of(key),
                        key.digest(),
                        range.within(bottom(), header.height()),
                        sealedTop(),
                        recent,
                        found::add);
        return found;
    }

    private IndexedBlock unsealed(long height) {
        return newestFirst[firstAtOrBelow(height)];
    }

    @Override
    public long historyLength(Address address, int level, long height) {
        Index counts = Indexes.countsAt(level);
        boolean withDerived = counts.equals(Indexes.TOTALS);
        long sealedTop = sealedTop();
        CountIndex.Subtotal old = sealed.scans()
                .count(counts, address, ScanRange.down(Math.min(height, sealedTop), bottom(), Integer.MAX_VALUE));
        if (!isFinal(old.highest())) {
            throw new HistoryUnavailableException("an owner has counted blocks that are not final here", null);
        }
        if (old.highest() <= height) {
            return old.count() + countInWindow(address, withDerived, old.highest(), height);
        }
        // A run has one sum for all of its blocks, so those above the height are taken off again.
        return old.count()
                - sealed.counts().between(address, withDerived, height, Math.min(old.highest(), sealedTop))
                - countInWindow(address, withDerived, Math.max(height, sealedTop), old.highest());
    }

    /** How many of the account's transactions are above the one height, and up to the other. */
    private long countInWindow(Address address, boolean withDerived, long above, long top) {
        int first = firstAtOrBelow(top);
        int end = Math.max(first, depth(above));
        long count = withDerived ? derivedCount(address, first, end) : 0;
        Key key = Key.of(address);
        for (var places = historyFilters.candidates(key, first, end); places.hasNext(); ) {
            IndexedBlock block = newestFirst[places.next()];
            try {
                count += block.index().historyLength(key);
            } catch (IOException e) {
                throw files.failed(block.info(), e);
            }
        }
        return count;
    }

    private long derivedCount(Address address, int first, int end) {
        return Arrays.stream(newestFirst, first, end)
                .filter(IndexedBlock::hasMember)
                .mapToLong(block -> eventReads()
                        .read(block, events -> events.derivedMentions(address))
                        .cardinality())
                .sum();
    }

    private EventReads eventReads() {
        return sealed.scans().eventReads();
    }

    @Override
    public void prefetchTransaction(Hash hash, Prefetcher ahead) {
        transactionFilters.prefetch(Key.of(hash), depth(sealedTop()), ahead);
    }

    @Override
    public void prefetchAccount(Address address, Prefetcher ahead) {
        accountFilters.prefetch(Key.of(address), depth(sealedTop()), ahead);
    }

    @Override
    public void prefetchHistory(Address address, Prefetcher ahead) {
        historyFilters.prefetch(Key.of(address), depth(sealedTop()), ahead);
    }

    @Override
    public boolean tryRetain() {
        return pins.tryRetain();
    }

    @Override
    public void close() {
        if (pins.release()) {
            Stream.of(newestFirst).forEach(IndexedBlock::close);
        }
    }

    /** The highest height that a read takes from the runs, or -1. Each read asks once. */
    private long sealedTop() {
        if (!pins.isHeld()) {
            throw new IllegalStateException("the snapshot of " + header + " is read without a pin");
        }
        return Math.max(
                Math.min(finalHeight, QueryReads.sealedHeight(sealed.catalog().topHeight())),
                past == null ? -1 : past.ownFirstHeight() - 1);
    }

    /** Whether this chain is final up to that height by now. A tip is pinned before the blocks that it makes final have settled. */
    private boolean isFinal(long height) {
        if (height <= finalHeight) {
            return true;
        }
        BlockInfo last = keeper.window().lastFinal();
        return last != null && height <= last.height() && last.equals(info(last.height()));
    }

    /** The lowest height that a read takes from the runs. */
    private long bottom() {
        if (past != null && sealed.catalog().lowestHeight() > past.firstHeight()) {
            throw new HistoryUnavailableException("this replica has yet to read the catalog of an import", null);
        }
        return firstHeight();
    }

    /** How many of the blocks lie above that height. */
    private int depth(long sealedTop) {
        return firstAtOrBelow(sealedTop);
    }

    private int firstAtOrBelow(long height) {
        return height < 0 ? newestFirst.length : Math.clamp(header.height() - height, 0, newestFirst.length);
    }

    private BlockInfo onChain(long height) {
        return Objects.requireNonNull(info(height));
    }

    private @Nullable BlockInfo info(long height) {
        long sealedTop = sealedTop();
        if (height < 0 || height > header.height()) {
            return null;
        }
        int place = firstAtOrBelow(height);
        if (place < newestFirst.length) {
            return newestFirst[place].info();
        }
        return height <= sealedTop && height >= bottom() ? sealed.block(height) : null;
    }

    private BlockFile reader(BlockHeader block) {
        BlockInfo info = info(block.height());
        if (info != null && info.hash().equals(block.hash())) {
            return files.reader(info);
        }
        BlockInfo recent = keeper.window().block(block.hash());
        if (recent != null) {
            return files.reader(recent);
        }
        BlockInfo old = inRuns(block.hash());
        if (old == null) {
            throw new HistoryUnavailableException("the abandoned block " + block + " is no longer stored here", null);
        }
        return files.archiveReader(old);
    }

    private @Nullable BlockInfo inRuns(Hash hash) {
        Settled entry = sealed.entry(hash, sealed.catalog().topHeight(), bottom());
        return entry == null ? null : entry.block();
    }
}
