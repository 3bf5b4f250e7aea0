package tipfleet.storage.run;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.ReadMeter;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.blockfile.EvenSearch;
import tipfleet.storage.index.MergeRule;

/** Reads a part that has a {@link PartLayout}. */
final class ListPartReader implements PartReader {
    /** Enough for a head and the pages around it. */
    private static final int LONGEST_FIRST_READ_BYTES = 128 * 1024;

    private static final int PAGES_BACK_AT_ONCE = 5;

    /** What a page is charged. It is only checked and skimmed, and the entries that are taken from it are charged apart. */
    private static final int PAGE_WORK_BYTES = 512;

    private final Part part;
    private final Shards shards;
    private final PartBytes file;
    private final PartLayout layout;

    ListPartReader(Part part, Shards shards, PartBytes file, PartLayout layout) {
        this.part = part;
        this.shards = shards;
        this.file = file;
        this.layout = layout;
    }

    @Override
    public Part part() {
        return part;
    }

    @Override
    public PartReader through(PartBytes same) {
        return new ListPartReader(part, shards, same, layout);
    }

    @Override
    public long keyCount() {
        return (long) layout.filterBlocks() * PartLayout.KEYS_PER_FILTER_BLOCK;
    }

    @Override
    public void find(Search search, List<RunEntry> found) throws IOException {
        if (!mayContain(search.key().point())) {
            return;
        }
        if (search.range().ascending()) {
            findUp(search.key(), search.range(), found);
        } else {
            findDown(search.key(), search.range(), found);
        }
    }

    @Override
    public Head findHead(Search search) throws IOException {
        RunKey key = search.key();
        ScanRange range = search.range();
        List<RunEntry> newest = new ArrayList<>();
        RunCursor entry = cursorAt(key.point(), Long.MAX_VALUE);
        while ((range.ascending() || newest.size() < range.limit()) && entry.next()) {
            if (entry.isBitmap() && entry.point == key.point()) {
                return new Head(newest, HeightBitmap.of(entry));
            }
            if (entry.hasKey(key.point(), key.bytes().array()) && range.contains(entry.height, entry.index)) {
                newest.add(entry.copy());
            }
        }
        return new Head(newest, HeightBitmap.EMPTY);
    }

    /** A cursor before a point's entries from that height down. Each read may be a trip to the disk or the archive, so it reads their pages together. */
    private RunCursor cursorAt(long point, long height) throws IOException {
        int page = pageBefore(point, height);
        if (layout.pageCount() == 0) {
            return TruncatedCursor.of(part.run(), new Cursor(page, point, 0));
        }
        Cursor cursor = new Cursor(
                page, point, part.run().format().isFiltered() ? Cursor.FOLLOWING_READ_BYTES : LONGEST_FIRST_READ_BYTES);
        cursor.readLimit = endOf(point);
        return TruncatedCursor.of(part.run(), cursor);
    }

    /** The end of the last page that can have this point. */
    private int endOf(long point) throws IOException {
        return checkedPosition(pageBefore(point, Long.MIN_VALUE) + 1);
    }

    private void findDown(RunKey key, ScanRange range, List<RunEntry> found) throws IOException {
        boolean bounded = part.run().kind().mergeRule() != MergeRule.NEWEST;
        byte[] wanted = key.bytes().array();
        RunCursor entry = cursorAt(key.point(), bounded ? range.top() : Long.MAX_VALUE);
        while (found.size() < range.limit() && entry.next()) {
            if (!entry.hasKey(key.point(), wanted)) {
                continue;
            }
            if (bounded && entry.height < range.bottom()) {
                return;
            }
            if (!bounded || range.contains(entry.height, entry.index)) {
                found.add(entry.copy());
            }
        }
    }

    /** Entries are stored newest first, so it goes back through the file, several pages at a time. */
    private void findUp(RunKey key, ScanRange range, List<RunEntry> found) throws IOException {
        int end = layout.pageCount();
        int start = pageBefore(key.point(), range.bottom() - 1);
        boolean more = true;
        while (more && found.size() < range.limit()) {
            Cursor pages = new Cursor(start, key.point(), 0);
            pages.endPage = end;
            RunCursor entry = TruncatedCursor.of(part.run(), pages);
            List<RunEntry> newestFirst = new ArrayList<>();
            while (entry.next() && (entry.point != key.point() || entry.height >= range.bottom())) {
                more &= entry.point == key.point() && entry.height <= range.top();
                if (entry.hasKey(key.point(), key.bytes().array()) && range.contains(entry.height, entry.index)) {
                    newestFirst.add(entry.copy());
                }
            }
            newestFirst.reversed().stream().limit(range.limit() - found.size()).forEach(found::add);
            more &= start > 0;
            end = start;
            start = Math.max(0, start - PAGES_BACK_AT_ONCE);
        }
    }

    @Override
    public RunCursor scan(Part range, int readBytes) throws IOException {
        long from = range.firstPoint();
        Cursor all = new Cursor(pageBefore(from, Long.MAX_VALUE), range.lastPoint(), readBytes);
        all.firstPoint = from;
        if (layout.pageCount() > 0 && Long.compareUnsigned(range.lastPoint(), part.lastPoint()) < 0) {
            all.readLimit = endOf(range.lastPoint());
        }
        boolean _ = all.nextPage();
        return TruncatedCursor.of(part.run(), all);
    }

