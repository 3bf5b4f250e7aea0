package tipfleet.store.run;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Writes a {@link Run} in one pass and in bounded memory, a segment at a time. */
public final class RunWriter implements Closeable {
    private final Entries entries;
    private final RunFileWriter data;
    private final RunFileWriter index;
    private final Page dataPage = new Page();
    private final Page indexPage = new Page();
    private final Page rootPage = new Page();
    private final NameFilter filter = new NameFilter();
    private final List<Segment> segments = new ArrayList<>();
    private boolean more;

    /** Leads to the next data page. It is above every key written so far, and not above the next. */
    private byte[] separator = {0};

    /** There must be at least one entry. */
    public RunWriter(Entries entries, Path dataFile, Path indexFile) throws IOException {
        this.entries = entries;
        if (!entries.next()) {
            throw new IllegalArgumentException("a run cannot be empty");
        }
        more = true;
        data = new RunFileWriter(dataFile);
        try {
            index = new RunFileWriter(indexFile);
        } catch (IOException e) {
            data.close();
            throw e;
        }
    }

    /** Writes up to about 5 MB, and returns whether any entries are left. */
    public boolean writeSegment() throws IOException {
        byte[] first = separator;
        while (more && rootPage.fits(separator, Long.BYTES)) {
            rootPage.add(separator, writeIndexPage());
        }
        segments.add(new Segment(first, rootPage.moveTo(index), filter.moveTo(index)));
        // Dirty pages are written out as they are made, or they would pile up in front of a block's sync.
        data.sync();
        return more;
    }

    /** Completes both files, after the last segment. The note is for {@link Run#note}. */
    public void finish(byte[] note) throws IOException {
        long directory = index.position();
        Segment.writeDirectory(segments, index);
        ByteBuffer trailer = ByteBuffer.allocate(Page.BYTES);
        trailer.putInt(Run.VERSION).putLong(data.position()).putLong(directory);
        index.append(trailer.putInt(note.length).put(note).array(), 0, Page.BYTES);
        index.sync();
    }

    @Override
    public void close() throws IOException {
        try (data) {
            index.close();
        }
    }

    private long writeIndexPage() throws IOException {
        while (more && indexPage.fits(separator, Long.BYTES)) {
            indexPage.add(separator, writeDataPage());
        }
        return indexPage.moveTo(index);
    }

    private long writeDataPage() throws IOException {
        do {
            byte[] bytes = entries.bytes;
            int at = entries.at;
            int length = Page.after(bytes, at) - at;
            if (!dataPage.fits(length)) {
                separator = dataPage.separatorBefore(bytes, at);
                break;
            }
            dataPage.add(bytes, at, length);
            filter.add(NameFilter.fingerprint(bytes, at + 1, Page.keyLength(bytes, at)));
            more = entries.next();
        } while (more);
        return dataPage.moveTo(data);
    }
}
