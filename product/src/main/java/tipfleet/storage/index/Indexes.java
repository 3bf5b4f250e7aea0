package tipfleet.storage.index;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.storage.blockfile.EventKey;

/** The indexes that a store cuts, merges and searches. */
public record Indexes(List<Index> all) {
    public static final Index BLOCKS = new BlockRecordIndex();
    public static final Index BALANCES = new StateIndex("BALANCES", 1, MergeRule.NEWEST, DiskRank.EVERYONE);
    public static final Index TRANSACTIONS = new TransactionIndex();
    public static final Index HISTORY = new HistoryIndex();
    public static final Index STATES = new StateIndex("STATES", 4, MergeRule.ALL, DiskRank.SPARE);

    public static final Index EVENTS = new EventIndex("EVENTS", 20, false);
    public static final Index TOPICS = new EventIndex("TOPICS", 24, true);
    public static final Index ASSETS = new AssetIndex();
    public static final Index TOTALS = new CountIndex("TOTALS", 23, true);

    /** What {@link FeatureLevel#ONE} cuts in the place of {@link #TOTALS}. Release 0.7.0's runs of it are wrong for keys that share a point. */
    public static final Index COUNTS = new CountIndex("COUNTS", 22, false);

    /** All that release 0.6.0 can read in a catalog. */
    private static final Indexes BASE = new Indexes(List.of(BLOCKS, BALANCES, TRANSACTIONS, HISTORY, STATES));

    /** Those of this release. Add a new one here, by {@link #with}. */
    public static final Indexes STANDARD =
            BASE.with(EVENTS).with(ASSETS).with(TOTALS).with(TOPICS);

    public Indexes {
        all = List.copyOf(all);
        if (all.stream().map(Index::name).distinct().count() < all.size()
                || all.stream().map(Index::id).distinct().count() < all.size()) {
            throw new IllegalArgumentException("two of " + all + " share a name or an id");
        }
    }

    public Indexes with(Index added) {
        return new Indexes(Stream.concat(all.stream(), Stream.of(added)).toList());
    }

    /** Those that a fleet cuts at that {@link FeatureLevel}. */
    public Indexes at(int level) {
        return level == FeatureLevel.BASE
                ? BASE
                : new Indexes(all.stream()
                        .filter(index -> level >= FeatureLevel.THREE || !index.equals(TOPICS))
                        .map(index -> index.equals(TOTALS) ? countsAt(level) : index)
                        .toList());
    }

    /** The index whose runs have that key. */
    public static Index of(EventKey key) {
        return key.isBareTopic() ? TOPICS : EVENTS;
    }

    /** The index that has the lengths of histories at that level. */
    public static Index countsAt(int level) {
        return level >= FeatureLevel.TWO ? TOTALS : COUNTS;
    }

    /** These, and the one that only a lower level cuts. Its runs are still merged and kept. */
    public List<Index> known() {
        return all.contains(TOTALS)
                ? Stream.concat(all.stream(), Stream.of(COUNTS)).toList()
                : all;
    }

    /** Those that history may have been sealed without. */
    public List<Index> added() {
        return all.stream().filter(index -> !BASE.all.contains(index)).toList();
    }

    /** These and their {@linkplain Index#base bases}. */
    public Stream<Index> kinds() {
        return Stream.concat(known().stream(), all.stream().flatMap(index -> Stream.ofNullable(index.base())));
    }

    /** The index with that name, which may be one that is not {@linkplain Index#isKnown known}. */
    public Index named(String name) {
        return kinds().filter(index -> index.name().equals(name)).findFirst().orElseGet(() -> new UnknownIndex(name));
    }

    public @Nullable Index withId(int id) {
        for (Index index : all) {
            if (index.id() == id) {
                return index;
            }
        }
        return id == COUNTS.id() ? COUNTS : null;
    }
}
