package tipfleet.storage.blockfile;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.storage.ethereum.JsonSpan;
import tipfleet.storage.ethereum.TransactionMember;

/**
 * A block's {@code ethereum} member as it is stored: the published JSON, after a filter of the addresses and topics in
 * the block's logs. A search skips blocks by that filter, which we computed, and never by the published {@code
 * logsBloom}, which nobody may have checked. It grows with the logs, while a header's 2,048 bits fill up on a busy chain.
 *
 * <p>The filter has each key twice: alone, and with the number of the <i>slice</i>, or sixteenth of the transactions, that
 * it is in. So a search that has one match in a block reads a sixteenth of it.
 *
 * <pre>
 * 1 | the filter's size (4) | filter | JSON        or the JSON alone, which then rules nothing out
 * </pre>
 */
public final class BlockMember {
    /** The field of a log that is its address. Topics are fields 1 to 4. */
    public static final int ADDRESS = 0;

    public static final int MOST_TOPICS = 4;

    public static final int SLICES = 16;

    /** A set of slices has a bit for each. */
    public static final int ALL_SLICES = (1 << SLICES) - 1;

    private static final byte FILTERED = 1;
    private static final int PREFIX_BYTES = 1 + Integer.BYTES;

    /** The filter is read with every receipt, so it stops growing at 16 KiB. */
    private static final int MOST_KEYS = 8192;

    /** Stands for "some log", so that a search with no conditions can skip a block too. */
    private static final long ANY_LOG = Murmur.fold(0, -1);

    private final JsonSpan json;
    private final @Nullable BloomFilter logs;

    /** Takes what {@link BlockFile#ethereum} gave. */
    public BlockMember(Bytes stored) {
        ByteBuffer in = ByteBuffer.wrap(stored.array());
        int filterBytes = !stored.isEmpty() && in.get() == FILTERED ? in.getInt() : 0;
        logs = filterBytes == 0 ? null : new BloomFilter(in.limit(PREFIX_BYTES + filterBytes));
        json = JsonSpan.of(stored.array(), filterBytes == 0 ? 0 : in.limit());
    }

    /** The stored form of the block's member. Only a block with logs or a {@code logsBloom} gets a filter. */
    public static Bytes store(Block block) {
        Bytes published = block.ethereum();
        Set<Long> keys = published.isEmpty() ? Set.of() : keys(block);
        if (keys.isEmpty()
                && JsonSpan.of(published.array(), 0)
                        .member("header")
                        .member("logsBloom")
                        .isMissing()) {
            return published;
        }
        BloomFilter filter = BloomFilter.forKeys(Math.min(keys.size(), MOST_KEYS));
        keys.forEach(filter::add);
        ByteBuffer out = ByteBuffer.allocate(PREFIX_BYTES + filter.sizeBytes() + published.length());
        filter.write(out.put(FILTERED).putInt(filter.sizeBytes()));
        return Bytes.wrap(out.put(published.array()).array());
    }

    /** What the filter holds for a log with that text in that field. Hex of either case gives the same key. */
    public static long key(int field, String text) {
        long key = Murmur.fold(field, text.length());
        for (int from = 0; from < text.length(); from += Long.BYTES) {
            long word = 0;
            for (int at = from; at < Math.min(from + Long.BYTES, text.length()); at++) {
                word = word << Byte.SIZE | ((text.charAt(at) | 0x20) & 0xFF);
            }
            key = Murmur.fold(key, word);
        }
        return key;
    }

    /** Whether the block was published with no member. Then its transactions' members do not count either. */
    public boolean isAbsent() {
        return json.isMissing();
    }

    public JsonSpan chainId() {
        return json.member("chainId");
    }

    public JsonSpan header() {
        return json.member("header");
    }

    /** The index of a slice's first transaction. The slice after the last gives their count. */
    public static int firstIndex(int slice, int transactionCount) {
        return (int) ((long) slice * transactionCount / SLICES);
    }

    /** Leaves out only slices that have no log. */
    public int slicesWithLogs() {
        return slicesWith(ANY_LOG);
    }

    /** Leaves out only slices where no log has that {@link #key}. */
    public int slicesWith(long key) {
        if (logs == null) {
            return isAbsent() ? 0 : ALL_SLICES;
        }
        int slices = 0;
        for (int slice = logs.mayContain(key) ? 0 : SLICES; slice < SLICES; slice++) {
            slices |= logs.mayContain(inSlice(key, slice)) ? 1 << slice : 0;
        }
        return slices;
    }

    Bytes published() {
        return Bytes.wrap(Arrays.copyOfRange(json.array(), json.offset(), json.offset() + json.length()));
    }

    private static Set<Long> keys(Block block) {
        Set<Long> keys = new HashSet<>();
        List<Transaction> all = block.transactions();
        for (int i = 0; i < SLICES; i++) {
            int slice = i;
            for (Transaction transaction :
                    all.subList(firstIndex(slice, all.size()), firstIndex(slice + 1, all.size()))) {
                forEachKey(transaction, key -> {
                    keys.add(key);
                    keys.add(inSlice(key, slice));
                });
            }
        }
        return keys;
    }

    private static void forEachKey(Transaction transaction, LongConsumer action) {
        for (JsonSpan.Entries log =
                        TransactionMember.logsOf(transaction.ethereum()).elements();
                log.next(); ) {
            action.accept(ANY_LOG);
            keyIfText(ADDRESS, log.value().member("address"), action);
            JsonSpan.Entries topic = log.value().member("topics").elements();
            for (int field = 1; field <= MOST_TOPICS && topic.next(); field++) {
                keyIfText(field, topic.value(), action);
            }
        }
    }

    private static void keyIfText(int field, JsonSpan value, LongConsumer action) {
        String text = value.text();
        if (text != null) {
            action.accept(key(field, text));
        }
    }

    private static long inSlice(long key, int slice) {
        return Murmur.fold(key, 1 + slice);
    }
}
