package tipfleet.storage.index;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.storage.blockfile.BlockFile;

/**
 * A recent block's part of {@link Indexes#EVENTS}, in eight bytes for each key of each transaction. It keeps only the start of a key, so
 * rarely it names a transaction too many. Any thread may read it.
 */
public final class BlockEvents {
    /** A block file has under 2 GiB, and a transaction takes over 32 bytes. */
    private static final long INDEX_MASK = (1 << 26) - 1;

    private static final int MAP_ENTRY_BYTES = 72;

    /** Sorted. Each is the start of a key, and a transaction's index. */
    private final long[] entries;

    private final BlockHoldings holdings;
    private final Map<Address, Integer> derivedMentions = new HashMap<>();
    private final boolean hasMembers;

    /** Reads the whole file, for as long as {@code pace} allows. */
    public BlockEvents(BlockFile file, IndexPass.Pace pace) throws IOException {
        LongStream.Builder all = LongStream.builder();
        IndexPass pass = new IndexPass(pace);
        Set<AssetIndex.Holding> held = new HashSet<>();
        pass.onEventKey((key, index) -> all.add(start(key) | index));
        pass.onTransfers(transfers -> AssetIndex.forEach(transfers, held::add));
        pass.onDerivedParty((party, _) -> derivedMentions.merge(party, 1, Integer::sum));
        pass.run(file);
        holdings = new BlockHoldings(held);
        long[] sorted = all.build().sorted().toArray();
        entries = IntStream.range(0, sorted.length)
                .filter(i -> i == 0 || sorted[i] != sorted[i - 1])
                .mapToLong(i -> sorted[i])
                .toArray();
        hasMembers = pass.hasMembers();
    }

    public int sizeBytes() {
        return entries.length * Long.BYTES + holdings.sizeBytes() + derivedMentions.size() * MAP_ENTRY_BYTES;
    }

    /** How many of the block's transactions name the account only in a transfer that was not published. */
    public int derivedMentions(Address account) {
        return derivedMentions.getOrDefault(account, 0);
    }

    /** Exactly the tokens that the account sends or receives in this block. */
    public List<Bytes> assetsOf(Address account) {
        return holdings.of(account);
    }

    /** The key's {@link Postings}, or null if it has none. */
    public @Nullable Bytes find(Bytes key) {
        int from = firstAtLeast(start(key));
        int[] indexes = new int[firstAtLeast(start(key) | INDEX_MASK) - from];
        for (int i = 0; i < indexes.length; i++) {
            indexes[i] = (int) (entries[from + i] & INDEX_MASK);
        }
        return indexes.length == 0 ? null : Postings.encode(indexes, hasMembers, 0);
    }

    private int firstAtLeast(long entry) {
        int place = Arrays.binarySearch(entries, entry);
        return place < 0 ? ~place : place;
    }

    private static long start(Bytes key) {
        return ByteBuffer.wrap(key.array()).getLong() & ~INDEX_MASK;
    }
}
