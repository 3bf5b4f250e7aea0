package tipfleet.storage.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.blockfile.DamagedFileException;

/**
 * The header of a part's file, and the arithmetic that its writer and reader share.
 *
 * <pre>
 * header | pages | filter | directory              {@link RunFormat#FILTERED}
 * header | directory | pages | rest of directory   {@link RunFormat#UNFILTERED}
 * </pre>
 *
 * Each page, filter block and directory entry has a check of its own, bound to its position and the file's {@code seal}.
 * So a look-up reads only the few that it needs, from a disk or from a bucket, and trusts no unchecked byte.
 *
 * @param seal drawn for each file, since two replicas may build different files, both right, under one name
 * @param frontEntries the room for the directory before the pages
 */
record PartLayout(long seal, int filterAt, int filterBlocks, int pageCount, int frontEntries) {
    static final int HEADER_BYTES = 4 * Long.BYTES;

    /** Seven words that each take one bit of a key, and their check: one cache line. */
    static final int FILTER_WORDS = 7;

    static final int FILTER_BLOCK_BYTES = (FILTER_WORDS + 1) * Long.BYTES;

    /** 14 bits a key, which passes about one absent key in 200. */
    static final int KEYS_PER_FILTER_BLOCK = 36;

    /** A page's first point, its first height, and its position with the entry's check. */
    static final int DIRECTORY_ENTRY_BYTES = 3 * Long.BYTES;

    /** A filtered part with no entry: the padded header, one block of filter and the directory's end. With any entry it is longer. */
    static final int EMPTY_PART_BYTES = 2 * FILTER_BLOCK_BYTES + DIRECTORY_ENTRY_BYTES;

    /** With pages this long, the whole directory of a part is one short read. */
    static final int UNFILTERED_PAGE_BYTES = 16 * 1024;

    /** "TFR", and room for the version. */
    private static final int MAGIC = 0x54465200;

    static PartLayout read(PartBytes bytes, Part part, Shards shards) throws IOException {
        long lead = bytes.word(0);
        long counts = bytes.word(2 * Long.BYTES);
        PartLayout layout = new PartLayout(
                bytes.word(Long.BYTES),
                (int) lead,
                (int) (counts >>> 32),
                (int) counts,
                part.run().format().frontEntries());
        if (lead >>> 32 != magic(part) || bytes.word(3 * Long.BYTES) != layout.headerCheck(part, shards)) {
            throw new DamagedFileException("the header of " + part + " fails its check");
        }
        return layout;
    }

    ByteBuffer header(Part part, Shards shards) {
        return ByteBuffer.allocate(HEADER_BYTES)
                .putInt(magic(part))
                .putInt(filterAt)
                .putLong(seal)
                .putInt(filterBlocks)
                .putInt(pageCount)
                .putLong(headerCheck(part, shards))
                .flip();
    }

    long filterBlockAt(int block) {
        return filterAt + (long) block * FILTER_BLOCK_BYTES;
    }

    /** The directory has one more entry than there are pages, for the end of the last. */
    long directoryEntryAt(int page) {
        return page < frontEntries
                ? HEADER_BYTES + (long) page * DIRECTORY_ENTRY_BYTES
                : filterBlockAt(filterBlocks) + ((long) page - frontEntries) * DIRECTORY_ENTRY_BYTES;
    }

    /** Which of so many equal ranges of a part's points has this one. */
    static int scale(long point, Part part, int ranges) {
        return (int) Math.unsignedMultiplyHigh(point << part.run().partBits(), ranges);
    }

    /** The hash whose six-bit fields pick a key's bit in each word of its filter block. */
    static long filterBits(long point) {
        return Shards.mix(0, point);
    }

    /** Starts a filter block's check, to which {@link #foldFilterWord} adds each word. */
    long filterCheck(int block) {
        return Shards.mix(seal, block);
    }

    /** A change to any one word changes the result. */
    static long foldFilterWord(long check, long word) {
        return Long.rotateLeft(check ^ word, 29) * 0x9E3779B97F4A7C15L;
    }

    int directoryCheck(int page, long point, long height, int position) {
        return (int) Shards.mix(Shards.mix(Shards.mix(seal, point), height), (long) page << 32 | position);
    }

    static int pageCheck(long seal, int position, byte[] bytes, int from, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, from, length);
        return (int) (crc.getValue() ^ Shards.mix(seal, position));
    }

    private static int magic(Part part) {
        return MAGIC | part.run().format().version();
    }

    private long headerCheck(Part part, Shards shards) {
        long name = Shards.mix(Shards.mix(Shards.seed(part.run().name()), part.index()), shards.salt());
        return Shards.mix(Shards.mix(Shards.mix(Shards.mix(name, seal), filterAt), filterBlocks), pageCount);
    }
}
