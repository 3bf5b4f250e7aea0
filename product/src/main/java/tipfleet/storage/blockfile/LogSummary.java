package tipfleet.storage.blockfile;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Hash;

/** Collects what a {@link BlockMember} of format 3 says of its block's logs. One thread owns it. */
final class LogSummary {
    private final int transactionCount;
    private final Set<Long> keys = new HashSet<>();
    private int slices;

    LogSummary(int transactionCount) {
        this.transactionCount = transactionCount;
    }

    static long key(Hash term, TermRole role) {
        return Murmur.fold(Key.fingerprint(term), role.number);
    }

    void addLog(int index) {
        // This is the last slice whose first index is not above that one.
        slices |= 1 << (int) (((index + 1L) * BlockMember.SLICES - 1) / transactionCount);
    }

    void addTerm(Hash term, TermRole role) {
        if (keys.size() <= BlockMember.MOST_KEYS) {
            keys.add(key(term, role));
        }
    }

    /** Those that have a log. */
    int slices() {
        return slices;
    }

    /** Null if there are too many terms for a filter that is read with every receipt. */
    @Nullable
    BloomFilter filter() {
        if (keys.size() > BlockMember.MOST_KEYS) {
            return null;
        }
        BloomFilter filter = BloomFilter.forKeys(keys.size());
        keys.forEach(filter::add);
        return filter;
    }
}
