package tipfleet.store.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A record of a run's directory: the part of the run that one root page leads to. Its filter follows that page. */
final class Segment {
    /** Above every key of the segments before this one, and not above its own first. */
    private final byte[] separator;

    private final long rootPosition;
    private final int filterPages;

    Segment(byte[] separator, long rootPosition, int filterPages) {
        this.separator = separator;
        this.rootPosition = rootPosition;
        this.filterPages = filterPages;
    }

    static void writeDirectory(List<Segment> segments, RunFileWriter index) throws IOException {
        Page page = new Page();
        for (Segment segment : segments) {
            if (!page.fits(segment.separator, 2 * Long.BYTES)) {
                page.moveTo(index);
            }
            page.add(segment.separator, segment.rootPosition, segment.filterPages);
        }
        page.moveTo(index);
    }

    static Segment[] readDirectory(RunFile index, long from, long to) {
        List<Segment> segments = new ArrayList<>();
        for (long position = from; position < to; position += Page.BYTES) {
            byte[] page = index.page(position);
            for (int entry = 0; page[entry] != 0; entry = Page.after(page, entry)) {
                ByteBuffer value = Page.value(page, entry);
                segments.add(new Segment(Page.key(page, entry), value.getLong(), (int) value.getLong()));
            }
        }
        return segments.toArray(Segment[]::new);
    }

    boolean startsAtOrBefore(byte[] key) {
        return Arrays.compareUnsigned(separator, key) <= 0;
    }

    /** Whether the entries with the key's name, if they begin before this segment, may go on into it. */
    boolean continuesName(byte[] key) {
        int length = Entries.NAME_BYTES;
        return separator.length > length && key.length >= length && Arrays.equals(separator, 0, length, key, 0, length);
    }

    boolean mayContain(RunFile index, long fingerprint) {
        return NameFilter.mayContain(index, rootPosition + Page.BYTES, filterPages, fingerprint);
    }

    /** The position of the data page in which the key belongs. */
    long dataPage(RunFile index, byte[] key) {
        return Page.child(index.page(Page.child(index.page(rootPosition), key)), key);
    }
}
