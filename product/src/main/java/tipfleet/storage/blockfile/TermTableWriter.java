package tipfleet.storage.blockfile;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.ethereum.Topics;

/** Collects the entries of one {@link TermTable}, and writes it. One thread owns it. */
final class TermTableWriter {
    /** The head of an entry's group, the group's size and the gap, each at its longest. */
    private static final int MOST_ENTRY_BYTES = 15;

    private static final int USUAL_ENTRY_BYTES = 6;

    /** Beside its key and value, a term has a length and a share of the filter. */
    private static final int MOST_TERM_BYTES = 1 + 2;

    /** A shorter value stays in the table's page. */
    private static final int LONGEST_INLINE_BYTES = 255;

    private final int keyBytes;
    private final TermNumbers terms = new TermNumbers();

    /** For each entry, its term's number. */
    private int[] owners = new int[0];

    /** For each entry, the head of its group in the high half and its index in the low. */
    private long[] entries = new long[0];

    private int count;

    /** Once it is complete: the terms' numbers in order, their values in that order, and where each number's value ends. */
    private int[] order = new int[0];

    private ByteBuffer values = ByteBuffer.allocate(0);
    private int[] ends = new int[0];

    /** Only the last so many bytes of a term may be other than zero. */
    TermTableWriter(int keyBytes) {
        this.keyBytes = keyBytes;
    }

    /** Returns the term's number, which counts the terms that were added before it. */
    int add(Hash term, int head, int index) {
        int number = terms.numberOf(term);
        if (count == entries.length) {
            entries = Arrays.copyOf(entries, count + count / 2 + 16);
            owners = Arrays.copyOf(owners, entries.length);
        }
        owners[count] = number;
        entries[count++] = (long) head << Integer.SIZE | index;
        return number;
    }

    /** Encodes the values, and returns the most that {@link #write} will take. Nothing may be added afterwards. */
    long complete() {
        order = (keyBytes == Hash.BYTES
                        ? KeyOrder.ofHashes(terms, term -> term)
                        : KeyOrder.ofAddresses(terms, term -> Objects.requireNonNull(Topics.address(term))))
                .indexes();
        ends = new int[order.length];
        long[] grouped = groupByTerm();
        owners = new int[0];
        entries = new long[0];
        values = ByteBuffer.allocate(count * USUAL_ENTRY_BYTES);
        for (int i = 0, from = 0; i < order.length; i++) {
            int to = ends[order[i]];
            int most = (to - from) * MOST_ENTRY_BYTES;
            if (values.remaining() < most) {
                values = ByteBuffer.allocate(values.position() + Math.max(most, values.capacity() / 2))
                        .put(values.flip());
            }
            putValue(values, grouped, from, to);
            ends[order[i]] = values.position();
            from = to;
        }
        // The directory and the frames of pages and of long values add under a sixteenth.
        return ((long) order.length * (keyBytes + MOST_TERM_BYTES) + values.position()) * 17 / 16 + 128;
    }

    /** Writes the long values and then the table, and returns the position of its directory. */
    int write(FrameWriter frames, ByteBuffer out) {
        Queue<Integer> longValues = new ArrayDeque<>();
        for (int i = 0, from = 0; i < order.length; from = ends[order[i++]]) {
            if (ends[order[i]] - from > LONGEST_INLINE_BYTES) {
                frames.begin().put(values.array(), from, ends[order[i]] - from);
                longValues.add(frames.end());
            }
        }
        TableWriter table = new TableWriter(frames, out, keyBytes, order.length);
        for (int i = 0, from = 0; i < order.length; from = ends[order[i++]]) {
            Key key = TermTable.key(terms.get(order[i]), keyBytes);
            int length = ends[order[i]] - from;
            key.write(table.entry(key.fingerprint()));
            if (length > LONGEST_INLINE_BYTES) {
                out.put((byte) (1 + Integer.BYTES)).put(TermTable.ELSEWHERE).putInt(longValues.remove());
            } else {
                out.put((byte) length).put(values.array(), from, length);
            }
        }
        return table.finish();
    }

    /** The entries by their terms in order. It notes where each term's entries end. */
    private long[] groupByTerm() {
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
