package tipfleet.storage.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;

/**
 * The ledger as it stood after one block. Any thread may read it while it is pinned; results outlive the pin.
 *
 * <p>Every read throws {@link DamagedDataException} rather than return bytes that fail their checksum.
 */
public interface Snapshot extends AutoCloseable {
    BlockHeader header();

    /** The block at that height on this snapshot's chain. */
    @Nullable
    BlockHeader block(long height);

    /** The block with that hash, if it is on this snapshot's chain. */
    @Nullable
    BlockHeader block(Hash hash);

    /** The {@code ethereum} member of a block on this chain. */
    Bytes ethereum(BlockHeader block);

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

    /** The newest transaction on this chain with that hash. */
    @Nullable
    StoredTransaction transaction(Hash hash);

    default Account account(Address address) {
        return account(address, header().height());
    }

    /** The account after the block at {@code height}, which must not be below the height that the pin keeps. */
    Account account(Address address, long height);

    /**
     * Visits up to {@code limit} transactions sent or received strictly before that place, newest first and each once,
     * for as long as {@code wantsMore} says so.
     */
    void history(
            Address address, long beforeHeight, int beforeIndex, int limit, Predicate<StoredTransaction> wantsMore);

    /** The same, as a list. */
    default List<StoredTransaction> history(Address address, long beforeHeight, int beforeIndex, int limit) {
        List<StoredTransaction> page = new ArrayList<>();
        history(address, beforeHeight, beforeIndex, limit, page::add);
        return page;
    }

    /** Takes one more pin, unless the last one is already gone. Each pin needs its own {@link #close}. */
    boolean tryRetain();

    /** Releases one pin. */
    @Override
    void close();
}
