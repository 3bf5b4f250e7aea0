package tipfleet.serving.query;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.serving.query.BlockId.ByHash;
import tipfleet.serving.query.BlockId.ByHeight;
import tipfleet.serving.query.BlockId.Tag;
import tipfleet.storage.blockfile.BlockMember;
import tipfleet.storage.blockfile.EventKey;
import tipfleet.storage.ethereum.TransactionMember;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.search.HistoryUnavailableException;
import tipfleet.storage.search.NeedSource;
import tipfleet.storage.search.OverlappedReads;
import tipfleet.storage.store.Snapshot;
import tipfleet.storage.store.StoredTransaction;

/**
 * The tip's chain as one request sees it. It decides what can be answered truly, and bounds how much the request
 * reads. The bounds are counts, never time, so that every replica gives up at the same point.
 */
public final class ChainView {
    public static final int MAX_BLOCKS_SCANNED = 10_000;
    public static final int MAX_TRANSACTIONS_READ = 200_000;
    public static final long MAX_BYTES_READ = 128L << 20;

    /** A batch often asks about one block's transactions. Each use counts as a read, so limits are the same either way. */
    private record LastMember(Hash block, BlockMember member, int bytes) {}

    private final Finality marks;
    private final long highestHeight;
    private final int level;
    private final Snapshot snapshot;

    /** The block of a result that goes on from an earlier part. Every name then stands for it. */
    private final @Nullable BlockHeader resumed;

    /** The block that the request is pinned to. It then stands for the tip, and later blocks are left out. */
    private final @Nullable BlockHeader at;

    private long blocksScanned;
    private long transactionsRead;
    private long bytesRead;
    private boolean lackedIndex;
    private boolean lackedTopics;
    private boolean tookDetour;
    private @Nullable LastMember lastMember;
    private @Nullable StepOutlines outlines;

    /**
     * The chain of that snapshot, with its tip's marks.
     *
     * @param highestHeight see {@link #hasReached}
     * @param level the fleet's {@link FeatureLevel}
     */
    public ChainView(Snapshot snapshot, Finality marks, long highestHeight, int level) {
        this(snapshot, marks, highestHeight, level, null, null);
    }

    private ChainView(
            Snapshot snapshot,
            Finality marks,
            long highestHeight,
            int level,
            @Nullable BlockHeader resumed,
            @Nullable BlockHeader at) {
        this.snapshot = snapshot;
        this.marks = marks;
        this.highestHeight = highestHeight;
        this.level = level;
        this.resumed = resumed;
        this.at = at;
    }

    /** The view for a later part of a result that began at that block. */
    public ChainView resumedAt(BlockName block) {
        return new ChainView(snapshot, marks, highestHeight, level, stored(block), null);
    }

    /** The view without the blocks above that one, which must be a recent block of this chain. The marks stay the tip's. */
    public ChainView upTo(BlockHeader block) {
        return new ChainView(snapshot, marks, highestHeight, level, null, block);
    }

    /** A replica that joined after a branch was abandoned may lack it, and another must then take the turn. */
    public BlockHeader stored(BlockName name) {
        BlockHeader block = snapshot.storedBlock(name.hash());
        if (block == null) {
            throw new HistoryUnavailableException("this replica lacks the abandoned block " + name, null);
        }
        return block;
    }

    /** Lets this view use what its replica remembers, and returns it. */
    public ChainView using(StepOutlines remembered) {
        outlines = remembered;
        return this;
    }

    public @Nullable StepOutlines outlines() {
        return outlines;
    }

    public ChainView withFreshBudgets() {
        return new ChainView(snapshot, marks, highestHeight, level, resumed, at);
    }

    /** Whether what the other has read would fit in what is left here. */
    public boolean hasRoomFor(ChainView other) {
        return blocksScanned + other.blocksScanned <= MAX_BLOCKS_SCANNED
                && transactionsRead + other.transactionsRead <= MAX_TRANSACTIONS_READ
                && bytesRead + other.bytesRead <= MAX_BYTES_READ;
    }

    public void add(ChainView other) {
        blocksScanned += other.blocksScanned;
        transactionsRead += other.transactionsRead;
        bytesRead += other.bytesRead;
        lackedIndex |= other.lackedIndex;
        lackedTopics |= other.lackedTopics;
        tookDetour |= other.tookDetour;
    }

    /** The newest block that a read may see. An answer names {@link #servedTip} instead. */
    public BlockHeader tip() {
        return resumed != null ? resumed : at != null ? at : snapshot.header();
    }

    public BlockHeader servedTip() {
        return snapshot.header();
    }

    /** The block that was given to {@link #upTo}, if any. */
    public @Nullable BlockHeader at() {
        return at;
    }

