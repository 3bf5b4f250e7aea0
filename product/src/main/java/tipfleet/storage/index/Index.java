package tipfleet.storage.index;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.shard.Shards;

/**
 * One kind of run. Each entry has a key, a height, an index within its block and a value. Everything that cuts, merges, keeps and
 * searches runs works from this description, so a new index is one subclass, listed in {@link Indexes}.
 *
 * <p>The name, the id, the keys and the entries of a block are stored formats. To change one, add another index.
 */
public abstract class Index {
    public static final int LONGEST_KEY_BYTES = 96;
    public static final int HIGHEST_ID = 127;

    private final String name;
    private final int id;
    private final int keyBytes;
    private final MergeRule mergeRule;
    private final Sharding sharding;
    private final DiskRank rank;
    private final @Nullable Index base;

    /** What the headers of some blocks say of their size. */
    public record Totals(int settledEntries, long transactions, long bytes) {}

    /**
     * Describes an index.
     *
     * @param name capital letters and underscores; it names the index in catalogs and in the names of runs
     * @param id names it in searches between replicas
     * @param keyBytes the length of every key, a multiple of four
     */
    @SuppressWarnings("this-escape") // The base only keeps the reference.
    protected Index(String name, int id, int keyBytes, MergeRule mergeRule, Sharding sharding, DiskRank rank) {
        if (!name.matches("[A-Z_]+") || id < 0 || id > HIGHEST_ID) {
            throw new IllegalArgumentException("an index cannot have the name " + name + " and the id " + id);
        }
        if (keyBytes % Integer.BYTES != 0 || keyBytes < sharding.prefixBytes() || keyBytes > LONGEST_KEY_BYTES) {
            throw new IllegalArgumentException(name + " cannot have keys of " + keyBytes + " bytes");
        }
        if ((rank == DiskRank.OWNERS) == (sharding == Sharding.NONE)) {
            throw new IllegalArgumentException(name + " must be kept by owners exactly if it is sharded");
        }
        this.name = name;
        this.id = id;
        this.keyBytes = keyBytes;
        this.mergeRule = mergeRule;
        this.sharding = sharding;
        this.rank = rank;
        base = isBase() || !isKnown() || mergeRule == MergeRule.NEWEST || mergeRule == MergeRule.REDUCED
                ? null
                : new BaseIndex(this);
    }

    /**
     * Asks the scan of one block for what it needs, and gives that block's entries to the sink as the scan runs. Those of one key
     * must come with rising indexes.
     */
    public abstract void extract(IndexPass block, EntrySink sink);

    /** About how large a run of such blocks is, which decides its number of parts. With {@code whole}, it keeps transactions themselves. */
    public abstract long estimateBytes(Totals blocks, boolean whole);

    /** Whether a run stays right without its entries above some height. If not, a rewind drops the run, and its lower heights are cut again. */
    public boolean canTruncate() {
        return isKnown() && mergeRule != MergeRule.REDUCED;
    }

    /** An index whose rule is {@link MergeRule#REDUCED} must override this. */
    public Reducer newReducer() {
        throw new IllegalStateException(name + " has no reducer");
    }

    /** How many of a key's newest entries its {@link #base} keeps. The usual number is two pages' worth. */
    public int headEntries(int usual) {
        return usual;
    }

    /** Whether its old runs drop the keys. They then give candidates, which only the transactions that they point to can confirm. */
    public boolean isHashed() {
        return false;
    }

    /** The kind of run that its old runs are folded into, so that a search need not visit them all. Null if there is none. */
    public final @Nullable Index base() {
        return base;
    }

    public final boolean isBase() {
        return this instanceof BaseIndex;
    }

    /** The index whose {@link #base} this is, or else this one. */
    public final Index source() {
        return this instanceof BaseIndex derived ? derived.source : this;
    }

    /** Whether this release has its definition. Otherwise its runs are only carried along. */
    public final boolean isKnown() {
        return !(this instanceof UnknownIndex);
    }

    public final String name() {
        return name;
    }

    public final int id() {
        return id;
    }

    public final int keyBytes() {
        return keyBytes;
    }

    public final MergeRule mergeRule() {
        return mergeRule;
    }

    public final DiskRank rank() {
        return rank;
    }

    /** Whether a large fleet shares out its runs among the owners of their shards. */
    public final boolean isSharded() {
        return sharding != Sharding.NONE;
    }

    final Sharding sharding() {
        return sharding;
    }

    /** The shard of a slot. */
    public final int shard(int slot) {
        return sharding.shard(slot);
    }

    /** The point of the key at that place, by which runs are sorted. */
    public final long point(Shards shards, byte[] bytes, int keyAt) {
        return sharding.point(shards, bytes, keyAt, keyBytes);
    }

    @Override
    public final String toString() {
        return name;
    }
}
