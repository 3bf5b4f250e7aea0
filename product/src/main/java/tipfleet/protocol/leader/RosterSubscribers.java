package tipfleet.protocol.leader;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.roster.RosterUpdate;

/** The gateways' links to this node, which sends each the changes to the roster as it applies them. */
final class RosterSubscribers {
    private final Replay log;
    private final Map<Outbox<RosterUpdate>, Long> versions = new LinkedHashMap<>();
    private boolean wasRewinding;

    RosterSubscribers(Replay log) {
        this.log = log;
    }

    void opened(Outbox<RosterUpdate> link) {
        versions.put(link, update(link, 0));
    }

    void closed(Outbox<RosterUpdate> link) {
        versions.remove(link);
    }

    void advance() {
        versions.replaceAll(this::update);
        wasRewinding = log.chain().rewind() != null;
    }

    private long update(Outbox<RosterUpdate> link, long version) {
        RosterUpdate update = log.state().roster().since(version);
        boolean rewinding = log.chain().rewind() != null;
        if (update != null) {
            link.send(new RosterUpdate(update.fromVersion(), update.toVersion(), update.changes(), rewinding));
        } else if (rewinding != wasRewinding) {
            link.send(new RosterUpdate(version, version, List.of(), rewinding));
        }
        return log.state().roster().version();
    }
}
