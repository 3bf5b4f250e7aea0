package tipfleet.serving.query;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.serving.query.PaymentsRead.Part;
import tipfleet.serving.query.PaymentsRead.Payment;
import tipfleet.storage.blockfile.BlockMember;
import tipfleet.storage.ethereum.AssetTransfer;
import tipfleet.storage.ethereum.TransferKind;
import tipfleet.storage.ethereum.TransferRules;
import tipfleet.storage.store.StoredTransaction;

/** Finds the payments that some accounts made or received. Indexes only choose the transactions to read, and one rule then picks the items. */
public final class PaymentSearch {
    /** About 4 MB of JSON. A search ends with the transaction that brings it to so many. */
    static final int MOST_ITEMS = 16_384;

    /** So many blocks are searched one by one, each in its own index. They are recent, unless a crowd of watchers is far behind. */
    private static final int MOST_BLOCKS = 16;

    /** Searching one history costs about as much as reading so many transactions in a row. */
    private static final int TRANSACTIONS_A_SEARCH = 100;

    private final ChainView chain;
    private final AccountSet accounts;
    private final Set<Address> listed;
    private int itemsFound;

    public PaymentSearch(ChainView chain, AccountSet accounts) {
        this.chain = chain;
        this.accounts = accounts;
        listed = new HashSet<>(accounts.listed());
    }

    /**
     * Searches a block of the tip's chain from its start. An old one may be only in the archive, where the first pages of a few histories
     * cost less to read. If those do not cover it, the block is searched, so a part never ends before it is full.
     */
    Part inBlock(BlockHeader block) {
        long height = block.height();
        if (readsHistories(height) && block.transactionCount() > TRANSACTIONS_A_SEARCH * accounts.size()) {
            Part part = new MergedHistories(chain, listed, height - 1, height, this::paymentsOf)
                    .read(() -> true)
                    .getLast();
            if (part.endsBlock()) {
                return part;
            }
        }
        return inBlock(block, 0);
    }

    /** Searches one block from that transaction on. The block may be an abandoned one. */
    public Part inBlock(BlockHeader block, int firstIndex) {
        boolean plain = isPlain(block);
        List<Payment> items = new ArrayList<>();
        Predicate<StoredTransaction> take = stored -> {
            items.addAll(paymentsOf(stored, () -> plain));
            return itemsFound + items.size() < MOST_ITEMS;
        };
        if (accounts.isEvery()) {
            chain.snapshot().transactions(block, firstIndex, Integer.MAX_VALUE, take);
        } else {
            BitSet naming = chain.snapshot().transactionsNaming(block, listed);
            naming.clear(0, firstIndex);
            chain.snapshot().transactions(block, naming, take);
        }
        itemsFound += items.size();
        return new Part(
                block,
                items,
                itemsFound < MOST_ITEMS
                        ? block.transactionCount()
                        : items.getLast().index() + 1);
    }

    /**
     * Searches on from a height below the tip, for as far as one turn of a stream may go. The parts are in the chain's order, and may be
     * empty. The last one says how far the search came, and only it may leave its block unfinished.
     */
    public List<Part> above(long height, BooleanSupplier timeIsUp) {
        if (readsHistories(height)) {
            return new MergedHistories(chain, listed, height, chain.tip().height(), this::paymentsOf).read(timeIsUp);
        }
        List<Part> parts = new ArrayList<>();
        for (BlockHeader block : chain.headersAbove(height, MOST_BLOCKS)) {
            parts.add(inBlock(block, 0));
            if (itemsFound >= MOST_ITEMS || timeIsUp.getAsBoolean()) {
                break;
            }
        }
        return parts;
    }

    /** Below that feature level, a history lacks the transfers that only logs show. */
    private boolean readsHistories(long height) {
        return chain.tip().height() - height > MOST_BLOCKS
                && accounts.size() <= AccountSet.MOST_WATCHED
                && chain.hasLevel(FeatureLevel.TWO);
    }

    private List<Payment> paymentsOf(StoredTransaction stored) {
        return paymentsOf(stored, () -> isPlain(stored.block()));
    }

    /** @param inPlainBlock is asked only if logs or a receipt show a transfer, since the answer may take a read of the archive */
    private List<Payment> paymentsOf(StoredTransaction stored, BooleanSupplier inPlainBlock) {
        Transaction transaction = stored.transaction();
        if (!transaction.succeeded()) {
            return List.of();
        }
        List<Payment> items = new ArrayList<>();
        if (transaction.to() != null && !transaction.value().equals(Amount.ZERO)) {
            var own = new AssetTransfer(
                    TransferKind.PAYMENT, null, transaction.from(), transaction.to(), transaction.value(), null);
            items.add(new Payment(transaction.hash(), stored.index(), null, own));
        }
        List<AssetTransfer> transfers = TransferRules.of(transaction);
        int published = transaction.transfers().size();
        int counted = transfers.size() > published && inPlainBlock.getAsBoolean() ? published : transfers.size();
        for (int position = 0; position < counted; position++) {
            items.add(new Payment(transaction.hash(), stored.index(), position, transfers.get(position)));
        }
        items.removeIf(item -> !matches(item.transfer()));
        return items;
    }

    private boolean matches(AssetTransfer transfer) {
        return accounts.isEvery() || listed.contains(transfer.from()) || listed.contains(transfer.to());
    }

    /** In a block without an {@code ethereum} member, those of the transactions do not count. */
    private boolean isPlain(BlockHeader block) {
        return new BlockMember(chain.snapshot().ethereum(block)).isAbsent();
    }
}
