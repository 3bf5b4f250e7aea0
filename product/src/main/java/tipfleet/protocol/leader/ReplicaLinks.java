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

    void sendToAll(ToReplica message) {
        heard.keySet().forEach(link -> link.send(message));
    }

    void opened(Outbox<ToReplica> link) {
        heard.put(link, false);
    }

    void closed(Outbox<ToReplica> link) {
        heard.remove(link);
    }

    void heardOn(Outbox<ToReplica> link) {
        heard.replace(link, true);
    }

    void announceToAll(ToReplica.Announce announcement) {
        heard.replaceAll((link, old) -> false);
        nextReminderAt = announcement.stamp();
        remindTheQuiet(announcement);
    }

    void remindTheQuiet(ToReplica.Announce announcement) {
        long now = announcement.stamp();
        if (now < nextReminderAt) {
            return;
        }
        nextReminderAt = now + REMINDER_INTERVAL;
        for (Map.Entry<Outbox<ToReplica>, Boolean> link : heard.entrySet()) {
            if (!link.setValue(false)) {
                link.getKey().send(announcement);
            }
        }
    }

    long nextDeadline() {
        return nextReminderAt;
    }
}
