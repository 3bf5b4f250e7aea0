package tipfleet.serving.query;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.serving.query.PaymentsRead.Part;
import tipfleet.serving.query.PaymentsRead.Payment;
import tipfleet.storage.store.StoredTransaction;

/**
 * Reads the payments of a few accounts from their histories, oldest first. A transaction is taken only while every history that has more
 * shows its next one, so none is passed over.
 */
final class MergedHistories {
    /** Few runs hold so many heights, so even the search for an account that has nothing ends in one turn's time. */
    private static final long MOST_HEIGHTS = 1 << 20;

    /** Keeps a turn short, so that other queries have theirs in between. */
    private static final int MOST_TRANSACTIONS = 1024;

    /** A history's first page is short, since a busier account may end the turn before it is used. Each later one is longer. */
    private static final int FIRST_PAGE = 4;

    private static final int LONGEST_PAGE = 256;

    /** What is kept of a transaction, whose calldata may be megabytes. */
    private record Row(BlockHeader block, int index, List<Payment> payments) {
        static final Comparator<Row> OLDEST_FIRST =
                Comparator.comparingLong((Row row) -> row.block.height()).thenComparingInt(Row::index);
    }

    private final ChainView chain;
    private final long top;
    private final Heights heights;
    private final Function<StoredTransaction, List<Payment>> paymentsOf;
    private final List<History> histories = new ArrayList<>();
    private final List<Part> parts = new ArrayList<>();

    MergedHistories(
            ChainView chain,
            Collection<Address> accounts,
            long above,
            long upTo,
            Function<StoredTransaction, List<Payment>> paymentsOf) {
        this.chain = chain;
        this.paymentsOf = paymentsOf;
        top = above + Math.min(MOST_HEIGHTS, upTo - above);
        heights = new Heights(above, top + 1);
        accounts.forEach(account -> histories.add(new History(account)));
    }

    /** See {@link PaymentSearch#above}. */
    List<Part> read(BooleanSupplier timeIsUp) {
        int items = 0;
        for (int rows = 0; rows < MOST_TRANSACTIONS && items < PaymentSearch.MOST_ITEMS; rows++) {
            List<History> empty = histories.stream().filter(History::needsPage).toList();
            if (rows > 0 && !empty.isEmpty() && timeIsUp.getAsBoolean()) {
                break;
            }
            Iterator<Page<Row>> pages =
                    ChainView.overlapped(empty, History::nextPage).iterator();
            empty.forEach(history -> history.add(pages.next()));
            histories.removeIf(history -> history.rows.isEmpty());
            if (histories.isEmpty()) {
                extendTo(chain.header(top), List.of(), Integer.MAX_VALUE);
                return parts;
            }
            Row oldest = takeOldest();
            extendTo(oldest.block(), oldest.payments(), oldest.index() + 1);
            items += oldest.payments().size();
        }
        // The last block may have more. Reading it again next turn is cheaper than going on in its own index.
        return parts.size() > 1 ? parts.subList(0, parts.size() - 1) : parts;
    }

    /** A transaction between two of the accounts is in both histories, and is taken from both. */
    private Row takeOldest() {
        Row oldest = histories.stream()
                .map(history -> history.rows.element())
                .min(Row.OLDEST_FIRST)
                .orElseThrow();
        for (History history : histories) {
            if (Row.OLDEST_FIRST.compare(history.rows.element(), oldest) == 0) {
                history.rows.remove();
            }
        }
        return oldest;
    }

    /** Notes that all before that place has been read. */
    private void extendTo(BlockHeader block, List<Payment> payments, int endIndex) {
        List<Payment> items = new ArrayList<>();
        if (!parts.isEmpty()) {
            Part last = parts.removeLast();
            if (last.block().height() == block.height()) {
                items = last.items();
            } else {
                parts.add(new Part(last.block(), last.items(), last.block().transactionCount()));
            }
        }
        items.addAll(payments);
        parts.add(new Part(block, items, Math.min(endIndex, block.transactionCount())));
    }

    private final class History {
        final Queue<Row> rows = new ArrayDeque<>();
        private final Address account;
        private int limit = FIRST_PAGE;
        private boolean hasMore = true;
        private @Nullable Cursor cursor;

        History(Address account) {
            this.account = account;
        }

        boolean needsPage() {
            return rows.isEmpty() && hasMore;
        }

        /** It changes nothing, since a read that lacks something is made again. */
        Page<Row> nextPage() {
            Paging paging = new Paging(Cursor.ListName.history(account), heights, true, limit, cursor);
            Page<StoredTransaction> page =
                    new HistoryRead(account, paging).page(chain).orElseThrow(IllegalStateException::new);
            List<Row> found = ChainView.overlapped(
                    page.items(), stored -> new Row(stored.block(), stored.index(), paymentsOf.apply(stored)));
            return new Page<>(found, page.next(), null);
        }

        void add(Page<Row> page) {
            rows.addAll(page.items());
            cursor = page.next();
            hasMore = cursor != null;
            limit = Math.min(LONGEST_PAGE, 8 * limit);
        }
    }
}
