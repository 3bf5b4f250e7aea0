package tipfleet.protocol.replica;

import tipfleet.protocol.Outbox;
import tipfleet.protocol.Timing;
import tipfleet.protocol.message.ToCoordinator;
import tipfleet.protocol.message.ToReplica;

/** What a replica has heard from the leader of one term. */
final class LeaderContact {
    private final long term;
    private final long firstRenewal;

    private Outbox<ToCoordinator> link;
    private long heardStamp = Timing.LONG_AGO;
    private long lastGrant;
    private boolean introduced;

    /** @param firstRenewal the number of the first renewal that will be sent to it */
    LeaderContact(long term, Outbox<ToCoordinator> link, long firstRenewal) {
        this.term = term;
        this.link = link;
        this.firstRenewal = firstRenewal;
    }

    void announced(ToReplica.Announce announce, Outbox<ToCoordinator> from) {
        if (announce.stamp() >= heardStamp) {
            link = from;
            heardStamp = announce.stamp();
        }
        introduced = false;
    }

    /** Takes note of the grant, unless a later one has overtaken it. */
    boolean accept(ToReplica.Grant grant) {
        if (grant.sequence() <= lastGrant || grant.renewal().number() < firstRenewal) {
            return false;
        }
        lastGrant = grant.sequence();
        introduced = true;
        heardStamp = Math.max(heardStamp, grant.stamp());
        return true;
    }

    long term() {
        return term;
    }

    Outbox<ToCoordinator> link() {
        return link;
    }

    long heardStamp() {
        return heardStamp;
    }

    boolean introduced() {
        return introduced;
    }
}
