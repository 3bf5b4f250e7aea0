package tipfleet.storage.run;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import tipfleet.lab.aged.ComputedFile;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.blockfile.Fields;

/** The file that a {@link ListPartWriter} would write. It goes over the entries' sizes once, to find where each page begins. */
final class ComputedListPart implements ComputedFile {
    private static final int PAGE_ENTRIES = 24;
    private static final int PAGE_BYTES = 3500;

    /** Where a page begins, in the file and among the entries. */
    private record Page(int position, int key, int entry) {}

    private final Part part;
    private final Shards shards;
    private final long[] keys;
    private final LongFunction<KeyEntries> entries;
    /** The fields of each {@link Page}. A year has 45 million, which as objects would hold up the collector. The last only ends the one before it. */
    private final int[] pagePositions;

    private final int[] pageKeys;
    private final int[] pageEntries;
    private final PartLayout layout;

    /** The keys are numbers that {@code entries} takes, in the order of their points. */
    ComputedListPart(Part part, Shards shards, long[] keys, LongFunction<KeyEntries> entries) {
        this.part = part;
        this.shards = shards;
        this.keys = keys;
        this.entries = entries;
        RunFormat format = part.run().format();
        List<Page> pages = new ArrayList<>();
        int end = findPages(format, pages);
        layout = new PartLayout(
                Shards.mix(part.run().mark(), part.index()),
                Math.ceilDiv(end, PartLayout.FILTER_BLOCK_BYTES) * PartLayout.FILTER_BLOCK_BYTES,
                format.isFiltered() ? keys.length / PartLayout.KEYS_PER_FILTER_BLOCK + 1 : 0,
                pages.size(),
                format.frontEntries());
        pages.add(new Page(end, keys.length, 0));
        pagePositions = pages.stream().mapToInt(Page::position).toArray();
        pageKeys = pages.stream().mapToInt(Page::key).toArray();
        pageEntries = pages.stream().mapToInt(Page::entry).toArray();
    }

    int memoryBytes() {
        return Long.BYTES * keys.length + 3 * Integer.BYTES * pagePositions.length;
    }

    @Override
    public long size() {
        return layout.directoryEntryAt(Math.max(pagePositions.length, layout.frontEntries()));
    }

    @Override
    public Piece pieceAt(long position) {
        long filterEnd = layout.filterBlockAt(layout.filterBlocks());
        if (position < PartLayout.HEADER_BYTES) {
            return new Piece(0, layout.header(part, shards));
        } else if (position < pagePositions[0]) {
            return directoryEntry((int) (position - PartLayout.HEADER_BYTES) / PartLayout.DIRECTORY_ENTRY_BYTES);
        } else if (position < pagePositions[pagePositions.length - 1]) {
            int found = Arrays.binarySearch(pagePositions, (int) position);
            return page(found < 0 ? ~found - 1 : found);
        } else if (position < layout.filterAt()) {
            return new Piece(position, ByteBuffer.allocate((int) (layout.filterAt() - position)));
        } else if (position < filterEnd) {
            return filterBlock((int) (position - layout.filterAt()) / PartLayout.FILTER_BLOCK_BYTES);
        }
        return directoryEntry(layout.frontEntries() + (int) (position - filterEnd) / PartLayout.DIRECTORY_ENTRY_BYTES);
    }

