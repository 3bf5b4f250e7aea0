package tipfleet.lab.modelcheck;

import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * When the leader may end a provisional branch. A publisher that never pauses posts {@link #BLOCKS} blocks, each through either of two
 * feeds. Feeds refuse, fall silent and return, and the leader may be replaced.
 *
 * <p>The publisher reaches a feed that is well before any timer runs out, and turns to no feed that was away at its last 202. So the
 * timer can fire only while a post is open, or the publisher waits for a feed that has refused it or is away.
 *
 * @param at the feed that the publisher is using
 * @param away a bit for each feed, as in the other sets
 * @param logged the feeds that were live at the last post
 */
record BurstModel(
        Flaw flaw,
        int registered,
        int accepted,
        Post post,
        int at,
        int away,
        int watched,
        int troubled,
        int logged,
        boolean ended)
        implements StateExplorer.State<BurstModel> {
    enum Flaw {
        NONE,
        SILENT_FEED_HOLDS_NOTHING,
        REFUSAL_HOLDS_NOTHING,
        ONLY_THE_LAST_FEED_IS_WATCHED,
        FEEDS_ARE_NOT_LOGGED,
        EARLIER_TROUBLE_HOLDS
    }

    enum Post {
        DUE,
        OPEN,
        REGISTERED,
        REFUSED
    }

    private static final int BLOCKS = 3;
    private static final int BOTH = 3;

    static BurstModel initial(Flaw flaw) {
        return new BurstModel(flaw, 0, 0, Post.DUE, 1, 0, 0, 0, 0, false);
    }

    @Override
    public void steps(BiConsumer<String, BurstModel> next) {
        boolean reached = (away & at) == 0;
        for (int feed : List.of(1, 2)) {
            next.accept(
                    "feed " + feed + " goes or returns", withFeeds(away ^ feed, watched, troubled | (watched & feed)));
            if ((away & feed) == 0 && accepted < BLOCKS) {
                next.accept(
                        "a post begins at " + feed,
                        withPost(accepted, Post.OPEN, feed).withFeeds(away, watched | feed, troubled));
                if (reached && post == Post.REGISTERED) {
                    int heard = flaw == Flaw.ONLY_THE_LAST_FEED_IS_WATCHED ? watched : watched | feed;
                    int turn = (logged & feed) == 0 ? at : feed;
                    next.accept(
                            "202, and on to " + turn,
                            withPost(accepted + 1, Post.DUE, turn).withFeeds(away, heard, troubled));
                }
            }
        }
        boolean open = reached && (post == Post.OPEN || post == Post.REGISTERED);
        if (open) {
            int noted = flaw == Flaw.REFUSAL_HOLDS_NOTHING ? troubled : troubled | at;
            next.accept("503", withPost(accepted, Post.REFUSED, at).withFeeds(away, watched | at, noted));
            next.accept("the post is logged", log());
        }
        int inherited = (flaw == Flaw.FEEDS_ARE_NOT_LOGGED ? 0 : logged) | (BOTH & ~away);
        next.accept("another node leads", withFeeds(away, inherited, inherited));
        boolean aboutToPost = reached && accepted < BLOCKS && !open;
        if (!aboutToPost) {
            next.accept("10 s pass", withFeeds(away, watched, troubled & away));
        }
        int holding = flaw == Flaw.SILENT_FEED_HOLDS_NOTHING ? troubled & ~away : troubled;
        // A feed that was away at the last post is beyond the promise.
        if (registered > 0 && holding == 0 && !open && !(aboutToPost && post == Post.DUE) && (logged & at) != 0) {
            next.accept(
                    "the branch ends",
                    new BurstModel(flaw, registered, accepted, post, at, away, watched, troubled, logged, true));
        }
    }

    private BurstModel log() {
        int live = BOTH & ~away;
        return new BurstModel(
                flaw,
                accepted + 1,
                accepted,
                Post.REGISTERED,
                at,
                away,
                flaw == Flaw.ONLY_THE_LAST_FEED_IS_WATCHED ? at : live,
                flaw == Flaw.EARLIER_TROUBLE_HOLDS ? away : 0,
                live,
                ended);
    }

    private BurstModel withPost(int count, Post state, int feed) {
        return new BurstModel(flaw, registered, count, state, feed, away, watched, troubled, logged, ended);
    }

    private BurstModel withFeeds(int gone, int known, int holding) {
        return new BurstModel(flaw, registered, accepted, post, at, gone, known, holding, logged, ended);
    }

    @Override
    public Optional<String> violation() {
        if (ended && registered < BLOCKS) {
            return Optional.of("half of a burst is the head");
        }
        return (troubled & ~watched) == 0 ? Optional.empty() : Optional.of("a feed that left earlier holds the branch");
    }

    @Override
    public long fingerprint() {
        return StateExplorer.mix(
                registered, accepted, post.name().hashCode(), at, away, watched, troubled, logged, ended ? 1 : 0);
    }
}
