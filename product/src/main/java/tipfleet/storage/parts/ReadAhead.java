package tipfleet.storage.parts;

import java.io.IOException;
import java.util.Arrays;

/**
 * The reads of pages that one search makes in the archive. A long list takes dozens, one after another, and they share one deadline.
 * So later ones fetch more and more, in the direction that the search goes. One thread owns it.
 */
final class ReadAhead implements ChunkedBytes.Ranges {
    /** Most searches need no more. */
    private static final int EXACT_READS = 2;

    private static final int LEAST_BYTES = 64 << 10;
    private static final int MOST_BYTES = 1 << 20;

    /** A search that has stepped back reads forward from there, up to about where it was. */
    private static final int OVERLAP_BYTES = 32 << 10;

    private final ChunkedBytes.Ranges source;
    private int reads;
    private int aheadBytes;
    private long start;
    private byte[] held = {};

    ReadAhead(ChunkedBytes.Ranges source) {
        this.source = source;
    }

    @Override
    public byte[] read(long position, int length) throws IOException {
        if (position < start || position + length > start + held.length) {
            fetch(position, length);
        }
        int from = Math.clamp(position - start, 0, held.length);
        int to = Math.min(held.length, from + length);
        return to - from == held.length ? held : Arrays.copyOfRange(held, from, to);
    }

    private void fetch(long position, int length) throws IOException {
        int before = 0;
        int after = 0;
        if (++reads > EXACT_READS) {
            aheadBytes = Math.clamp(4L * aheadBytes, LEAST_BYTES, MOST_BYTES);
            boolean back = position < start;
            before = back ? (int) Math.min(aheadBytes, position) : 0;
            after = back ? OVERLAP_BYTES : aheadBytes;
        }
        held = source.read(position - before, before + length + after);
        start = position - before;
    }
}
