package tipfleet.storage.blockfile;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/** Writes a {@link Table}. Entries must come in rising key order. */
final class TableWriter {
    /** A page ends with the entry that fills it. A look-up reads, checks and scans one page. */
    static final int PAGE_BYTES = 1024;

    private final FrameWriter frames;
    private final ByteBuffer out;
    private final int keyBytes;
    private final BloomFilter filter;
    private final IntStream.Builder pagePositions = IntStream.builder();
    private int pageEnd;
    private boolean inPage;

    TableWriter(FrameWriter frames, ByteBuffer out, int keyBytes, int distinctFingerprints) {
        this.frames = frames;
        this.out = out;
        this.keyBytes = keyBytes;
        this.filter = BloomFilter.forKeys(distinctFingerprints);
    }

    /** Returns the buffer for the next entry: its key, one byte for the length of its value, and the value. */
    ByteBuffer entry(long fingerprint) {
        filter.add(fingerprint);
        if (inPage && frames.position() >= pageEnd) {
            endPage();
        }
        if (!inPage) {
            pageEnd = frames.position() + PAGE_BYTES;
            inPage = true;
            frames.begin();
        }
        return out;
    }

    /** Writes the directory, and returns its position. */
    int finish() {
        if (inPage) {
            endPage();
        }
        int[] pages = pagePositions.build().toArray();
        int end = frames.position();
        frames.begin().putInt(pages.length);
        for (int page : pages) {
            out.putInt(page);
        }
        out.putInt(end);
        for (int page : pages) {
            out.put(out.array(), out.arrayOffset() + page + Integer.BYTES, keyBytes);
        }
        filter.write(out);
        return frames.end();
    }

    private void endPage() {
        pagePositions.add(frames.end());
        inPage = false;
    }
}