    @Override
    public void verify() throws IOException {
        Cursor pages = new Cursor(0, -1, SCAN_BYTES);
        boolean more = true;
        while (more) {
            more = pages.nextPage();
        }
        for (int block = 0; block < layout.filterBlocks(); block++) {
            boolean _ = filterHas(block, 0);
        }
    }

    private int filterBlock(long point) {
        return PartLayout.scale(point, part, layout.filterBlocks());
    }

    private boolean mayContain(long point) throws IOException {
        return layout.filterBlocks() == 0 || filterHas(filterBlock(point), PartLayout.filterBits(point));
    }

    private boolean filterHas(int block, long bits) throws IOException {
        long at = layout.filterBlockAt(block);
        long check = layout.filterCheck(block);
        long all = 1;
        for (int word = 0; word < PartLayout.FILTER_WORDS; word++, at += Long.BYTES) {
            long value = file.word(at);
            check = PartLayout.foldFilterWord(check, value);
            all &= value >>> (bits >>> (6 * word));
        }
        if (check != file.word(at)) {
            throw damaged(at);
        }
        return all != 0;
    }

    /**
     * The last page that starts before the entries of this point and height, or else the first page. Points are spread
     * evenly, so it guesses, and gallops from there. The probes are not checked: a bad one can only lead too low, which
     * costs a longer scan, or to a page whose own entry is bad, which the cursor checks.
     */
    private int pageBefore(long point, long height) throws IOException {
        return EvenSearch.lastPassing(layout.pageCount(), guessPage(point), page -> startsBefore(page, point, height));
    }

    private int guessPage(long point) {
        boolean inside = Long.compareUnsigned(point, part.firstPoint()) > 0;
        return inside ? PartLayout.scale(point, part, layout.pageCount()) : 0;
    }

    private boolean startsBefore(int page, long point, long height) throws IOException {
        long at = layout.directoryEntryAt(page);
        int order = Long.compareUnsigned(file.word(at), point);
        return order < 0 || (order == 0 && file.word(at + Long.BYTES) > height);
    }

    private int checkedPosition(int page) throws IOException {
        long at = layout.directoryEntryAt(page);
        long last = file.word(at + 2 * Long.BYTES);
        int position = (int) (last >>> 32);
        if ((int) last != layout.directoryCheck(page, file.word(at), file.word(at + Long.BYTES), position)) {
            throw damaged(at);
        }
        return position;
    }

    private DamagedFileException damaged(long position) {
        return new DamagedFileException(part + " fails its check near byte " + position);
    }

    private final class Cursor extends RunCursor {
        /** A history page in a busy account takes several pages, so later reads are longer than the first. */
        private static final int FOLLOWING_READ_BYTES = 16 * 1024;

        private final long lastPoint;
        private long firstPoint;
        private int readBytes;
        private int readLimit = layout.filterAt();
        private int nextPage;
        private int endPage = layout.pageCount();
        private int bytesPosition;
        private int at;
        private int end;

        Cursor(int page, long lastPoint, int readBytes) {
            this.nextPage = page;
            this.lastPoint = lastPoint;
            this.readBytes = readBytes;
        }

        @Override
        boolean next() throws IOException {
            do {
                if (at == end && !nextPage()) {
                    return false;
                }
                int lead = (int) varint();
                if ((lead & 1) != 0) {
                    readKey(at, part.run().kind(), shards);
                    at += part.run().kind().keyBytes();
                }
                height = part.run().first() + varint();
                index = (int) (varint() - 1);
                valueAt = at;
                valueLength = lead >>> 1;
                at += valueLength;
            } while (Long.compareUnsigned(point, firstPoint) < 0);
            return Long.compareUnsigned(point, lastPoint) <= 0;
        }

        boolean nextPage() throws IOException {
            int start = checkedPosition(nextPage);
            if (nextPage == endPage
                    || Long.compareUnsigned(file.word(layout.directoryEntryAt(nextPage)), lastPoint) > 0) {
                return false;
            }
            int stop = checkedPosition(++nextPage);
            ReadMeter.charge(PAGE_WORK_BYTES);
            if (stop > bytesPosition + bytes.length) {
                bytes = new byte[Math.max(stop - start, Math.min(readBytes, readLimit - start))];
                bytesPosition = start;
                file.read(start, bytes);
                readBytes = Math.max(readBytes, FOLLOWING_READ_BYTES);
            }
            at = start - bytesPosition;
            end = stop - bytesPosition - Integer.BYTES;
            if (intAt(end) != PartLayout.pageCheck(layout.seal(), start, bytes, at, end - at)) {
                throw damaged(start);
            }
            return true;
        }

        private long varint() {
            long value = 0;
            for (int shift = 0; ; shift += 7) {
                byte next = bytes[at++];
                value |= (next & 0x7FL) << shift;
                if (next >= 0) {
                    return value;
                }
            }
        }
    }
}
