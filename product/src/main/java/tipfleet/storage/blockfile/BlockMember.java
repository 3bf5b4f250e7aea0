package tipfleet.storage.blockfile;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.storage.ethereum.JsonSpan;
import tipfleet.storage.ethereum.Topics;
import tipfleet.storage.ethereum.TransactionMember;

/**
 * A block's {@code ethereum} member as it is stored: the published JSON, after a filter of the addresses and topics in
 * the block's logs. A search skips blocks by that filter, which we computed, and never by the published {@code
 * logsBloom}, which nobody may have checked. It grows with the logs, while a header's 2,048 bits fill up on a busy chain.
 *
 * <p>The filter has each key twice: alone, and with the number of the <i>slice</i>, or sixteenth of the transactions, that
 * it is in. So a search that has one match in a block reads a sixteenth of it.
 *
 * <p>That is format 2. A block of format 3 has {@link BlockEvents}, so its filter has no slices, and a busy block has none.
 *
 * <pre>
 * format 2: 1 | the filter's size (4) | filter | JSON                         or the JSON alone, which rules nothing out
 * format 3: 2 | the filter's size (4) | filter | slices with logs (2) | JSON  or nothing, if the block has no member
 * </pre>
 */
public final class BlockMember {
    /** The field of a log that is its address. Topics are fields 1 to 4. */
    public static final int ADDRESS = 0;

    public static final int MOST_TOPICS = 4;

    public static final int SLICES = 16;

    /** A set of slices has a bit for each. */
    static final int ALL_SLICES = (1 << SLICES) - 1;

    private static final byte FILTERED = 1;
    private static final byte INDEXED = 2;
    private static final int PREFIX_BYTES = 1 + Integer.BYTES;

    /** The filter is read with every receipt, so it stops growing at 16 KiB. */
    static final int MOST_KEYS = 8192;

    /** Stands for "some log", so that a search with no conditions can skip a block too. */
    private static final long ANY_LOG = Murmur.fold(0, -1);

    private final JsonSpan json;
    private final @Nullable BloomFilter logs;
    private final boolean isIndexed;
    private final int indexedSlices;

    /** Takes what {@link BlockFile#ethereum} gave. */
    public BlockMember(Bytes stored) {
        ByteBuffer in = ByteBuffer.wrap(stored.array());
        int form = stored.isEmpty() ? 0 : in.get(0);
        isIndexed = form == INDEXED;
        int filterEnd = isIndexed || form == FILTERED ? PREFIX_BYTES + in.getInt(1) : 0;
        logs = filterEnd > PREFIX_BYTES ? new BloomFilter(in.slice(PREFIX_BYTES, filterEnd - PREFIX_BYTES)) : null;
        indexedSlices = isIndexed ? in.getChar(filterEnd) : 0;
        json = JsonSpan.of(stored.array(), filterEnd + (isIndexed ? Character.BYTES : 0));
    }

    /** The member in format 3. */
    static Bytes store(Bytes published, LogSummary logs) {
        if (published.isEmpty()) {
            return published;
        }
        BloomFilter filter = logs.filter();
        int filterBytes = filter == null ? 0 : filter.sizeBytes();
        ByteBuffer out = ByteBuffer.allocate(PREFIX_BYTES + filterBytes + Character.BYTES + published.length());
        out.put(INDEXED).putInt(filterBytes);
        if (filter != null) {
            filter.write(out);
        }
        return Bytes.wrap(
                out.putChar((char) logs.slices()).put(published.array()).array());
    }

    /** The member in format 2. Only a block with logs or a {@code logsBloom} gets a filter. */
    public static Bytes store(Bytes published, List<Bytes> ofTransactions) {
        Set<Long> keys = published.isEmpty() ? Set.of() : keys(ofTransactions);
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

    /** What the filter of format 2 holds for a log with that text in that field. Hex of either case gives the same key. */
    static long key(int field, String text) {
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
    static int firstIndex(int slice, int transactionCount) {
        return (int) ((long) slice * transactionCount / SLICES);
    }

    /** Whether the block has a member, and its file has {@link BlockEvents}. */
    public boolean isIndexed() {
        return isIndexed;
    }

    /**
     * Leaves out only transactions that have no log which meets all of the conditions. A condition is some alternatives for one field,
     * as keys of a contract's logs or of a bare topic.
     */
    public BitSet candidates(List<List<EventKey>> conditions, int transactionCount) {
        int slices = isIndexed ? indexedSlices : slicesWith(ANY_LOG);
        for (List<EventKey> alternatives : conditions) {
            int found = 0;
            for (int i = 0; i < alternatives.size() && (slices & ~found) != 0; i++) {
                found |= slicesWith(alternatives.get(i));
            }
            slices &= found;
        }
        BitSet transactions = new BitSet();
        for (int slice = 0; slice < SLICES; slice++) {
            if ((slices >>> slice & 1) != 0) {
                transactions.set(firstIndex(slice, transactionCount), firstIndex(slice + 1, transactionCount));
            }
        }
        return transactions;
    }

    /** The kind of such a key is its field. */
    private int slicesWith(EventKey key) {
        if (isIndexed) {
            return logs == null || logs.mayContain(LogSummary.key(key.term(), TermRole.of(key.kind())))
                    ? ALL_SLICES
                    : 0;
        }
        Object value = key.kind() == ADDRESS ? Topics.address(key.term()) : key.term();
        return slicesWith(key(key.kind(), String.valueOf(value)));
    }

    /** Leaves out only slices where no log of a block of format 2 has that {@link #key}. */
    int slicesWith(long key) {
        if (logs == null) {
            return isAbsent() ? 0 : ALL_SLICES;
        }
        int slices = 0;
        for (int slice = logs.mayContain(key) ? 0 : SLICES; slice < SLICES; slice++) {
            slices |= logs.mayContain(inSlice(key, slice)) ? 1 << slice : 0;
        }
        return slices;
    }

    /** The JSON alone. */
    public Bytes published() {
        return Bytes.wrap(Arrays.copyOfRange(json.array(), json.offset(), json.offset() + json.length()));
    }

    private static Set<Long> keys(List<Bytes> all) {
        Set<Long> keys = new HashSet<>();
        for (int i = 0; i < SLICES; i++) {
            int slice = i;
            for (Bytes transaction : all.subList(firstIndex(slice, all.size()), firstIndex(slice + 1, all.size()))) {
                forEachKey(transaction, key -> {
                    keys.add(key);
                    keys.add(inSlice(key, slice));
                });
            }
        }
        return keys;
    }

    private static void forEachKey(Bytes transaction, LongConsumer action) {
        for (JsonSpan.Entries log = TransactionMember.logsOf(transaction).elements(); log.next(); ) {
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
