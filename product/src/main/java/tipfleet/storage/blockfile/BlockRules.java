package tipfleet.storage.blockfile;

import java.util.Comparator;
import java.util.function.IntFunction;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Transaction;

/** What a block must satisfy beyond the syntax of the form that it was published in. */
public final class BlockRules {
    /** A query holds a transaction in memory whole, so one huge transaction could otherwise stop every replica. */
    static final int LARGEST_MEMBER_BYTES = 16 << 20;

    /** Several times what fits an Ethereum block. As JSON, so many take about as much as the largest {@code data}. */
    static final int MOST_TRANSFERS = 100_000;

    private final KeyList hashes;
    private final KeyList addresses;

    /** Begins to check a block as it arrives. Every method throws {@link InvalidBlockException} for a field that breaks a rule. */
    BlockRules(BlockHeader header, Bytes ethereum) {
        if (header.height() < 0 || header.height() == Long.MAX_VALUE) {
            throw new InvalidBlockException("height", "must be from 0 to " + (Long.MAX_VALUE - 1));
        }
        if (header.time() < 0) {
            throw new InvalidBlockException("time", "must not be negative");
        }
        if (header.hash().equals(header.parent())) {
            throw new InvalidBlockException("parent", "must differ from the block's own hash");
        }
        checkSize(ethereum, "ethereum");
        hashes = KeyList.ofHashes(header.transactionCount());
        addresses = KeyList.ofAddresses(header.transactionCount());
    }

    /** Throws {@link InvalidBlockException} for the first field that breaks a rule. */
    public static void check(Block block) {
        BlockRules rules = new BlockRules(block.header(), block.ethereum());
        block.transactions().forEach(rules::add);
        block.accounts().forEach(rules::add);
        rules.finish();
    }

    void add(Transaction transaction) {
        try {
            checkSize(transaction.data(), "data");
            checkSize(transaction.ethereum(), "ethereum");
            if (transaction.transfers().size() > MOST_TRANSFERS) {
                throw new InvalidBlockException("transfers", "must not be more than " + MOST_TRANSFERS);
            }
        } catch (InvalidBlockException e) {
            throw e.within("transactions[" + hashes.size() + "]");
        }
        hashes.add(transaction.hash());
    }

    void add(Account account) {
        addresses.add(account.address());
    }

    void finish() {
        checkDistinct("transactions", "hash", new KeyOrder(hashes), hashes::hash);
        checkDistinct("accounts", "address", new KeyOrder(addresses), addresses::address);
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
