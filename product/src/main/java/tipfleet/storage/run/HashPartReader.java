package tipfleet.storage.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.blockfile.EvenSearch;

/**
 * Reads a part that has a {@link HashLayout}. What it finds are candidates: they have the key's prefix, and may be of another key. A
 * candidate's value is a pointer, and its index is that position again, which orders it within its block.
 */
final class HashPartReader implements PartReader {
    private static final int LOOK_UP_PAGES = 2;
    private static final int MOST_PAGES = Integer.MAX_VALUE / HashPage.BYTES;
    /** What {@link HashPage#peek} is sure to give. */
    private static final int PEEKED_BITS = 56;

    private final HashLayout layout;
    private final PartBytes file;

    HashPartReader(HashLayout layout, PartBytes file) {
        this.layout = layout;
        this.file = file;
    }

    @Override
    public Part part() {
        return layout.part;
    }

    @Override
    public PartReader through(PartBytes same) {
        return new HashPartReader(layout, same);
    }

    @Override
    public long keyCount() {
        return part().run().format().count() >> part().run().partBits();
    }

    @Override
    public void find(Search search, List<RunEntry> found) throws IOException {
        if (search.range().ascending()) {
            throw new IllegalArgumentException(part() + " can only be searched newest first");
        }
        long prefix = HashLayout.prefix(search.key().point());
        RunCursor entry = new Cursor(prefix, prefix, LOOK_UP_PAGES).atHome();
        while (found.size() < search.limit() && entry.next()) {
            if (search.range().contains(entry.height, entry.index)) {
                found.add(entry.copy());
            }
        }
    }

    @Override
    public Head findHead(Search search) throws IOException {
        List<RunEntry> all = new ArrayList<>();
        find(search, all);
        return new Head(all, HeightBitmap.EMPTY);
    }

    @Override
    public RunCursor scan(Part range, int readBytes) throws IOException {
        Part narrower = range.run().partBits() > part().run().partBits() ? range : part();
        return new Cursor(
                        HashLayout.prefix(narrower.firstPoint()),
                        HashLayout.prefix(narrower.lastPoint()),
                        Math.max(1, readBytes / HashPage.BYTES))
                .atHome();
    }

    @Override
    public void verify() throws IOException {
        Cursor pages = new Cursor(0, HashLayout.prefix(part().lastPoint()), SCAN_BYTES / HashPage.BYTES);
        pages.enter(0);
        while (pages.page < layout.pages || pages.spills) {
            pages.enter(pages.page + 1);
        }
    }

    /** The last page that starts before the prefix, from one that does on. A bad page can only lead too low, and the cursor then meets it. */
    private int pageBefore(long prefix, int from) throws IOException {
        return from
                + EvenSearch.lastPassing(MOST_PAGES, 1, further -> {
                    Cursor probe = new Cursor(prefix, prefix, 1);
                    try {
                        probe.enter(from + further);
                    } catch (DamagedFileException orPastTheEnd) {
                        return false;
                    }
                    return probe.left > 0 && probe.prefix < prefix;
                });
    }

    private final class Cursor extends RunCursor {
        private final long firstPrefix;
        private final long lastPrefix;
        private final int lastHome;
        private final int pagesAtOnce;

        private byte[] buffer = {};
        private int bufferPage;
        private int page;
        private boolean spills;
        private int positionBits;
        private int left;
        private int bit;
        private long prefix;

        Cursor(long firstPrefix, long lastPrefix, int pagesAtOnce) throws IOException {
            this.firstPrefix = firstPrefix;
            this.lastPrefix = lastPrefix;
            this.pagesAtOnce = pagesAtOnce;
            lastHome = layout.home(lastPrefix);
            bytes = new byte[TransactionValue.POINTER_BYTES];
            valueLength = bytes.length;
        }

        RunCursor atHome() throws IOException {
            enter(layout.home(firstPrefix));
            return TruncatedCursor.of(part().run(), this);
        }

        @Override
        boolean next() throws IOException {
            do {
                while (left == 0) {
                    if (page >= lastHome && !spills) {
                        return false;
                    }
                    boolean farFromHome = spills && prefix < firstPrefix && !isBuffered(page + 1);
                    enter(farFromHome ? pageBefore(firstPrefix, page + 1) : page + 1);
                }
                left--;
                prefix += unary() << layout.riceBits | take(layout.riceBits);
                height = part().run().first() + take(layout.heightBits);
                index = (int) take(positionBits);
            } while (prefix < firstPrefix);
            point = HashLayout.point(prefix);
            ByteBuffer.wrap(bytes).putInt(index);
            return prefix <= lastPrefix;
        }

        void enter(int number) throws IOException {
            if (!isBuffered(number)) {
                buffer =
                        new byte[Math.clamp((long) lastHome + LOOK_UP_PAGES - number, 1, pagesAtOnce) * HashPage.BYTES];
                bufferPage = number;
                file.read((long) number * HashPage.BYTES, buffer);
            }
            int at = (number - bufferPage) * HashPage.BYTES;
            ByteBuffer fields = ByteBuffer.wrap(buffer);
            if (fields.getInt(at + HashPage.CHECK_AT) != layout.check(number, buffer, at)) {
                throw new DamagedFileException(part() + " fails its check in page " + number);
            }
            page = number;
            prefix = fields.getLong(at);
            left = fields.getShort(at + HashPage.COUNT_AT);
            spills = fields.get(at + HashPage.SPILLS_AT) != 0;
            positionBits = fields.get(at + HashPage.POSITION_BITS_AT);
            bit = (at + HashPage.ENTRIES_AT) * Byte.SIZE;
        }

        private boolean isBuffered(int number) {
            return number - bufferPage < buffer.length / HashPage.BYTES;
        }

        private long unary() {
            int start = bit;
            int zeros;
            do {
                zeros = Math.min(PEEKED_BITS, Long.numberOfTrailingZeros(HashPage.peek(buffer, bit)));
                bit += zeros;
            } while (zeros == PEEKED_BITS);
            return (long) bit++ - start;
        }

        private long take(int bits) {
            long value = HashPage.peek(buffer, bit) & ((1L << bits) - 1);
            bit += bits;
            return value;
        }
    }
}
