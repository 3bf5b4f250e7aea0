package tipfleet.serving.query;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.store.StoredTransaction;

/**
 * A page of what one transaction holds. A cursor's index is the position of its last item.
 *
 * @param <T> a log or a transfer
 */
interface TransactionPartsRead<T> extends PageRead<T> {
    Hash hash();

    /** Gives all of them, in their order, as often as it is asked. */
    Supplier<Stream<T>> parts(StoredTransaction stored, ChainView chain);

    int weightBytes(T part);

    @Override
    default Lookup<Page<T>> page(ChainView chain) {
        Paging paging = paging();
        return chain.transaction(hash()).flatMap(found -> {
            Cursor cursor = paging.cursor();
            if (cursor != null && !cursor.block().equals(BlockName.of(found.block()))) {
                // The ledger has used the hash again in a later block, so the cursor is in another transaction.
                return Lookup.absent(Absence.CURSOR_ABANDONED);
            }
            Supplier<Stream<T>> parts = parts(found, chain);
            int count = (int) parts.get().count();
            long start = paging.ascending() ? -1 : count;
            long past = cursor == null ? start : Math.min(cursor.index(), count);
            long first = paging.ascending() ? past + 1 : Math.max(0, past - paging.limit() - 1);
            List<T> near = parts.get()
                    .skip(first)
                    .limit(paging.ascending() ? paging.limit() + 1 : past - first)
                    .toList();
            PageBuilder<T> page = new PageBuilder<>(paging.limit(), this::weightBytes);
            boolean _ = (paging.ascending() ? near : near.reversed()).stream().allMatch(page::offer);
            int taken = paging.limit() - page.room();
            int last = (int) (paging.ascending() ? past + taken : past - taken);
            return Lookup.of(page.build(_ -> paging.at(found.block(), last), null));
        });
    }

    @Override
    default ReadKey key() {
        return new ReadKey.OfTransaction(hash());
    }
}
