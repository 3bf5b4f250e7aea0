package tipfleet.storage.index;

import java.io.IOException;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.ethereum.TransferRules;

/** A recent block's {@linkplain TransferRules#derivedParties derived parties}, in at most about 4% of its size. Any thread may read it. */
public final class DerivedParties {
    /** An account with fewer transactions is counted by reading them. */
    private static final int BUSY = 16;

    private static final int MAP_ENTRY_BYTES = 64;

    private final FiledTransactions filed;
    private final Map<Address, Integer> busy;

    /** Takes the entries under {@link EventKeys#transfers(Address)}, and how many each account has. */
    DerivedParties(LongStream entries, Map<Address, Integer> counts) {
        filed = new FiledTransactions(entries);
        busy = counts.entrySet().stream()
                .filter(each -> each.getValue() >= BUSY)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    public int sizeBytes() {
        return filed.sizeBytes() + busy.size() * MAP_ENTRY_BYTES;
    }

    /** The {@link Postings} under an account's key, or null if it has none. */
    public @Nullable Bytes find(Bytes key) {
        int[] indexes = filed.under(key);
        return indexes.length == 0 ? null : Postings.encode(indexes, true, 0);
    }

    /** Exactly how many transactions of the block, which is in that file, have the account with that key as a derived party. */
    public int count(Address account, Bytes key, BlockFile file) throws IOException {
        int count = busy.getOrDefault(account, 0);
        for (int index : count > 0 ? new int[0] : filed.under(key)) {
            count += TransferRules.isDerivedParty(
                            account, file.transaction(file.position(index)).decode())
                    ? 1
                    : 0;
        }
        return count;
    }
}
