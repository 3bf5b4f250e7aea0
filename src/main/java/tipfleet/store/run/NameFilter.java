package tipfleet.store.run;

import java.io.IOException;
import java.util.Arrays;
import tipfleet.blockfile.Mix;

/**
 * Builds and asks the Bloom filter of one segment's names. All of a name's bits are in one 64-byte line, which has its
 * own checksum, so asking costs one cache miss. At 12 bits a name it passes about one absent name in 200.
 */
final class NameFilter {
    private static final int LINE_BYTES = 64;
    private static final int LINE_BITS = (LINE_BYTES - RunFile.CHECKSUM_BYTES) * Byte.SIZE;
    private static final int NAMES_PER_PAGE = Page.BYTES / LINE_BYTES * LINE_BITS / 12;
    private static final int BITS_SET = 6;

    private long[] fingerprints = new long[NAMES_PER_PAGE];
    private int count;

    /** Every byte of the name counts: publishers' hashes and addresses need not be random. */
    static long fingerprint(byte[] bytes, int keyStart, int keyLength) {
        int lastWord = keyStart + Math.min(keyLength, Entries.NAME_BYTES) - Long.BYTES;
        long state = 0;
        for (int at = keyStart; at < lastWord; at += Long.BYTES) {
            state = Mix.fold(state, (long) Entries.LONGS.get(bytes, at));
        }
        return Mix.fold(state, (long) Entries.LONGS.get(bytes, lastWord));
    }

    /** Asks the filter that fills that many pages from that position. */
    static boolean mayContain(RunFile file, long position, int pages, long fingerprint) {
        byte[] line = file.read(position + lineStart(fingerprint, pages), new byte[LINE_BYTES], LINE_BYTES);
        for (int i = 0; i < BITS_SET; i++) {
            int bit = bit(fingerprint, i);
            if ((line[bit >>> 3] & (1 << (bit & 7))) == 0) {
                return false;
            }
        }
        return true;
    }

    void add(long fingerprint) {
        if (count > 0 && fingerprints[count - 1] == fingerprint) {
            return;
        }
        if (count == fingerprints.length) {
            fingerprints = Arrays.copyOf(fingerprints, 2 * count);
        }
        fingerprints[count++] = fingerprint;
    }

    /** Writes the filter and empties it. Returns how many pages it fills. */
    int moveTo(RunFileWriter file) throws IOException {
        int pages = Math.ceilDiv(count, NAMES_PER_PAGE);
        byte[] lines = new byte[pages * Page.BYTES];
        for (int name = 0; name < count; name++) {
            int start = lineStart(fingerprints[name], pages);
            for (int i = 0; i < BITS_SET; i++) {
                int bit = bit(fingerprints[name], i);
                lines[start + (bit >>> 3)] |= (byte) (1 << (bit & 7));
            }
        }
        for (int start = 0; start < lines.length; start += LINE_BYTES) {
            file.append(lines, start, LINE_BYTES);
        }
        count = 0;
        return pages;
    }

    private static int lineStart(long fingerprint, int pages) {
        return (int) (((fingerprint >>> 32) * (pages * (Page.BYTES / LINE_BYTES))) >>> 32) * LINE_BYTES;
    }

    /** Each bit takes its own ten bits of the fingerprint, remixed so that they do not depend on the line. */
    private static int bit(long fingerprint, int i) {
        long spread = fingerprint * 0x9E3779B97F4A7C15L;
        return (int) ((spread >>> (54 - 10 * i)) & 1023) * LINE_BITS >>> 10;
    }
}
