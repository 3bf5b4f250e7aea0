package tipfleet.protocol.leader;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tipfleet.protocol.Timing;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.message.FromFeed;
import tipfleet.protocol.message.PostNews;

/**
 * Makes a provisional branch the head when its publisher has fallen silent. Only the feeds can tell that from a fault, so each one that
 * the publisher may be using must say, after the pause, that no post is arriving.
 *
 * <p>Those are the feed that took the branch's last post, and any that has been heard since: each feed speaks as soon as it learns of
 * such a post. One that then refuses a post or loses touch holds the branch until it has been well for {@link Timing#FEED_RECOVERY}.
 *
 * <pre>
 *   feed A   202 for B1 . . dies                    B1 waits, since B2 may be stuck at A
 *   feed B                        202 for B2 . . .  A's trouble began earlier, so B2 is the head 1.5 s later
 * </pre>
 */
final class BranchTimer {
    /** A feed that was paused may speak before it has seen the post that came meanwhile. */
    private static final long LATE = Timing.RENEWAL_INTERVAL * 3 / 2;

    private static final class Witness {
        long heardAt;
        long troubledAt = Timing.LONG_AGO;
        long idleAt = Timing.LONG_AGO;
        boolean wasLate;

        Witness(long heardAt) {
            this.heardAt = heardAt;
        }

        boolean isWell(long now) {
            return now - heardAt < Timing.SILENCE && now - troubledAt >= Timing.FEED_RECOVERY;
        }
    }

    private final long term;
    private final Replay log;
    private final Effects effects;
    private final Map<String, Witness> witnesses = new TreeMap<>();

    /** Their repeats prolong nothing, or a publisher that polls by posting would hold its branch for ever. */
    private final Set<Hash> posted = new HashSet<>();

    private long postedAt;
    private long dueAt;
    private boolean inherited = true;

    /** Every feed has lost touch in the election, and the log says which of them the branch waits for. */
    BranchTimer(long term, Replay log, Effects effects, long now) {
        this.term = term;
        this.log = log;
        this.effects = effects;
        postedAt = now;
        dueAt = now;
        log.state().burstFeeds().forEach(feed -> witnesses.put(feed, new Witness(Timing.LONG_AGO)));
    }

    /** A post of the provisional branch has been accepted, through one of those feeds. */
    void posted(Hash block, boolean isNew, List<String> feeds, long now) {
        if (isNew || !awaitedFeeds(now).isEmpty()) {
            posted.clear();
        }
        if (posted.add(block)) {
            dueAt = now + Timing.BRANCH_PAUSE;
        }
        postedAt = now;
        inherited = false;
        witnesses.clear();
        feeds.forEach(feed -> witnesses.put(feed, new Witness(now)));
    }

    /** The feed has a new link, or is a new process. */
    void subscribed(String feed, long now) {
        Witness witness = witnesses.get(feed);
        if (witness != null) {
            witness.troubledAt = now;
        }
    }

    void heard(String feed, FromFeed.Heartbeat beat, long now) {
        Hash provisional = log.chain().provisional();
        if (provisional == null) {
            return;
        }
        Witness witness = witnesses.computeIfAbsent(feed, _ -> new Witness(inherited ? Timing.LONG_AGO : now));
        PostNews news = beat.posts();
        boolean turnedDeaf = news.unheardNanos() >= Timing.SILENCE && now - news.unheardNanos() >= postedAt;
        if (news.refused() || turnedDeaf || now - witness.heardAt >= Timing.SILENCE) {
            witness.troubledAt = now;
        }
        witness.wasLate = !witness.wasLate && now - witness.heardAt >= LATE;
        witness.heardAt = now;
        witness.idleAt = beat.holdsBranch() || witness.wasLate ? Timing.LONG_AGO : now;
        if (news.pauseNanos() > 0) {
            dueAt = Math.max(dueAt, now + news.pauseNanos());
        }
        if (witnesses.values().stream().allMatch(each -> each.isWell(now) && each.idleAt >= dueAt)) {
            dueAt = Timing.NEVER;
            effects.propose(term, new Command.EndBranch(term, provisional));
        }
    }

    /** Those whose trouble holds the provisional branch. */
    List<String> awaitedFeeds(long now) {
        return witnesses.entrySet().stream()
                .filter(feed ->
                        log.chain().provisional() != null && !feed.getValue().isWell(now))
                .map(Map.Entry::getKey)
                .toList();
    }
}
