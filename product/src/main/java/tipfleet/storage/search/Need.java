package tipfleet.storage.search;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.run.Search;
import tipfleet.storage.run.SortedRun;

/**
 * Something that a query lacks and another machine has. A {@link NeedSource} meets it with a {@link Supply}.
 *
 * <p>A need names all that decides its result: a branch for an owner, and an exact run or a block's digest for the archive. So whoever meets
 * it chooses no catalog, and may cache under those names. Every need can also be met with a {@link Supply.Failure}.
 */
public sealed interface Need {
    /** The longest {@link BlockRange}. A longer read is made of several. */
    int LONGEST_RANGE_BYTES = 1 << 20;

    /** The shortest read of a block's file that is worth a request, unless the file ends first. It holds most transactions. */
    int SHORTEST_RANGE_BYTES = 8 << 10;

    /**
     * A search at the key's owners and history hosts, other than the replica that asks. It is met with {@link Supply.Entries}, which go as
     * far as those replicas could: nowhere, if there are none or they are silent.
     *
     * @param search it names the asker's branch
     * @param inBase whether the search begins in a base, whose owners may differ from the index's own
     * @param ahead what the query will want next unless the owners fill the search's limit. The source may then meet both, with {@link
     *     Supply.WithHead}
     */
    record AtOwners(
            Search search,
            boolean inBase,
            @Nullable Sequel sequel,
            @Nullable InRun ahead) implements Need {}

    /**
     * A search of the key's part of one run in the archive. It is met with {@link Supply.Entries} that are complete, or with {@link
     * Supply.BaseHead} if the run is a base.
     *
     * @param search its branch counts only for the sequel
     */
    record InRun(
            Search search,
            SortedRun run,
            Shards shards,
            @Nullable Sequel sequel) implements Need {}

    /**
     * Bytes of a block's file, from a history host or the archive. It is met with {@link Supply.Content} of exactly that length, unchecked.
     *
     * @param afterDamage whether bytes of this block have lately failed their check. The source then drops any copy that it has, tells the
     *     hosts to verify theirs, and reads the archive
     */
    record BlockRange(BlockInfo block, long position, int length, boolean afterDamage) implements Need {}

    /**
     * The archive's bundle of members that ends at that height. It is met with {@link Supply.Content}, which is empty if there is no such
     * bundle. Its name is a height, so only the replica may cache it.
     */
    record Bundle(long lastHeight) implements Need {}

    /**
     * Asks for what the query will want next, as {@link Supply.Extras}: the header of each entry's block, and for an entry that only points to
     * its transaction, the {@link #SHORTEST_RANGE_BYTES} from that position. It saves rounds, and the source may leave out any of it.
     * Only searches of transactions and histories have one.
     *
     * @param headers a base of block records. Its owners are asked on the search's branch, and else its parts in the archive are read
     * @param belowHeight only entries below this height, and within that base, are followed. The replica has the other headers
     */
    record Sequel(SortedRun headers, Shards shards, long belowHeight) {}
}
