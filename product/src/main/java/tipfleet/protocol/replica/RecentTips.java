package tipfleet.protocol.replica;

import java.util.ArrayList;
import java.util.List;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.Tip;

/**
 * The tips whose snapshots a replica keeps. It takes each when it is chosen, which is before any poll can prove it. It keeps
 * it for a while after the next has been proved, because reads that were proved just before are still on their way.
 */
final class RecentTips {
    /** Longer than a read can wait for its poll, and then for a replica. */
    private static final long KEPT_FOR = Timing.SECOND;

    /** When the tip changes this often within that time, older proofs are refused, and their fronts ask again. */
    private static final int MOST_KEPT = 16;

    private final List<Tip> tips = new ArrayList<>();

    /** When each of the first tips was found to have been replaced. */
    private final List<Long> replacedAt = new ArrayList<>();

    private List<Tip> shown = List.of();

    /** The replica holds this tip, which is the last choice. */
    void chosen(Tip tip) {
        if (!tips.isEmpty() && tips.getLast().equals(tip)) {
            return;
        }
        if (!tips.isEmpty() && tips.getLast().epoch() >= tip.epoch()) {
            clear(); // They are of a history that the coordinator has lost.
        }
        tips.add(tip);
        shown = List.copyOf(tips);
    }

    /**
     * A replica that has started since the last choice also keeps the tip before it, which is served until the choice
     * starts. That can take as long as the archive is away.
     */
    void stillServed(Tip tip) {
        if (!tips.isEmpty() && tips.getFirst().epoch() == tip.epoch() + 1 && replacedAt.isEmpty()) {
            tips.addFirst(tip);
            shown = List.copyOf(tips);
        }
    }

    /** Whether it has kept the served tip or a later one. */
    boolean reach(long servedEpoch) {
        return !tips.isEmpty() && tips.getLast().epoch() >= servedEpoch;
    }

    void clear() {
        tips.clear();
        replacedAt.clear();
        shown = List.of();
    }

    void advance(long servedEpoch, long now) {
        while (replacedAt.size() < tips.size() && tips.get(replacedAt.size()).epoch() < servedEpoch) {
            replacedAt.add(now);
        }
        while (now >= nextDeadline() || tips.size() > MOST_KEPT) {
            tips.removeFirst();
            if (!replacedAt.isEmpty()) {
                replacedAt.removeFirst();
            }
            shown = List.copyOf(tips);
        }
    }

    long nextDeadline() {
        return replacedAt.isEmpty() ? Timing.NEVER : replacedAt.getFirst() + KEPT_FOR;
    }

    List<Tip> list() {
        return shown;
    }
}
