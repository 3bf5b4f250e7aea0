package tipfleet.storage.run;

import tipfleet.protocol.shard.Shards;

/**
 * The arithmetic of a {@link RunFormat#HASHED} part. The file is only {@link HashPage}s. An entry's <i>home</i> page follows from its
 * prefix and the run's name. Pages are 98% full on average, and what does not fit <i>spills</i> into the next. So a search reads its
 * home page and the next together, and the file has at least one page after the last home.
 *
 * <p>The name's numbers are estimates. If they are too low, entries spill further, and searches take more reads.
 */
final class HashLayout {
    /** Among the 5e12 hashes of five years, one search in 500 meets a false candidate. */
    static final int PREFIX_BITS = 51;

    private static final double FILL = 0.98;

    final Part part;
    /** The number of home pages. */
    final int pages;
    /** The bits of a gap between two prefixes that are stored in binary. The rest of it is in unary. */
    final int riceBits;

    final int heightBits;

    private final long seal;

    HashLayout(Part part, Shards shards) {
        this.part = part;
        SortedRun run = part.run();
        pages = Math.toIntExact(Math.ceilDiv(runPages(run.format(), run.storedLast() - run.first()), run.partCount()));
        riceBits = riceBits(run.format());
        heightBits = bitsOf(run.storedLast() - run.first());
        seal = Shards.mix(Shards.mix(Shards.seed(run.name()), part.index()), shards.salt());
    }

    /** The size of a run whose last height is so far above its first. */
    static long runBytes(RunFormat format, long heightSpan) {
        return runPages(format, heightSpan) * HashPage.BYTES;
    }

    static long prefix(long point) {
        return point >>> (Long.SIZE - PREFIX_BITS);
    }

    /** The least point with that prefix. */
    static long point(long prefix) {
        return prefix << (Long.SIZE - PREFIX_BITS);
    }

    static int bitsOf(long number) {
        return Long.SIZE - Long.numberOfLeadingZeros(number);
    }

    int home(long prefix) {
        return PartLayout.scale(point(prefix), part, pages);
    }

    /** The check of the page that starts at that place in the array. */
    int check(int page, byte[] bytes, int at) {
        return PartLayout.pageCheck(seal, page, bytes, at, HashPage.CHECK_AT);
    }

    /** Every machine must get the same number, hence {@link StrictMath}. */
    private static long runPages(RunFormat format, long heightSpan) {
        int rice = riceBits(format);
        double unaryBits = 1 + 1 / StrictMath.expm1((double) (1L << rice) / meanGap(format));
        double entryBits = unaryBits + rice + bitsOf(heightSpan) + format.bits();
        // On average half an entry's room is left over at the end of a page.
        return 1 + (long) (format.count() * entryBits / ((HashPage.ROOM_BITS - entryBits / 2) * FILL));
    }

    private static int riceBits(RunFormat format) {
        return bitsOf(meanGap(format)) - 1;
    }

    private static long meanGap(RunFormat format) {
        return Math.max(1, (1L << PREFIX_BITS) / Math.max(1, format.count()));
    }
}
