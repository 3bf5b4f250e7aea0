package tipfleet.protocol.message;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.ForkOffer;
import tipfleet.protocol.ledger.Hash;

/**
 * What only a feed knows of its publishers' posts.
 *
 * @param acceptedAgeNanos if a post of the newest provisional block is getting a 202 that its client waits for: how long ago it began
 * @param refused whether it has failed a post since its last heartbeat, in a way that the publisher will retry
 * @param unheardNanos how long ago it last heard the leader
 * @param sentAt the leader's last stamp, and the time since it came; so the news is no older than that by the leader's clock
 * @param fork one that it could not take since its last heartbeat
 * @param unconfirmed the digests of its files that it has not seen registered. It may delete them, so they are no second copies
 * @param refusedAhead the highest of its recent refusals that may have kept more of the provisional branch out
 * @param archived the digests of the unserved blocks that it has put in the archive
 */
public record PostNews(
        @Nullable Long acceptedAgeNanos,
        boolean refused,
        long unheardNanos,
        @Nullable Long sentAt,
        @Nullable Fork fork,
        List<Hash> unconfirmed,
        @Nullable Refusal refusedAhead,
        List<Hash> archived) {
    /** The earliest time at which it may have been true, for a leader that hears it now. */
    public long asOf(long now) {
        return sentAt == null ? now : Math.min(now, sentAt);
    }

    /** Its height is {@link #UNREAD} if the post was refused before its blocks were known. */
    public record Refusal(long height, long ageNanos) {
        public static final long UNREAD = Long.MAX_VALUE;
    }

    /** An offer, and how long ago a publisher made it. */
    public record Fork(ForkOffer offer, long ageNanos) {}
}
