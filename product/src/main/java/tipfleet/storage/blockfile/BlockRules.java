package tipfleet.storage.blockfile;

import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Transaction;

/** What a block must satisfy beyond the syntax of the form that it was published in. */
public final class BlockRules {
    /** A query holds a transaction in memory whole, so one huge transaction could otherwise stop every replica. */
    static final int LARGEST_MEMBER_BYTES = 16 << 20;

    /** Several times what fits an Ethereum block. As JSON, so many take about as much as the largest {@code data}. */
    static final int MOST_TRANSFERS = 100_000;

    private BlockRules() {}

    /** Throws {@link InvalidBlockException} for the first field that breaks a rule. */
    public static void check(Block block) {
        if (block.height() < 0 || block.height() == Long.MAX_VALUE) {
            throw new InvalidBlockException("height", "must be from 0 to " + (Long.MAX_VALUE - 1));
        }
        if (block.time() < 0) {
            throw new InvalidBlockException("time", "must not be negative");
        }
        if (block.hash().equals(block.parent())) {
            throw new InvalidBlockException("parent", "must differ from the block's own hash");
        }
        checkSize(block.ethereum(), "ethereum");
        for (int i = 0; i < block.transactions().size(); i++) {
            try {
                checkSize(block.transactions().get(i).data(), "data");
                checkSize(block.transactions().get(i).ethereum(), "ethereum");
                if (block.transactions().get(i).transfers().size() > MOST_TRANSFERS) {
                    throw new InvalidBlockException("transfers", "must not be more than " + MOST_TRANSFERS);
                }
            } catch (InvalidBlockException e) {
                throw e.within("transactions[" + i + "]");
            }
        }
        List<Transaction> transactions = block.transactions();
        List<Account> accounts = block.accounts();
        checkDistinct(
                "transactions",
                "hash",
                KeyOrder.ofHashes(transactions, Transaction::hash),
                i -> transactions.get(i).hash());
        checkDistinct(
                "accounts",
                "address",
                KeyOrder.ofAddresses(accounts, Account::address),
                i -> accounts.get(i).address());
    }

    private static void checkSize(Bytes member, String field) {
        if (member.length() > LARGEST_MEMBER_BYTES) {
            throw new InvalidBlockException(field, "must not be over " + LARGEST_MEMBER_BYTES + " bytes");
        }
    }

    private static void checkDistinct(String list, String keyField, KeyOrder keys, IntFunction<Object> key) {
        int[] order = keys.indexes();
        keys.repeats().stream()
                .boxed()
                .min(Comparator.comparingInt(rank -> order[rank]))
                .ifPresent(rank -> {
                    throw new InvalidBlockException(
                            "%s[%d].%s".formatted(list, order[rank], keyField),
                            "%s is listed twice, first as %s[%d]"
                                    .formatted(key.apply(order[rank]), list, order[rank - 1]));
                });
    }
}
