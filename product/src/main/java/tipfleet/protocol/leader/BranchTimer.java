package tipfleet.protocol.leader;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.message.FromFeed;
import tipfleet.protocol.message.PostNews;

/**
 * Makes a provisional branch the head when its publisher has fallen silent. Only the feeds can tell that from a fault, so each one that
 * the publisher may be using must say, after the pause, that no post is arriving.
 *
 * <p>Those are the feed that took the branch's last post, and any that has been heard since: each feed speaks as soon as it learns of
 * such a post. One that then refuses a post or loses touch holds the branch until it has been well for {@link Timing#FEED_RECOVERY}, or
 * until the newest block's next 202. That the log has taken a post ends no trouble, since its publisher may have given it up. Nor does
 * any 202 answer the refusal of a higher block.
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

    private record Refusal(long height, long at) {}

    private final long term;
    private final Replay log;
    private final Effects effects;
    private final Map<String, Witness> witnesses = new TreeMap<>();

    private final Map<String, Refusal> refusals = new TreeMap<>();
    private long postedAt;
    private long dueAt;
    private boolean inherited;
    private boolean answered;

    /** Every feed has lost touch in the election, and the log says which of them the branch waits for. */
    BranchTimer(long term, Replay log, Effects effects, long now) {
        this.term = term;
        this.log = log;
        this.effects = effects;
        postedAt = now;
        dueAt = now;
        inherited = log.chain().provisional() != null;
        if (inherited) {
            log.state().burstFeeds().forEach(feed -> witnesses.put(feed, new Witness(Timing.LONG_AGO)));
        }
    }

    /** No branch is provisional, so the next begins with no trouble. */
    void reset() {
        witnesses.clear();
        refusals.clear();
        inherited = false;
    }

    /** The log has taken a post of the provisional branch, through one of those feeds. A new block is their trouble until a 202. */
    void registered(boolean isNew, List<String> feeds, long now) {
        postedAt = now;
        dueAt = now + Timing.BRANCH_PAUSE;
        answered = false;
        for (String feed : feeds) {
            Witness witness = witnesses.computeIfAbsent(feed, _ -> new Witness(now - 1));
            witness.troubledAt = isNew ? now : witness.troubledAt;
        }
    }

    /** For a feed of release 0.7.0, which does not tell of its 202s: the registration stands for one. */
    void registeredAndAccepted(List<String> feeds, long now) {
        witnesses.clear();
        inherited = false;
        registered(false, feeds, now);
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
        boolean turnedDeaf =
                news != null && news.unheardNanos() >= Timing.SILENCE && now - news.unheardNanos() >= postedAt;
        if ((news != null && news.refused()) || turnedDeaf || now - witness.heardAt >= Timing.SILENCE) {
            witness.troubledAt = now;
        }
        PostNews.Refusal ahead = news == null ? null : news.refusedAhead();
        if (ahead != null) {
            refusals.put(feed, new Refusal(ahead.height(), now - ahead.ageNanos()));
        }
        witness.wasLate = !witness.wasLate && now - witness.heardAt >= LATE;
        witness.heardAt = now;
        long asOf = news == null ? now : news.asOf(now);
        witness.idleAt = beat.holdsBranch() || witness.wasLate ? Timing.LONG_AGO : asOf;
        if (news != null && news.acceptedAgeNanos() != null) {
            accepted(Math.max(postedAt, asOf), now);
        }
        logWitnesses(provisional);
        if (refusers(now).isEmpty()
                && witnesses.values().stream().allMatch(each -> each.isWell(now) && each.idleAt >= dueAt)) {
            dueAt = Timing.NEVER;
            effects.propose(term, new Command.EndBranch(term, provisional));
        }
    }

    /** Ends the trouble that is sure to have begun before the 202, which was given no earlier than that. */
    private void accepted(long earliest, long now) {
        dueAt = now + Timing.BRANCH_PAUSE;
        inherited = false;
        answered = true;
        witnesses.values().removeIf(witness -> witness.heardAt < Math.max(postedAt, earliest - Timing.SILENCE));
        for (Witness witness : witnesses.values()) {
            witness.troubledAt = witness.troubledAt > earliest ? witness.troubledAt : Timing.LONG_AGO;
        }
    }

    /** The next leader must wait for every feed that the publisher may have turned to. Only a 202 rules any out. */
    private void logWitnesses(Hash provisional) {
        Set<String> logged = new TreeSet<>(log.state().burstFeeds());
        Set<String> awaited = new TreeSet<>(witnesses.keySet());
        if (!answered) {
            awaited.addAll(logged);
        }
        if (log.chain().level() >= FeatureLevel.TWO && !awaited.equals(logged)) {
            effects.propose(term, new Command.AwaitFeeds(term, provisional, List.copyOf(awaited)));
        }
    }

    /** Those whose trouble holds the provisional branch, or that have not vouched for the silence by the time that a slow post takes. */
    List<String> awaitedFeeds(long now) {
        Set<String> awaited = new TreeSet<>(refusers(now));
        witnesses.forEach((feed, witness) -> {
            if (!witness.isWell(now) || (witness.idleAt < dueAt && now - dueAt >= Timing.BRANCH_PAUSE)) {
                awaited.add(feed);
            }
        });
        return log.chain().provisional() == null ? List.of() : List.copyOf(awaited);
    }

    /** Those that have lately refused a block which the branch still lacks. */
    private List<String> refusers(long now) {
        BlockInfo newest = log.chain().newestProvisional();
        return refusals.entrySet().stream()
                .filter(feed -> newest != null
                        && feed.getValue().height() > newest.height()
                        && now - feed.getValue().at() < Timing.FEED_RECOVERY)
                .map(Map.Entry::getKey)
                .toList();
    }
}
