package tipfleet.storage.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.ReadMeter;
import tipfleet.storage.archive.ArchivedMembers;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.search.Need;
import tipfleet.storage.search.NeedSource;
import tipfleet.storage.search.OverlappedReads;
import tipfleet.storage.search.QueryReads;
import tipfleet.storage.search.Supply;

/**
 * The {@code ethereum} members of evicted blocks, fetched from the archive's bundles a <i>group</i> of 32 heights at a time.
 * Any thread may use it.
 *
 * <p>Bundles end where a group or a segment does, so a reader needs no list of them. It reads the one that ends with the
 * group, and goes on down while that began inside the group:
 *
 * <pre>
 * groups    |0          31|32         63|64
 * segments  |0                 40|41           70|
 * bundles   |0          31|32  40|41  63|64    70|
 * </pre>
 */
final class EvictedMembers {
    private static final int GROUP_BLOCKS = ArchivedMembers.GROUP_BLOCKS;
    private static final int CACHE_BYTES = 32 << 20;
    private static final int ENTRY_BYTES = 128;
    private static final int REMEMBERED_GROUPS = 256;

    /** Each may take 2 MiB. */
    private static final int GROUPS_AT_ONCE = 8;

    /** Whether a query takes that block's member from its group. It decides once, or its next run would count as a second reader. */
    private record Choice(long height) {}

    private final SealedFile sealed;
    private final LongPredicate hosted;
    private final NeedSource own;

    /** By the group's last sealed height. */
    private final Cache<Long, Map<Hash, Bytes>> groups = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(CACHE_BYTES)
            .weigher((Long _, Map<Hash, Bytes> members) -> GROUP_BLOCKS * ENTRY_BYTES
                    + members.values().stream().mapToInt(Bytes::length).sum())
            .expireAfterWrite(Duration.ofMinutes(1))
            .build();

    /** One receipt should not fetch 32 members, so a group is fetched only when it is wanted again. */
    private final Cache<Long, Boolean> wantedOnce = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(REMEMBERED_GROUPS)
            .expireAfterWrite(Duration.ofSeconds(1))
            .build();

    /**
     * @param hosted whether other history hosts keep the block at a height. Its member is then read from its file
     * @param own meets the needs of queries that have no other source
     */
    EvictedMembers(SealedFile sealed, LongPredicate hosted, NeedSource own) {
        this.sealed = sealed;
        this.hosted = hosted;
        this.own = own;
    }

    /** Fetches, side by side, the groups of which several of these heights are evicted. */
    void prefetch(long from, long to) {
        SealedState state = sealed.get();
        Catalog catalog = state.catalog();
        long last = Math.min(to, catalog.topHeight());
        List<Long> ends = new ArrayList<>();
        for (long first = Math.max(from, catalog.firstHeight()); first < last; first = groupEnd(first, catalog) + 1) {
            if (!state.caches(first) && !hosted.test(first)) {
                ends.add(groupEnd(first, catalog));
            }
        }
        for (int i = 0; i < ends.size(); i += GROUPS_AT_ONCE) {
            List<Long> some = ends.subList(i, Math.min(ends.size(), i + GROUPS_AT_ONCE));
            var _ = OverlappedReads.each(some, Integer.MAX_VALUE, end -> group(end, catalog));
        }
    }

    /** Null if the member should be read from the block's file. */
    @Nullable
    Bytes member(BlockInfo block) {
        Catalog catalog = sealed.get().catalog();
        if (block.height() > catalog.topHeight() || hosted.test(block.height())) {
            return null;
        }
        long end = groupEnd(block.height(), catalog);
        if (groups.getIfPresent(end) == null
                && QueryReads.required()
                        .kept(
                                new Choice(block.height()),
                                () -> wantedOnce.asMap().putIfAbsent(end, true) == null)) {
            return null;
        }
        Bytes member = group(end, catalog).get(block.digest());
        ReadMeter.charge(member == null ? 0 : member.length());
        return member;
    }

    private static long groupEnd(long height, Catalog catalog) {
        return Math.min(height | (GROUP_BLOCKS - 1), catalog.topHeight());
    }

    private Map<Hash, Bytes> group(long end, Catalog catalog) {
        Map<Hash, Bytes> members = groups.getIfPresent(end);
        if (members != null) {
            return members;
        }
        members = new HashMap<>();
        for (long last = end; last >= Math.max(catalog.firstHeight(), end - end % GROUP_BLOCKS); ) {
            if (!(QueryReads.required().get(new Need.Bundle(last), own) instanceof Supply.Content(Bytes bytes))) {
                // The block's file is tried instead, and its failure is the one that the client hears of.
                return members;
            }
            ArchivedMembers.Bundle bundle = ArchivedMembers.parse(bytes.array(), last);
            members.putAll(bundle.members());
            last = bundle.firstHeight() - 1;
        }
        groups.put(end, members);
        return members;
    }
}
