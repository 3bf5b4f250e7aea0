package tipfleet.storage.run;

import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Settled;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;

/**
 * Names the entries of one kind for a range of final heights. They are sorted by point, and stored as 2^partBits files,
 * the {@link Part}s, each with an equal range of points.
 *
 * @param mark a hash of the blocks' digests, or in a generation of 0.5.0 of the last one's hash, so that runs of two histories never share a name
 * @param truncation null unless a rewind has lowered {@code last}. The files stay as they are, and {@link TruncatedCursor} hides the rest
 */
public record SortedRun(
        Index kind,
        long first,
        long last,
        long mark,
        int partBits,
        RunFormat format,
        @Nullable Truncation truncation) {
    private static final Pattern NAME =
            Pattern.compile("([A-Z_]+)-([0-7][0-9a-f]{15})-([0-7][0-9a-f]{15})-([0-9a-f]{16})-([12]?[0-9])"
                    + "(?:-v([23])-([0-9]{1,18})-([0-9]{1,2}))?(?:-to-([0-7][0-9a-f]{15})-([0-9]{1,18}))?");
    private static final HexFormat HEX = HexFormat.of();

    /** For runs of the same heights. A truncated one may have replaced the other before the rewind. */
    static final Comparator<SortedRun> OLDEST_FIRST =
            Comparator.comparingInt((SortedRun run) -> run.format.version()).thenComparingLong(SortedRun::storedLast);

    /** The last height that a run's files were written for, and how many entries of the settled log the rewind has kept. */
    public record Truncation(long storedLast, long settledCount) {}

    public SortedRun(Index kind, long first, long last, long mark, int partBits, RunFormat format) {
        this(kind, first, last, mark, partBits, format, null);
    }

    /** One of the {@linkplain RunFormat#USUAL usual} format. */
    public SortedRun(Index kind, long first, long last, long mark, int partBits) {
        this(kind, first, last, mark, partBits, RunFormat.USUAL);
    }

    /** Null if it is not the {@link #name} of a run of this release's indexes. */
    public static @Nullable SortedRun parse(String name) {
        return parse(name, Indexes.STANDARD);
    }

    /** Null if it is not the {@link #name} or {@link #localName} of a run of those indexes. */
    public static @Nullable SortedRun parse(String name, Indexes indexes) {
        Matcher fields = NAME.matcher(name);
        if (!fields.matches() || !indexes.named(fields.group(1)).isKnown()) {
            return null;
        }
        SortedRun stored = new SortedRun(
                indexes.named(fields.group(1)),
                HexFormat.fromHexDigitsToLong(fields.group(2)),
                HexFormat.fromHexDigitsToLong(fields.group(3)),
                HexFormat.fromHexDigitsToLong(fields.group(4)),
                Integer.parseInt(fields.group(5)),
                fields.group(6) == null
                        ? RunFormat.USUAL
                        : new RunFormat(
                                Integer.parseInt(fields.group(6)),
                                Long.parseLong(fields.group(7)),
                                Integer.parseInt(fields.group(8))));
        return fields.group(9) == null
                ? stored
                : stored.truncated(HexFormat.fromHexDigitsToLong(fields.group(9)), Long.parseLong(fields.group(10)));
    }

    /** What is left of it when the log is cut after that final block. Null if nothing is. */
    public @Nullable SortedRun upTo(Settled base) {
        long height = base.block().height();
        if (last <= height) {
            return this;
        }
        return first <= height && kind.canTruncate() ? truncated(height, base.sequence() + 1) : null;
    }

    private SortedRun truncated(long height, long settledCount) {
        return new SortedRun(kind, first, height, mark, partBits, format, new Truncation(storedLast(), settledCount));
    }

    public long storedLast() {
        return truncation == null ? last : truncation.storedLast();
    }

    /** A replica knows its parts by their files' names alone, so those also tell of a truncation. */
    public String localName() {
        return truncation == null ? name() : name() + "-to-" + HEX.toHexDigits(last) + "-" + truncation.settledCount();
    }

    /** Its name in the archive, which no rewind changes. */
    public String name() {
        return String.join(
                "-",
                kind.name(),
                HEX.toHexDigits(first),
                HEX.toHexDigits(storedLast()),
                HEX.toHexDigits(mark),
                partBits + format.suffix());
    }

    public int partCount() {
        return 1 << partBits;
    }

    public Stream<Part> parts() {
        return IntStream.range(0, partCount()).mapToObj(index -> new Part(this, index));
    }

    /** The index of the part that has this point. */
    public int partIndex(long point) {
        return partBits == 0 ? 0 : (int) (point >>> (Long.SIZE - partBits));
    }

    /** This run's parts that have points of a part of another run. */
    public List<Part> partsOverlapping(Part other) {
        return IntStream.rangeClosed(partIndex(other.firstPoint()), partIndex(other.lastPoint()))
                .mapToObj(index -> new Part(this, index))
                .toList();
    }

    public boolean covers(long height) {
        return first <= height && height <= last;
    }

    /** Whether it can take the place of another run of its kind: it has more heights, or the same and is no older. */
    public boolean covers(SortedRun other) {
        return kind.equals(other.kind)
                && spans(other)
                && (!other.spans(this) || OLDEST_FIRST.compare(this, other) >= 0);
    }

    /** Whether it has every height of a run of any kind. */
    public boolean spans(SortedRun other) {
        return first <= other.first && other.last <= last;
    }

    /** Whether they share some heights, and each has others too. */
    public boolean straddles(SortedRun other) {
        return first <= other.last && other.first <= last && !spans(other) && !other.spans(this);
    }

    /** The part that has this point. */
    public Part partOf(long point) {
        return new Part(this, partIndex(point));
    }

    /** Whether it replaces another run: it {@link #covers(SortedRun) covers} that one, and not the other way round. */
    public boolean isWiderThan(SortedRun other) {
        return covers(other) && !other.covers(this);
    }

    @Override
    public String toString() {
        return kind + " " + first + "-" + last;
    }
}
