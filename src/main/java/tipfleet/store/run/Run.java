package tipfleet.store.run;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tipfleet.blockfile.ByteSource;

/** Reads one run. Any thread may use it. A read that fails throws what its {@link RunFile} was told to. */
public final class Run {
    /** Of these files, and of the keys and values that the store puts in them. A base of another version is rebuilt. */
    static final int VERSION = 1;

    private final RunFile data;
    private final RunFile index;
    private final Segment[] segments;
    private final byte[] note;

    public Run(RunFile data, RunFile index) {
        this.data = data;
        this.index = index;
        long trailerPosition = index.sizeBytes() - Page.BYTES;
        ByteBuffer trailer = ByteBuffer.wrap(index.page(trailerPosition));
        if (trailer.getInt() != VERSION) {
            throw index.damaged("was written by another release");
        }
        if (trailer.getLong() != data.sizeBytes()) {
            throw data.damaged("has the wrong size");
        }
        segments = Segment.readDirectory(index, trailer.getLong(), trailerPosition);
        note = new byte[trailer.getInt()];
        trailer.get(note);
    }

    /** What its writer gave to {@link RunWriter#finish}. */
    public ByteBuffer note() {
        return ByteBuffer.wrap(note).asReadOnlyBuffer();
    }

    public long sizeBytes() {
        return data.sizeBytes() + index.sizeBytes();
    }

    public @Nullable ByteBuffer get(byte[] key) {
        Entries found = from(key);
        return found != null && found.next() && Page.compareKey(found.bytes, found.at, key) == 0 ? found.value() : null;
    }

    /** The entries that have the key's name, from that key on. Null if the filter shows that there are none. */
    public @Nullable Entries from(byte[] key) {
        int number = segmentFor(key);
        if (segments[number].mayContain(index, NameFilter.fingerprint(key, 0, key.length))
                || (number + 1 < segments.length && segments[number + 1].continuesName(key))) {
            return new OfOneName(segments[number].dataPage(index, key), key);
        }
        return null;
    }

    public Entries all() {
        return new Scan(0, ByteSource.LARGEST_READ);
    }

    /** The last segment that starts at or before the key, or else the first. */
    private int segmentFor(byte[] key) {
        int low = 0;
        int high = segments.length - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (segments[middle].startsAtOrBefore(key)) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** The entries from the start of a data page to the end of the run, read a span of pages at a time. */
    private class Scan extends Entries {
        private final int spanBytes;
        private long nextSpan;

        Scan(long position, int spanBytes) {
            this.nextSpan = position;
            this.spanBytes = spanBytes;
        }

        @Override
        public boolean next() {
            if (bytes.length > 0) {
                int next = Page.after(bytes, at);
                if (bytes[next] == 0) {
                    next = (next / Page.BYTES + 1) * Page.BYTES;
                }
                if (next < bytes.length) {
                    show(bytes, next);
                    return true;
                }
            }
            int length = (int) Math.min(spanBytes, data.sizeBytes() - nextSpan);
            if (length == 0) {
                return false;
            }
            show(data.read(nextSpan, length == bytes.length ? bytes : new byte[length], Page.BYTES), 0);
            nextSpan += length;
            return true;
        }
    }

    private final class OfOneName extends Scan {
        private final byte[] first;

        OfOneName(long position, byte[] first) {
            super(position, Page.BYTES);
            this.first = first;
        }

        @Override
        public boolean next() {
            while (super.next()) {
                if (Page.compareKey(bytes, at, first) >= 0) {
                    int name = Math.min(Page.keyLength(bytes, at), NAME_BYTES);
                    return Arrays.equals(bytes, at + 1, at + 1 + name, first, 0, Math.min(first.length, NAME_BYTES));
                }
            }
            return false;
        }
    }
}
