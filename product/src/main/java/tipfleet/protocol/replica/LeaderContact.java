package tipfleet.protocol.replica;

import tipfleet.protocol.Outbox;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.message.ToCoordinator;
import tipfleet.protocol.message.ToReplica;

/** What a replica has heard from the leader of one term. */
final class LeaderContact {
    private final long term;
    private final long firstRenewal;
    private final LeaderClock clock = new LeaderClock();
    private Outbox<ToCoordinator> link;
    private long heardStamp = Timing.LONG_AGO;
    private long announcedEpoch;
    private long announcedHead;
    private long lastGrant;
    private boolean introduced;

    /** @param firstRenewal the number of the first renewal that will be sent to it */
    LeaderContact(long term, Outbox<ToCoordinator> link, long firstRenewal) {
        this.term = term;
        this.link = link;
        this.firstRenewal = firstRenewal;
    }

    void announced(ToReplica.Announce announce, Outbox<ToCoordinator> from, long now) {
        if (announce.stamp() >= heardStamp) {
            link = from;
            announcedEpoch = announce.epoch();
            announcedHead = announce.headOrder();
        }
        introduced = false;
        heard(announce.stamp(), now);
    }

    /** Takes note of the grant, unless a later one has overtaken it: then it could undo a cut. */
    boolean accept(ToReplica.Grant grant, long now) {
        if (grant.sequence() <= lastGrant || grant.renewal().number() < firstRenewal) {
            return false;
        }
        lastGrant = grant.sequence();
        introduced = true;
        heard(grant.stamp(), now);
        clock.delivered(grant.renewal().sentAt(), grant.renewal().arrivedAt());
        return true;
    }

    private void heard(long stamp, long now) {
        if (stamp >= heardStamp) {
            heardStamp = stamp;
            clock.heard(stamp, now);
        }
    }

    long term() {
        return term;
    }

    LeaderClock clock() {
        return clock;
    }

    Outbox<ToCoordinator> link() {
        return link;
    }

    long heardStamp() {
        return heardStamp;
    }

    /** Whether the leader's chain, when it announced itself, had not come as far as this one. */
    boolean isBehind(Chain chain) {
        return chain.epoch() > announcedEpoch || (chain.epoch() == announcedEpoch && chain.headOrder() > announcedHead);
    }

    long lastGrant() {
        return lastGrant;
    }

    boolean introduced() {
        return introduced;
    }
}
