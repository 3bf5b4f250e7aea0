package tipfleet.storage.store;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.EventKey;
import tipfleet.storage.blockfile.Prefetcher;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.search.HistoryUnavailableException;
import tipfleet.storage.search.NotCoveredException;
import tipfleet.storage.search.QueryReads;

/**
 * The ledger as it stood after one block. Any thread may read it while it is pinned; results outlive the pin.
 *
 * <p>Every read throws {@link DamagedDataException} rather than return bytes that fail their checksum. One that
 * needs history which is not at hand throws {@link NotCoveredException}, even after it has visited some items. Inside
 * {@link QueryReads#waiting} it waits instead, and throws {@link HistoryUnavailableException} if that is in vain. So null
 * and a short page always mean that there is no more.
 */
public interface Snapshot extends AutoCloseable {
    /** Reads ranges of one block's transactions for one thread, while the snapshot is pinned. */
    @FunctionalInterface
    interface Ranges {
        List<StoredTransaction> read(int firstIndex, int limit);
    }

    BlockHeader header();

    /** The height of the lowest block of this chain that the fleet has. It reads nothing. */
    long firstHeight();

    /** The block at that height on this snapshot's chain. */
    @Nullable
    BlockHeader block(long height);

    /** The block with that hash, if it is on this snapshot's chain. */
    @Nullable
    BlockHeader block(Hash hash);

    /**
     * The block with that hash, on this chain or abandoned. {@link #ethereum} and {@link #transactions} can read either.
     * Replicas may differ in the abandoned blocks that they have, so no answer that names a block may depend on this.
     */
    default @Nullable BlockHeader storedBlock(Hash hash) {
        return block(hash);
    }

    /** The {@code ethereum} member of a block on this chain. */
    Bytes ethereum(BlockHeader block);

    /** Its length, which may be known without a read. */
    default int ethereumBytes(BlockHeader block) {
        return ethereum(block).length();
    }

    /** Says that the members at these heights will be read soon. It neither waits nor throws. */
    default void prefetchEthereum(long fromHeight, long toHeight) {}

    /**
     * Visits up to {@code limit} transactions of a block on this chain, in block order from {@code firstIndex}, for as
     * long as {@code wantsMore} says so. They come one at a time, as each can be megabytes.
     */
    void transactions(BlockHeader block, int firstIndex, int limit, Predicate<StoredTransaction> wantsMore);

    /** The same, as a list. */
    default List<StoredTransaction> transactions(BlockHeader block, int firstIndex, int limit) {
        List<StoredTransaction> page = new ArrayList<>();
        transactions(block, firstIndex, limit, page::add);
        return page;
    }

    /** The same for several ranges of one block, which costs less than asking for each. */
    default Ranges ranges(BlockHeader block) {
        return (firstIndex, limit) -> transactions(block, firstIndex, limit);
    }

    /** The same for the transactions with those indexes. */
    default void transactions(BlockHeader block, BitSet indexes, Predicate<StoredTransaction> wantsMore) {
        boolean _ = indexes.stream()
                .allMatch(index -> wantsMore.test(transactions(block, index, 1).getFirst()));
    }

    /**
     * The indexes of a block's transactions that meet all conditions, where one is met by being filed under any of its keys. It may
     * leave later conditions unchecked once few are left. The block's member must be {@linkplain BlockMember#isIndexed indexed}.
     */
    default BitSet transactionsUnder(BlockHeader block, List<List<EventKey>> conditions) {
        return BlockFile.allIndexes(block);
    }

    /**
     * The indexes of a block's transactions that have one of the accounts as sender, recipient or party to any transfer. For an
     * old block it may give others too, and replicas differ in which.
     */
    default BitSet transactionsNaming(BlockHeader block, Collection<Address> accounts) {
        return BlockFile.allIndexes(block);
    }

    default @Nullable StoredTransaction transaction(Hash hash) {
        return transaction(hash, header().height());
    }

    /** The newest transaction with that hash up to the block at {@code height}, which may be any height of this chain. */
    @Nullable
    StoredTransaction transaction(Hash hash, long height);

    default Account account(Address address) {
        return account(address, header().height());
    }

    /** The account after the block at {@code height}, which may be any height of this chain. */
    Account account(Address address, long height);

    /**
     * Visits up to {@code limit} transactions sent or received strictly before that place, newest first and each once,
     * for as long as {@code wantsMore} says so.
     */
    void history(
            Address address, long beforeHeight, int beforeIndex, int limit, Predicate<StoredTransaction> wantsMore);

    /** The same for a range, in its order and up to its limit. History outside it is not read. */
    default void history(Address address, ScanRange range, Predicate<StoredTransaction> wantsMore) {
        boolean _ = scan(Indexes.HISTORY, Bytes.wrap(address.toBytes()), range).stream()
                .map(this::transactionOf)
                .allMatch(wantsMore);
    }

    /** The same, as a list. */
    default List<StoredTransaction> history(Address address, long beforeHeight, int beforeIndex, int limit) {
        List<StoredTransaction> page = new ArrayList<>();
        history(address, beforeHeight, beforeIndex, limit, page::add);
        return page;
    }

    /**
     * A key's entries in any index that keeps lists, as far as this chain has the range's heights. If it reaches sealed heights that the
     * index does not cover, it throws {@link NotIndexedException}.
     */
    List<RunEntry> scan(Index index, Bytes key, ScanRange range);

    /** The same for a list that may be too long to hold, for as long as {@code wantsMore} says so. */
    default void scan(Index index, Bytes key, ScanRange range, Predicate<RunEntry> wantsMore) {
        boolean _ = scan(index, key, range).stream().allMatch(wantsMore);
    }

    /** Whether the index covers all sealed heights of the range. Replicas differ in that while it is being filled in. */
    default boolean covers(Index index, ScanRange range) {
        return true;
    }

    /** A {@link #scan} for the key's postings. */
    default List<RunEntry> postings(EventKey key, ScanRange range) {
        return scan(Indexes.of(key), key.digest(), range);
    }

    /** A {@link #scan} of the account's transfers, which may leave out the transactions whose published fields name it. */
    default List<RunEntry> derivedMentions(Address address, ScanRange range) {
        return postings(EventKey.transfers(address), range);
    }

    default long historyLength(Address address, int level) {
        return historyLength(address, level, header().height());
    }

    /**
     * How many transactions the account's history has at that {@link FeatureLevel}, up to the block at {@code height}. It may have to read
     * each later block's index, so that block must be a recent one. It throws as {@link #scan} does.
     */
    long historyLength(Address address, int level, long height);

    /** The transaction that an index has filed as that entry. The entry's own value may differ between replicas. */
    default StoredTransaction transactionOf(RunEntry entry) {
        return transactions(Objects.requireNonNull(block(entry.height())), entry.index(), 1)
                .getFirst();
    }

    /** Follows what {@link #transaction} will read. Like the next two, it changes no result and asks no other machine. */
    default void prefetchTransaction(Hash hash, Prefetcher ahead) {}

    default void prefetchAccount(Address address, Prefetcher ahead) {}

    /** Follows the start of a first page. */
    default void prefetchHistory(Address address, Prefetcher ahead) {}

    /** Takes one more pin, unless the last one is already gone. Each pin needs its own {@link #close}. */
    boolean tryRetain();

    /** Releases one pin. */
    @Override
    void close();
}
