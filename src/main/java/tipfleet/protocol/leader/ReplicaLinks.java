package tipfleet.protocol.leader;

import java.util.LinkedHashMap;
import java.util.Map;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.Timing;
import tipfleet.protocol.message.ToReplica;

/**
 * The open links from replicas. A replica speaks only to the leader that it knows of, so a leader keeps announcing
 * itself on every quiet link: the replica there may have missed the first time, or turned to a deposed leader.
 */
final class ReplicaLinks {
    private static final long REMINDER_INTERVAL = 2 * Timing.RENEWAL_INTERVAL;

    private final Map<Outbox<ToReplica>, Boolean> heard = new LinkedHashMap<>();
    private long nextReminderAt = Timing.NEVER;

    void opened(Outbox<ToReplica> link) {
        heard.put(link, false);
    }

    void closed(Outbox<ToReplica> link) {
        heard.remove(link);
    }

    void heardOn(Outbox<ToReplica> link) {
        heard.replace(link, true);
    }

    void announceToAll(long term, long now) {
        heard.replaceAll((link, old) -> false);
        nextReminderAt = now;
        remindTheQuiet(term, now);
    }

    void remindTheQuiet(long term, long now) {
        if (now < nextReminderAt) {
            return;
        }
        nextReminderAt = now + REMINDER_INTERVAL;
        for (Map.Entry<Outbox<ToReplica>, Boolean> link : heard.entrySet()) {
            if (!link.setValue(false)) {
                link.getKey().send(new ToReplica.Announce(term, now));
            }
        }
    }

    long nextDeadline() {
        return nextReminderAt;
    }
}
