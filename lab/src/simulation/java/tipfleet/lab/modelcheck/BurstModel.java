package tipfleet.lab.modelcheck;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * When the leader may end a provisional branch. Two publishers that never pause post the same {@link #BLOCKS} blocks, each through either
 * of two feeds. Feeds stall, refuse, fall silent and return, and the leader may be replaced. A publisher may give a stalled post up, which
 * its feed can still register later.
 *
 * <p>After a 202, a publisher begins its next post before any timer runs out, and not at a feed that was away at that 202. After a
 * failure it may wait for longer than the pause, but not for 10 s. Meanwhile it may repeat its last block, if the leader or a feed in
 * touch knows of the refusal. A feed that returns is logged before it fails again. Sets of feeds are bits.
 */
final class BurstModel implements StateExplorer.State<BurstModel> {
    enum Flaw {
        NONE,
        SILENT_FEED_HOLDS_NOTHING,
        REFUSAL_HOLDS_NOTHING,
        ONLY_THE_LAST_FEED_IS_WATCHED,
        FEEDS_ARE_NOT_LOGGED,
        EARLIER_TROUBLE_HOLDS,
        HUNG_POST_HOLDS_FOR_EVER,
        REGISTRATION_COUNTS_AS_202,
        UNREAD_202_COUNTS,
        REGISTRATION_FORGETS_LOGGED_FEEDS,
        ANY_202_ANSWERS_A_REFUSAL,
        EARLIER_BLOCKS_202_COUNTS,
        FEEDS_TELL_OF_A_REFUSAL_ONLY_ONCE,
        /** No rule allows this too, unless it has {@link #EARLIER_TROUBLE_HOLDS}. */
        PUBLISHER_WAITS_AT_A_LOST_FEED,
        /** Nor this, unless it has the next. */
        PUBLISHER_REPEATS_AFTER_ANY_REFUSAL,
        NO_REPEAT_ENDS_TROUBLE
    }

    /** @param publisher {@link #NOBODY} once it has been given up */
    private record Post(int publisher, int block, int feed, boolean registered, boolean overtaken) {}

    private static final int BLOCKS = 3;
    private static final int BOTH = 3;
    private static final int NOBODY = 2;

    private final Flaw flaw;

    /** In the order in which they began. */
    private final List<Post> open = new ArrayList<>();

    private int[] accepted = new int[2];

    /** For each publisher: the feed that refused its next block and has been in touch since, or 0. */
    private int[] refusedAt = new int[2];

    /** The highest block that the leader knows to have been refused. */
    private int refused;

    private int registered;
    private int away;
    private int watched;
    private int troubled;
    private int logged;
    private boolean ended;
    private String broken;

    BurstModel(Flaw flaw) {
        this.flaw = flaw;
    }

    @Override
    public void steps(BiConsumer<String, BurstModel> next) {
        if (ended) {
            return;
        }
        for (int feed : List.of(1, 2)) {
            next.accept("feed " + feed + " goes or returns", after(model -> {
                model.away ^= feed;
                model.troubled |= watched & feed;
                if (registered > 0) {
                    model.watched |= away & feed;
                    model.logged |= away & feed;
                }
            }));
            for (int publisher : List.of(0, 1)) {
                if (isDue(publisher) && ((away & feed) == 0 || (logged & feed) != 0)) {
                    next.accept(publisher + " posts at " + feed, after(model -> model.begin(publisher, feed)));
                }
                if (mayRepeat(publisher) && (away & feed) == 0) {
                    next.accept(publisher + " repeats at " + feed, after(model -> model.repeat(publisher, feed)));
                }
            }
        }
        open.forEach(post -> stepsOf(post, next));
        next.accept("another node leads", after(model -> {
            model.watched = (flaw == Flaw.FEEDS_ARE_NOT_LOGGED ? 0 : logged) | live();
            model.troubled = model.watched;
            model.refused = 0;
            for (int publisher : List.of(0, 1)) {
                model.refusedAt[publisher] &= live();
                if (model.refusedAt[publisher] != 0 && flaw != Flaw.FEEDS_TELL_OF_A_REFUSAL_ONLY_ONCE) {
                    model.refused = Math.max(model.refused, accepted[publisher] + 1);
                }
            }
        }));
        if (!isDue(0) && !isDue(1)) {
            next.accept("10 s pass", after(model -> {
                model.troubled &= away;
                model.refused = 0;
            }));
        }
        int holding = flaw == Flaw.SILENT_FEED_HOLDS_NOTHING ? troubled & live() : troubled;
        if (registered > 0
                && holding == 0
                && (refused <= registered || flaw == Flaw.ANY_202_ANSWERS_A_REFUSAL)
                && open.stream().allMatch(post -> post.overtaken() || (post.feed() & away) != 0)) {
            next.accept("the branch ends", after(model -> model.ended = true));
        }
    }

    private void stepsOf(Post post, BiConsumer<String, BurstModel> next) {
        boolean awaited = post.publisher() != NOBODY;
        if (awaited && open.stream().noneMatch(other -> other.publisher() == NOBODY)) {
            next.accept(post + " is given up", after(model -> {
                model.fail(post);
                model.open.set(
                        open.indexOf(post), new Post(NOBODY, post.block(), post.feed(), post.registered(), true));
            }));
        }
        next.accept(post + " gets 503", after(model -> {
            model.fail(post);
            model.open.remove(post);
        }));
        if ((away & post.feed()) != 0) {
            return;
        } else if (!post.registered()) {
            // A feed that is away before the branch begins is beyond the promise.
            if (registered > 0 || open.stream().allMatch(other -> (other.feed() & away) == 0)) {
                next.accept(post + " is registered", after(model -> model.register(post)));
            }
            return;
        }
        for (int feed : List.of(1, 2)) {
            if ((away & feed) == 0 || flaw == Flaw.PUBLISHER_WAITS_AT_A_LOST_FEED) {
                next.accept(post + " gets 202, and the next goes to " + feed, after(model -> {
                    if (awaited || flaw == Flaw.UNREAD_202_COUNTS) {
                        model.answer(post);
                    }
                    model.open.remove(post);
                    if (awaited && ++model.accepted[post.publisher()] < BLOCKS) {
                        // The leader need not hear of it before that feed dies.
                        model.open.add(new Post(post.publisher(), post.block() + 1, feed, false, false));
                    }
                }));
            }
        }
    }

    private void begin(int publisher, int feed) {
        open.add(new Post(publisher, accepted[publisher] + 1, feed, false, false));
        watched |= feed;
        refusedAt[publisher] = 0;
    }

    private boolean mayRepeat(int publisher) {
        boolean freely = flaw == Flaw.PUBLISHER_REPEATS_AFTER_ANY_REFUSAL || flaw == Flaw.NO_REPEAT_ENDS_TROUBLE;
        return accepted[publisher] > 0
                && (accepted[publisher] == BLOCKS ? freely : isDue(publisher) && (freely || refusedAt[publisher] != 0));
    }

    private void repeat(int publisher, int feed) {
        if (flaw == Flaw.NO_REPEAT_ENDS_TROUBLE) {
            boolean held = accepted[publisher] == BLOCKS && (troubled & away) != 0;
            broken = held ? "a dead feed holds a whole branch, whatever is repeated" : broken;
            return;
        }
        Post post = new Post(publisher, accepted[publisher], feed, true, false);
        open.add(post);
        answer(post);
        open.remove(post);
    }

    private void fail(Post post) {
        if (!post.overtaken() && flaw != Flaw.REFUSAL_HOLDS_NOTHING) {
            watched |= post.feed() & live();
            troubled |= post.feed() & watched;
            if ((post.feed() & away) == 0) {
                refusedAt[post.publisher()] = post.feed();
                refused = Math.max(refused, post.block());
            }
        }
    }

    private void register(Post post) {
        Post known = new Post(post.publisher(), post.block(), post.feed(), true, post.publisher() == NOBODY);
        open.set(open.indexOf(post), known);
        // A new block whose 202 nobody reads says nothing of its publisher's silence.
        troubled |= post.block() > registered ? post.feed() : 0;
        registered = Math.max(registered, post.block());
        watched |= flaw == Flaw.ONLY_THE_LAST_FEED_IS_WATCHED ? post.feed() : live();
        logged = live() | (flaw == Flaw.REGISTRATION_FORGETS_LOGGED_FEEDS ? 0 : logged);
        if (flaw == Flaw.REGISTRATION_COUNTS_AS_202) {
            answer(known);
        }
    }

    /** The rule: the newest block's 202 ends the trouble that came before it, and overtakes the earlier posts that bring nothing more. */
    private void answer(Post post) {
        if (post.block() < registered && flaw != Flaw.EARLIER_BLOCKS_202_COUNTS) {
            return;
        }
        List<Post> earlier = open.subList(0, open.indexOf(post));
        earlier.replaceAll(other -> other.block() > registered || flaw == Flaw.HUNG_POST_HOLDS_FOR_EVER
                ? other
                : new Post(other.publisher(), other.block(), other.feed(), other.registered(), true));
        troubled = flaw == Flaw.EARLIER_TROUBLE_HOLDS ? troubled & away : 0;
        watched = troubled | (flaw == Flaw.ONLY_THE_LAST_FEED_IS_WATCHED ? post.feed() : live());
        logged = watched;
        if (post.block() == BLOCKS && (troubled != 0 || !earlier.stream().allMatch(Post::overtaken))) {
            broken = "trouble from before the last 202 holds a whole branch";
        }
    }

    private boolean isDue(int publisher) {
        return accepted[publisher] < BLOCKS && open.stream().noneMatch(post -> post.publisher() == publisher);
    }

    private int live() {
        return BOTH & ~away;
    }

    private BurstModel after(Consumer<BurstModel> step) {
        BurstModel copy = new BurstModel(flaw);
        copy.open.addAll(open);
        copy.accepted = accepted.clone();
        copy.refusedAt = refusedAt.clone();
        copy.refused = refused;
        copy.registered = registered;
        copy.away = away;
        copy.watched = watched;
        copy.troubled = troubled;
        copy.logged = logged;
        step.accept(copy);
        return copy;
    }

    @Override
    public Optional<String> violation() {
        return ended && registered < BLOCKS ? Optional.of("half of a burst is the head") : Optional.ofNullable(broken);
    }

    @Override
    public long fingerprint() {
        long posts = 0;
        for (Post post : open) {
            posts = StateExplorer.mix(
                    posts,
                    post.publisher(),
                    post.block(),
                    post.feed(),
                    post.registered() ? 1 : 0,
                    post.overtaken() ? 1 : 0);
        }
        return StateExplorer.mix(
                posts,
                accepted[0],
                accepted[1],
                refusedAt[0],
                refusedAt[1],
                refused,
                registered,
                away,
                watched,
                troubled,
                logged,
                ended ? 1 : 0,
                broken == null ? 0 : 1);
    }
}
