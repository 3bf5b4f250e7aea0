package tipfleet.serving.etherscan;

import java.util.stream.Stream;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.serving.query.BlockId;
import tipfleet.serving.query.ChainView;
import tipfleet.serving.query.CostClass;
import tipfleet.serving.query.EventPattern;
import tipfleet.serving.query.EventsRead;
import tipfleet.serving.query.Heights;
import tipfleet.serving.query.HistoryRead;
import tipfleet.serving.query.Lookup;
import tipfleet.serving.query.Page;
import tipfleet.serving.query.Paging;
import tipfleet.serving.query.Placed;
import tipfleet.serving.query.Read;
import tipfleet.serving.query.ReadKey;
import tipfleet.storage.ethereum.AssetTransfer;
import tipfleet.storage.ethereum.TransferKind;
import tipfleet.storage.store.StoredTransaction;

/**
 * Items of a list by their number. It {@linkplain ListWalk walks} the list as its result is consumed.
 *
 * @param from the lowest block, which like {@code to} is included
 */
record NumberedPage<T>(Source<T> source, BlockId from, BlockId to, boolean ascending, long skip, long count)
        implements Read<Stream<Placed<T>>> {
    /** The page may have rows that the fleet lacks. Etherscan's clients would take any list for the whole. */
    static final class BeforeFirstBlockException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /**
     * A list, and which of its items the action shows. Each is a record.
     *
     * @param <T> what an item has beside its transaction
     */
    interface Source<T> {
        Page<Placed<T>> page(Paging paging, ChainView chain);

        boolean shows(Placed<T> item);

        ReadKey key();
    }

    /** The transactions that an account itself sent or received. */
    record Transactions(Address account) implements Source<Transaction> {
        @Override
        public Page<Placed<Transaction>> page(Paging paging, ChainView chain) {
            Page<StoredTransaction> page = new HistoryRead(account, paging).published(chain);
            return new Page<>(
                    page.items().stream()
                            .map(each -> new Placed<>(each, 0, each.transaction()))
                            .toList(),
                    page.next(),
                    null);
        }

        @Override
        public boolean shows(Placed<Transaction> placed) {
            return account.equals(placed.item().from())
                    || account.equals(placed.item().to());
        }

        @Override
        public ReadKey key() {
            return new ReadKey.OfAccount(account);
        }
    }

    /** The matches of a pattern. A token's row cannot say that its transaction failed, so it is left out. */
    record Events<T>(EventPattern<T> pattern) implements Source<T> {
        @Override
        public Page<Placed<T>> page(Paging paging, ChainView chain) {
            return new EventsRead<>(pattern, paging).page(chain).orElseThrow(IllegalStateException::new);
        }

        @Override
        public boolean shows(Placed<T> placed) {
            return !(placed.item() instanceof AssetTransfer transfer)
                    || transfer.kind() == TransferKind.COIN
                    || placed.stored().transaction().succeeded();
        }

        @Override
        public ReadKey key() {
            return pattern.readKey();
        }
    }

    @Override
    public Lookup<Stream<Placed<T>>> run(ChainView chain) {
        return chain.height(from)
                .flatMap(first -> chain.height(to)
                        .map(last -> items(new Heights(first - 1, last == Long.MAX_VALUE ? last : last + 1), chain)));
    }

    private Stream<Placed<T>> items(Heights heights, ChainView chain) {
        Stream<Placed<T>> stored = new ListWalk<>(this, heights, chain).rows();
        // Only a page that needs a row from below the first block consumes this.
        Stream<Placed<T>> lacked = Stream.of(chain.firstHeight())
                .filter(first -> heights.after() + 1 < Math.min(first, heights.before()))
                .map(_ -> {
                    throw new BeforeFirstBlockException();
                });
        return (ascending ? Stream.concat(lacked, stored) : Stream.concat(stored, lacked)).limit(count);
    }

    @Override
    public CostClass cost() {
        return skip > 0 || count > 100 ? CostClass.SCAN : CostClass.PAGE;
    }

    @Override
    public String label() {
        return "numbered_page";
    }

    @Override
    public ReadKey key() {
        return source.key();
    }
}