    private int findPages(RunFormat format, List<Page> pages) {
        int mostEntries = format.isFiltered() ? PAGE_ENTRIES : Integer.MAX_VALUE;
        int fullBytes = format.isFiltered() ? PAGE_BYTES : PartLayout.UNFILTERED_PAGE_BYTES;
        int position = format.frontBytes();
        int inPage = 0;
        for (int key = 0; key < keys.length; key++) {
            KeyEntries of = entries.apply(keys[key]);
            for (int entry = 0; entry < of.count(); ) {
                if (inPage == 0) {
                    pages.add(new Page(position, key, entry));
                }
                position += entry == 0 || inPage == 0 ? part.run().kind().keyBytes() : 0;
                int valueLength = of.valueLength(entry);
                int bytes = Fields.varintSize(2L * valueLength)
                        + Fields.varintSize(of.height(entry) - part.run().first())
                        + of.indexBytes(entry)
                        + valueLength;
                int room = pages.getLast().position() + fullBytes - position;
                int taken = Math.clamp(Math.ceilDiv(room, bytes), 1, Math.min(of.alike(entry), mostEntries - inPage));
                position = Math.addExact(position, taken * bytes);
                entry += taken;
                inPage += taken;
                if (inPage == mostEntries || position - pages.getLast().position() >= fullBytes) {
                    position += Integer.BYTES;
                    inPage = 0;
                }
            }
        }
        return position + (inPage > 0 ? Integer.BYTES : 0);
    }

    private Page start(int number) {
        return new Page(pagePositions[number], pageKeys[number], pageEntries[number]);
    }

    private Piece page(int number) {
        Page start = start(number);
        ByteBuffer out = ByteBuffer.allocate(pagePositions[number + 1] - start.position());
        for (int key = start.key(), from = start.entry(); out.remaining() > Integer.BYTES; key++, from = 0) {
            KeyEntries of = entries.apply(keys[key]);
            for (int entry = from; entry < of.count() && out.remaining() > Integer.BYTES; entry++) {
                Fields.putVarint(out, 2L * of.valueLength(entry) + (entry == from ? 1 : 0));
                if (entry == from) {
                    out.put(of.key());
                }
                Fields.putVarint(out, of.height(entry) - part.run().first());
                putPadded(out, of.index(entry) + 1, of.indexBytes(entry));
                of.putValue(entry, out);
            }
        }
        return new Piece(
                start.position(),
                out.putInt(PartLayout.pageCheck(layout.seal(), start.position(), out.array(), 0, out.position())));
    }

    private static void putPadded(ByteBuffer out, int value, int bytes) {
        for (int at = 0; at < bytes; at++) {
            out.put((byte) ((value >>> (7 * at) & 0x7F) | (at < bytes - 1 ? 0x80 : 0)));
        }
    }

    private Piece filterBlock(int block) {
        long[] words = new long[PartLayout.FILTER_WORDS];
        for (int key = firstKeyOf(block); key < keys.length && blockOf(key) == block; key++) {
            long bits = PartLayout.filterBits(entries.apply(keys[key]).point());
            Arrays.setAll(words, word -> words[word] | 1L << (bits >>> (6 * word)));
        }
        ByteBuffer out = ByteBuffer.allocate(PartLayout.FILTER_BLOCK_BYTES);
        LongStream.of(words).forEach(out::putLong);
        return new Piece(
                layout.filterBlockAt(block),
                out.putLong(LongStream.of(words).reduce(layout.filterCheck(block), PartLayout::foldFilterWord)));
    }

    private int firstKeyOf(int block) {
        int low = 0;
        for (int high = keys.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (blockOf(middle) < block) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private int blockOf(int key) {
        return PartLayout.scale(entries.apply(keys[key]).point(), part, layout.filterBlocks());
    }

    private Piece directoryEntry(int number) {
        ByteBuffer out = ByteBuffer.allocate(PartLayout.DIRECTORY_ENTRY_BYTES);
        if (number < pagePositions.length) {
            Page page = start(number);
            KeyEntries first = page.key() == keys.length ? null : entries.apply(keys[page.key()]);
            long point = first == null ? -1 : first.point();
            long height = first == null ? -1 : first.height(page.entry());
            out.putLong(point)
                    .putLong(height)
                    .putInt(page.position())
                    .putInt(layout.directoryCheck(number, point, height, page.position()));
        }
        return new Piece(layout.directoryEntryAt(number), out);
    }
}
