package tipfleet.storage.blockfile;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.ethereum.Topics;

/** Collects the entries of one {@link TermTable}, and writes it. One thread owns it. */
final class TermTableWriter {
    /** An entry's head, and with it that of its group, the group's size and the gap, each at its longest. */
    private static final int MOST_ENTRY_BYTES = 15;

    /** Beside its key, a term has a value's length, a share of the filter, and perhaps a pointer and a frame. */
    private static final int MOST_TERM_BYTES = 1 + 2 + 5 + FrameReader.OVERHEAD;

    /** A shorter value stays in the table's page. */
    private static final int LONGEST_INLINE_BYTES = 255;

    private final int keyBytes;
    private final Map<Hash, Integer> numbers = new HashMap<>();
    private final List<Hash> terms = new ArrayList<>();

    /** For each entry, its term's number. */
    private int[] owners = new int[0];

    /** For each entry, the head of its group in the high half and its index in the low. */
    private long[] entries = new long[0];

    private int count;

    /** Only the last so many bytes of a term may be other than zero. */
    TermTableWriter(int keyBytes) {
        this.keyBytes = keyBytes;
    }

    /** Returns the term's number, which counts the terms that were added before it. */
    int add(Hash term, int head, int index) {
        Integer number = numbers.get(term);
        if (number == null) {
            number = terms.size();
            numbers.put(term, number);
            terms.add(term);
        }
        if (count == entries.length) {
            entries = Arrays.copyOf(entries, 2 * count + 16);
            owners = Arrays.copyOf(owners, entries.length);
        }
        owners[count] = number;
        entries[count++] = (long) head << Integer.SIZE | index;
        return number;
    }

    /** Page frames and the directory add under a sixteenth. */
    long sizeBound() {
        return ((long) terms.size() * (keyBytes + MOST_TERM_BYTES) + (long) count * MOST_ENTRY_BYTES) * 17 / 16 + 128;
    }

    /** Writes the long values and then the table, and returns the position of its directory. */
    int write(FrameWriter frames, ByteBuffer out) {
        KeyOrder sorted = keyBytes == Hash.BYTES
                ? KeyOrder.ofHashes(terms, term -> term)
                : KeyOrder.ofAddresses(terms, term -> Objects.requireNonNull(Topics.address(term)));
        int[] order = sorted.indexes();
        int[] ends = new int[terms.size()];
        long[] grouped = groupByTerm(order, ends);
        ByteBuffer values = ByteBuffer.allocate(count * MOST_ENTRY_BYTES);
        for (int i = 0, from = 0; i < order.length; i++) {
            int to = ends[order[i]];
            int start = values.position();
            putValue(values, grouped, from, to);
            if (values.position() - start > LONGEST_INLINE_BYTES) {
                frames.begin().put(values.slice(start, values.position() - start));
                values.position(start).put(TermTable.ELSEWHERE).putInt(frames.end());
            }
            ends[order[i]] = values.position();
            from = to;
        }
        TableWriter table = new TableWriter(frames, out, keyBytes, order.length);
        for (int i = 0, from = 0; i < order.length; from = ends[order[i++]]) {
            Key key = TermTable.key(terms.get(order[i]), keyBytes);
            int length = ends[order[i]] - from;
            key.write(table.entry(key.fingerprint())).put((byte) length).put(values.array(), from, length);
        }
        return table.finish();
    }

    /** The entries by their terms in that order. It notes where each term's end. */
    private long[] groupByTerm(int[] order, int[] ends) {
        for (int i = 0; i < count; i++) {
            ends[owners[i]]++;
        }
        for (int i = 0, start = 0; i < order.length; i++) {
            int size = ends[order[i]];
            ends[order[i]] = start;
            start += size;
        }
        long[] grouped = new long[count];
        for (int i = 0; i < count; i++) {
            grouped[ends[owners[i]]++] = entries[i];
        }
        return grouped;
    }

    private static void putValue(ByteBuffer out, long[] entries, int from, int to) {
        Arrays.sort(entries, from, to);
        for (int first = from, end; first < to; first = end) {
            long head = entries[first] >>> Integer.SIZE;
            int bytes = 0;
            for (end = first; end < to && entries[end] >>> Integer.SIZE == head; end++) {
                int gap = gap(entries, first, end);
                bytes += gap == 0 ? 0 : Fields.varintSize(gap);
            }
            Fields.putVarint(out, head + 1);
            Fields.putVarint(out, bytes);
            for (int i = first; i < end; i++) {
                if (gap(entries, first, i) > 0) {
                    Fields.putVarint(out, gap(entries, first, i));
                }
            }
        }
    }

    /** It is zero for a repeated entry. */
    private static int gap(long[] entries, int first, int at) {
        return (int) entries[at] - (at == first ? -1 : (int) entries[at - 1]);
    }
}