    /**
     * Whether a tip has had that height, though a fork may have made the chain shorter since. Replicas differ in it, so only a
     * refusal may depend on it.
     */
    public boolean hasReached(long height) {
        return height <= highestHeight;
    }

    /** Whether answers may have what came with that {@link FeatureLevel}. Until then, old and new replicas give the same bytes. */
    public boolean hasLevel(int needed) {
        return level >= needed;
    }

    public long firstHeight() {
        return snapshot.firstHeight();
    }

    /** The first height, as answers give it. Null if the fleet has the whole ledger. */
    public @Nullable Long historyFrom() {
        return historyFrom(Heights.ALL);
    }

    /** The same, but also null if none of those heights is below it. */
    public @Nullable Long historyFrom(Heights heights) {
        long first = firstHeight();
        return hasLevel(FeatureLevel.ONE) && heights.after() < first - 1 ? first : null;
    }

    /** The height from which every account is always known. */
    public long stateFrom() {
        return marks.wholeStateFrom();
    }

    public Lookup<BlockHeader> block(BlockId id) {
        if (resumed != null || id == Tag.LATEST) {
            return Lookup.of(tip());
        }
        if (id instanceof ByHash(Hash hash)) {
            BlockHeader block = snapshot.block(hash);
            return block == null || block.height() > tip().height()
                    ? Lookup.absent(Absence.UNKNOWN_BLOCK)
                    : Lookup.of(block);
        }
        Absence tooLow = id instanceof Tag ? Absence.MARK_BEFORE_FIRST_BLOCK : Absence.BEFORE_FIRST_BLOCK;
        return height(id)
                .flatMap(height -> height > tip().height()
                        ? Lookup.absent(Absence.ABOVE_TIP)
                        : Lookup.ofNullable(snapshot.block(height), tooLow));
    }

    /** The block at a height that the chain has. */
    public BlockHeader header(long height) {
        return Objects.requireNonNull(snapshot.block(height));
    }

    /** Up to so many blocks above a height that is not below the first block's parent. */
    public List<BlockHeader> headersAbove(long height, long most) {
        return overlapped(
                LongStream.rangeClosed(1, Math.min(tip().height() - height, most))
                        .boxed()
                        .toList(),
                step -> header(height + step));
    }

    /** The height that a name stands for, whether or not the fleet has a block there. */
    public Lookup<Long> height(BlockId id) {
        if (resumed != null) {
            return Lookup.of(resumed.height());
        }
        return switch (id) {
            case ByHeight(long height) -> Lookup.of(height);
            case ByHash _ -> block(id).map(BlockHeader::height);
            case Tag.LATEST -> Lookup.of(tip().height());
            case Tag.EARLIEST -> Lookup.of(firstHeight());
            case Tag.SAFE -> Lookup.ofNullable(marks.safe(), Absence.NO_MARK);
            case Tag.FINALIZED -> Lookup.ofNullable(marks.finalized(), Absence.NO_MARK);
            case Tag.PENDING -> Lookup.absent(Absence.NO_PENDING_BLOCK);
        };
    }

    /** That block, if {@link #account} may be asked as of it. */
    public Lookup<BlockHeader> state(BlockId asOf) {
        return block(asOf)
                .flatMap(block -> marks.hasWholeStateAt(block.height())
                        ? Lookup.of(block)
                        : Lookup.absent(Absence.STATE_INCOMPLETE));
    }

    Account account(Address address, BlockHeader asOf) {
        return snapshot.account(address, asOf.height());
    }

    long historyLength(Address address) {
        return snapshot.historyLength(address, level, tip().height());
    }

    /** For reads of one page, which its own limit bounds. */
    Snapshot snapshot() {
        return snapshot;
    }

    public Lookup<StoredTransaction> transaction(Hash hash) {
        requireBytesLeft();
        return counted(snapshot.transaction(hash, tip().height()));
    }

    public Lookup<StoredTransaction> transaction(BlockHeader block, long index) {
        requireBytesLeft();
        return counted(
                index < block.transactionCount()
                        ? snapshot.transactions(block, (int) index, 1).getFirst()
                        : null);
    }

    public void prefetchMembers(long fromHeight, long toHeight) {
        snapshot.prefetchEthereum(fromHeight, toHeight);
    }

    public BlockMember member(BlockHeader block) {
        requireBytesLeft();
        if (lastMember == null || !lastMember.block().equals(block.hash())) {
            Bytes stored = snapshot.ethereum(block);
            lastMember = new LastMember(block.hash(), new BlockMember(stored), stored.length());
        }
        bytesRead += lastMember.bytes();
        return lastMember.member();
    }

    public TransactionMember member(StoredTransaction stored) {
        if (stored.transaction().ethereum().isEmpty()) {
            return TransactionMember.NONE;
        }
        requireBytesLeft();
        int blockBytes = snapshot.ethereumBytes(stored.block());
        bytesRead += blockBytes;
        return blockBytes == 0
                ? TransactionMember.NONE
                : TransactionMember.of(stored.transaction().ethereum());
    }

