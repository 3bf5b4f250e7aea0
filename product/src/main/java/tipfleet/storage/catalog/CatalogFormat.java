package tipfleet.storage.catalog;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.LogHash;
import tipfleet.protocol.chain.LogStamp;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/** How catalogs are named in the archive. In each format, the one that knows most lists first. */
enum CatalogFormat {
    /** From {@link FeatureLevel#ONE} on. It may name any index for any heights, and have a {@link LogHash}. */
    TWO,
    /** That of releases 0.5.0 and 0.6.0. */
    ONE;

    /** A <i>span</i> is the catalogs whose counts differ only in so many last digits. It is many segments' worth. */
    private static final int SPAN_DIGITS = 3;

    static final long SPAN_ENTRIES = 1L << (4 * SPAN_DIGITS);

    private static final HexFormat HEX = HexFormat.of();
    private static final Pattern NAME =
            Pattern.compile("catalogs/[12]/(?<count>[89a-f][0-9a-f]{12}/?[0-9a-f]{3})(-[0-9a-f]{16})?"
                    + "(-[0-9a-f]{8}){2}(-g(?<generation>[0-9a-f]{8}))?(-again)?");

    String prefix() {
        return this == ONE ? "catalogs/1/" : "catalogs/2/";
    }

    /** What the keys of one span begin with. Some servers read a whole folder for any listing, so in format 2 it is one. */
    String spanPrefix(long settledCount) {
        return prefix()
                + HEX.toHexDigits(~settledCount >>> (4 * SPAN_DIGITS), 2 * Long.BYTES - SPAN_DIGITS)
                + (this == ONE ? "" : "/");
    }

    /** More entries come first, then in format 2 more covered heights, and then fewer runs. */
    String key(Catalog catalog, byte[] content, LogStamp stamp) {
        return spanPrefix(catalog.settledCount())
                + HEX.toHexDigits(~catalog.settledCount(), SPAN_DIGITS)
                + (this == ONE ? "" : "-" + HEX.toHexDigits(~covered(catalog)))
                + "-%08x-%08x-g%08x".formatted(catalog.allRuns().size(), Arrays.hashCode(content), stamp.generation());
    }

    /**
     * Heights count more in a run's later formats, so a conversion lists first too. Those that two runs of an index share count once, or
     * the catalog that merges them would list behind those that it replaces.
     */
    private static long covered(Catalog catalog) {
        long covered = 0;
        List<SortedRun> runs = catalog.allRuns().stream().map(SizedRun::run).toList();
        for (int version = 1; !runs.isEmpty(); version++) {
            SortedRun below = null;
            for (SortedRun run : runs) {
                long reached = below != null && below.kind().equals(run.kind()) ? below.last() : -1;
                covered += run.last() - Math.max(reached, run.first() - 1);
                below = run;
            }
            int counted = version;
            runs = runs.stream().filter(run -> run.format().version() > counted).toList();
        }
        return covered;
    }

    static boolean isCatalog(String key) {
        return NAME.matcher(key).matches();
    }

    static LogStamp stamp(String key) {
        MatchResult name = NAME.matcher(key).results().findFirst().orElseThrow();
        String generation = name.group("generation");
        return new LogStamp(
                generation == null ? LogStamp.UNNAMED : HexFormat.fromHexDigits(generation),
                ~HexFormat.fromHexDigitsToLong(name.group("count").replace("/", "")));
    }
}
