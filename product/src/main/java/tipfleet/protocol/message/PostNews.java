package tipfleet.protocol.message;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.ForkOffer;
import tipfleet.protocol.ledger.Hash;

/**
 * What only a feed knows of its publishers' posts.
 *
 * @param pauseNanos what is left of the pause that follows its 202 for the newest provisional block
 * @param refused whether it has failed a post since its last heartbeat, in a way that the publisher will retry
 * @param unheardNanos how long ago it last heard the leader
 * @param offer a fork that it could not take since its last heartbeat
 * @param unconfirmed the digests of its files that it has not seen registered. It may delete them, so they are no second copies
 */
public record PostNews(
        long pauseNanos,
        boolean refused,
        long unheardNanos,
        @Nullable ForkOffer offer,
        List<Hash> unconfirmed) {
    public static final PostNews NONE = new PostNews(0, false, 0, null, List.of());
}