    /**
     * A transaction's member counts only if its block has one. That lets a search for logs pass over a plain block
     * without reading its transactions, and still agree with their receipts.
     */
    public static TransactionMember member(StoredTransaction stored, BlockMember block) {
        return block.isAbsent()
                ? TransactionMember.NONE
                : TransactionMember.of(stored.transaction().ethereum());
    }

    /** Visits the block's transactions with those indexes. */
    public void forEachTransaction(BlockHeader block, BitSet indexes, Consumer<StoredTransaction> action) {
        if (indexes.isEmpty()) {
            return;
        }
        transactionsRead += indexes.cardinality();
        requireWithin(transactionsRead, MAX_TRANSACTIONS_READ, "transactions");
        requireBytesLeft();
        // One at a time: a block can be larger than a worker's share of the heap.
        forEachTransactionUncounted(block, indexes, transaction -> {
            bytesRead += transaction.transaction().weightBytes();
            requireBytesLeft();
            action.accept(transaction);
        });
    }

    /** For a scan that ends by its own size, and whose client could not ask for less. */
    public void forEachTransactionUncounted(BlockHeader block, BitSet indexes, Consumer<StoredTransaction> action) {
        if (!indexes.isEmpty()) {
            snapshot.transactions(block, indexes, transaction -> {
                action.accept(transaction);
                return true;
            });
        }
    }

    /** Whether an {@link EventSearch} for such a key may span those heights. If not, the request has {@link #lackedIndex}. */
    public boolean indexes(EventKey key, ScanRange range) {
        boolean covered = snapshot.covers(Indexes.of(key), range);
        lackedIndex |= !covered;
        lackedTopics |= !covered && key.isBareTopic();
        return covered;
    }

    /** Whether it has {@link #lackedIndex} of topics, which may never be filled in. */
    public boolean lackedTopics() {
        return lackedTopics;
    }

    /** Whether it may have read more than a replica with the whole index would, so that reaching a limit is no fact of the tip. */
    public boolean lackedIndex() {
        return lackedIndex;
    }

    /** Notes that an index has cost the request something which a replica that still lacks that index may be spared. */
    public void noteDetour() {
        tookDetour = true;
    }

    /** Whether it has read too much after {@linkplain #noteDetour a detour}, so that a replica which scans may have answered. */
    public boolean ranOutAfterDetour() {
        return tookDetour && !hasRoomFor(withFreshBudgets());
    }

    /** Counts a transaction that was found through an index. */
    public void countRead(StoredTransaction stored) {
        requireWithin(++transactionsRead, MAX_TRANSACTIONS_READ, "transactions");
        bytesRead += stored.transaction().weightBytes();
        requireBytesLeft();
    }

    /** Counts as {@link #countRead} would for transactions of that total weight, unless it would throw for one of them. */
    public boolean tryCountReads(int transactions, long bytes) {
        boolean fits = transactionsRead + transactions <= MAX_TRANSACTIONS_READ && bytesRead + bytes <= MAX_BYTES_READ;
        if (fits) {
            transactionsRead += transactions;
            bytesRead += bytes;
        }
        return fits;
    }

    public void countScannedBlocks(long blocks) {
        blocksScanned += blocks;
        requireWithin(blocksScanned, MAX_BLOCKS_SCANNED, "blocks");
    }

    /** The results that are not null, of reads that are small whatever the ledger holds. They wait for old history side by side. */
    static <T, R> List<R> overlapped(List<T> items, Function<T, @Nullable R> read) {
        if (items.size() == 1) {
            R only = read.apply(items.getFirst());
            return only == null ? List.of() : List.of(only);
        }
        List<R> results = new ArrayList<>(items.size());
        for (int from = 0; from < items.size(); from += NeedSource.MOST_NEEDS) {
            List<T> some = items.subList(from, Math.min(items.size(), from + NeedSource.MOST_NEEDS));
            for (R result : OverlappedReads.each(some, Integer.MAX_VALUE, read)) {
                if (result != null) {
                    results.add(result);
                }
            }
        }
        return results;
    }

    private Lookup<StoredTransaction> counted(@Nullable StoredTransaction found) {
        bytesRead += found == null ? 0 : found.transaction().weightBytes();
        return Lookup.ofNullable(found, Absence.UNKNOWN_TRANSACTION);
    }

    /** Comes before each read. Were it only after, each later call of a batch would read 16 MiB and then fail. */
    private void requireBytesLeft() {
        requireWithin(bytesRead, MAX_BYTES_READ, "bytes");
    }

    private static void requireWithin(long used, long limit, String unit) {
        if (used > limit) {
            throw new ReadLimitException(limit, unit);
        }
    }
}
