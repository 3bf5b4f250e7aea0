package tipfleet.protocol.message;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.ForkOffer;

/**
 * What only a feed knows of its publishers' posts.
 *
 * @param pauseNanos what is left of the pause that follows its 202 for the newest provisional block
 * @param refused whether it has failed a post since its last heartbeat, in a way that the publisher will retry
 * @param unheardNanos how long ago it last heard the leader
 * @param offer a fork that it could not take since its last heartbeat
 */
public record PostNews(
        long pauseNanos,
        boolean refused,
        long unheardNanos,
        @Nullable ForkOffer offer) {
    public static final PostNews NONE = new PostNews(0, false, 0, null);
}
