package tipfleet.storage.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.blockfile.Fields;
import tipfleet.storage.index.Index;

/**
 * Writes sorted entries to a part's file as they come. A page is entries and a check, and an entry is
 *
 * <pre>
 * twice the value's length, plus one if a key follows | key | height above the run's first | index plus one | value
 * </pre>
 *
 * with varints for the numbers. An entry has no key if the one before it in the page has the same.
 */
final class ListPartWriter implements PartWriter {
    /** A look-up checks and scans one page, so pages are short. */
    private static final int PAGE_ENTRIES = 24;

    private static final int PAGE_BYTES = 3500;
    /** Linux keeps an aligned write of this size as one piece of memory, which makes later reads of it a third cheaper. */
    private static final int FLUSH_BYTES = 256 * 1024;

    private static final int LONGEST_ENTRY_BYTES = 32 + Index.LONGEST_KEY_BYTES + CompactionFilter.LARGEST_WHOLE_BYTES;

    private final Part part;
    private final Shards shards;
    private final FileChannel file;
    private final Meter meter;
    private final boolean filtered;
    private final byte[] lastKey;
    private final long seal = ThreadLocalRandom.current().nextLong();
    private final ByteBuffer out =
            ByteBuffer.allocate(FLUSH_BYTES + PartLayout.UNFILTERED_PAGE_BYTES + LONGEST_ENTRY_BYTES);
    private final LongStream.Builder points = LongStream.builder();
    private final LongStream.Builder directory = LongStream.builder();
    private int written;
    private int pageStart;
    private int pageEntries;
    private int keys;
    private int pages;
    private long lastPoint;

    ListPartWriter(Part part, Shards shards, FileChannel file, Meter meter) {
        this.part = part;
        this.shards = shards;
        this.file = file;
        this.meter = meter;
        lastKey = new byte[part.run().kind().keyBytes()];
        filtered = part.run().format().isFiltered();
        written = part.run().format().frontBytes();
    }

    SortedRun run() {
        return part.run();
    }

    /** Whether the last entry has that key. */
    boolean endsWithKeyOf(RunCursor entry) {
        return keys > 0 && entry.hasKey(lastPoint, lastKey);
    }

    /** Adds the entry with the first bytes of its value, and then those of {@code tail}. */
    void add(RunCursor entry, int valueLength, @Nullable ByteBuffer tail) throws IOException {
        boolean newKey = !endsWithKeyOf(entry);
        if (newKey) {
            if (filtered && (keys == 0 || entry.point != lastPoint)) {
                points.add(entry.point);
            }
            keys++;
            lastPoint = entry.point;
            System.arraycopy(entry.bytes, entry.keyAt, lastKey, 0, lastKey.length);
        }
        if (pageEntries == 0) {
            pageStart = out.position();
            directory.add(entry.point).add(entry.height).add(position());
            pages++;
        }
        boolean withKey = newKey || pageEntries == 0;
        Fields.putVarint(out, 2L * (valueLength + (tail == null ? 0 : tail.remaining())) + (withKey ? 1 : 0));
        if (withKey) {
            out.put(lastKey);
        }
        Fields.putVarint(out, entry.height - part.run().first());
        Fields.putVarint(out, entry.index + 1L);
        out.put(entry.bytes, entry.valueAt, valueLength);
        if (tail != null) {
            out.put(tail);
        }
        pageEntries++;
        int pageBytes = out.position() - pageStart;
        if (filtered
                ? pageEntries == PAGE_ENTRIES || pageBytes >= PAGE_BYTES
                : pageBytes >= PartLayout.UNFILTERED_PAGE_BYTES) {
            endPage();
        }
    }

    /** Completes the file, without syncing it. */
    void finish() throws IOException {
        if (pageEntries > 0) {
            endPage();
        }
        directory.add(-1).add(-1).add(position());
        while (position() % PartLayout.FILTER_BLOCK_BYTES != 0) {
            out.put((byte) 0);
        }
        RunFormat format = part.run().format();
        int filterBlocks = filtered ? keys / PartLayout.KEYS_PER_FILTER_BLOCK + 1 : 0;
        PartLayout layout = new PartLayout(seal, position(), filterBlocks, pages, format.frontEntries());
        ByteBuffer front = ByteBuffer.allocate(format.frontBytes()).put(layout.header(part, shards));
        writeFilter(layout);
        writeDirectory(layout, front);
        flush(out.position());
        for (front.clear(); front.hasRemaining(); ) {
            file.write(front, front.position());
        }
    }

    private void endPage() throws IOException {
        out.putInt(PartLayout.pageCheck(seal, written + pageStart, out.array(), pageStart, out.position() - pageStart));
        pageEntries = 0;
        flushIfFull();
    }

    private void writeFilter(PartLayout layout) throws IOException {
        long[] words = new long[layout.filterBlocks() * PartLayout.FILTER_WORDS];
        points.build().forEach(point -> {
            int start = PartLayout.scale(point, part, layout.filterBlocks()) * PartLayout.FILTER_WORDS;
            long bits = PartLayout.filterBits(point);
            for (int word = 0; word < PartLayout.FILTER_WORDS; word++) {
                words[start + word] |= 1L << (bits >>> (6 * word));
            }
        });
        for (int block = 0, at = 0; block < layout.filterBlocks(); block++) {
            long check = layout.filterCheck(block);
            for (int word = 0; word < PartLayout.FILTER_WORDS; word++, at++) {
                out.putLong(words[at]);
                check = PartLayout.foldFilterWord(check, words[at]);
            }
            out.putLong(check);
            flushIfFull();
        }
    }

    private void writeDirectory(PartLayout layout, ByteBuffer front) throws IOException {
        long[] fields = directory.build().toArray();
        for (int page = 0; page <= pages; page++) {
            long point = fields[3 * page];
            long height = fields[3 * page + 1];
            int position = (int) fields[3 * page + 2];
            ByteBuffer into = page < layout.frontEntries() ? front : out;
            into.putLong(point).putLong(height).putInt(position);
            into.putInt(layout.directoryCheck(page, point, height, position));
            flushIfFull();
        }
    }

    private int position() {
        return Math.addExact(written, out.position());
    }

    private void flushIfFull() throws IOException {
        int toBoundary = FLUSH_BYTES - written % FLUSH_BYTES;
        if (out.position() >= toBoundary) {
            flush(toBoundary);
        }
    }

    private void flush(int bytes) throws IOException {
        file.position(written);
        written = Math.addExact(written, bytes);
        meter.growTo(written);
        for (ByteBuffer first = out.slice(0, bytes); first.hasRemaining(); ) {
            file.write(first);
        }
        out.flip().position(bytes).compact();
    }
}
