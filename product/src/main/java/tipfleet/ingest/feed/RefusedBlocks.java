package tipfleet.ingest.feed;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.message.PostNews;

/** The blocks that this feed has lately refused for now, and that their publishers will post again. It is not safe for several threads. */
final class RefusedBlocks {
    /** More than a burst can have. */
    private static final int MAX_BLOCKS = 256;

    private final SequencedMap<BlockHeader, Long> refusedAt = new LinkedHashMap<>();
    private @Nullable Long unreadAt;

    /** Whether the block may follow the newest provisional one, at once or after others that have not come. */
    static boolean mayFollow(BlockHeader block, BlockInfo newest, Chain chain) {
        return block.parent().equals(newest.hash())
                || (block.height() - 1 > newest.height() && chain.known(block.parent()) == null);
    }

    void add(BlockHeader block, long now) {
        refusedAt.putLast(block, now);
        if (refusedAt.size() > MAX_BLOCKS) {
            refusedAt.pollFirstEntry();
        }
    }

    void addUnread(long now) {
        unreadAt = now;
    }

    /** The highest refusal that may have kept more of the provisional branch out. */
    PostNews.@Nullable Refusal aheadOf(Chain chain, long now) {
        refusedAt.values().removeIf(at -> now - at >= Timing.FEED_RECOVERY);
        unreadAt = unreadAt == null || now - unreadAt >= Timing.FEED_RECOVERY ? null : unreadAt;
        BlockInfo newest = chain.newestProvisional();
        if (newest == null) {
            return null;
        } else if (unreadAt != null) {
            return new PostNews.Refusal(PostNews.Refusal.UNREAD, now - unreadAt);
        }
        return refusedAt.entrySet().stream()
                .filter(refusal -> mayFollow(refusal.getKey(), newest, chain))
                .map(refusal -> new PostNews.Refusal(refusal.getKey().height(), now - refusal.getValue()))
                .max(Comparator.comparingLong(PostNews.Refusal::height))
                .orElse(null);
    }
}
