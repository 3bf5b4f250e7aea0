package tipfleet.protocol.leader;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.message.Holdings;
import tipfleet.protocol.message.NodeReport;
import tipfleet.protocol.message.ToCoordinator;
import tipfleet.protocol.message.ToReplica;
import tipfleet.protocol.roster.ReplicaAddresses;
import tipfleet.protocol.roster.RosterEntry;
import tipfleet.protocol.roster.Site;
import tipfleet.protocol.roster.Zones;

/** What the leader knows of one incarnation of a replica. Each group of fields is changed by the class it names. */
final class Member {
    final String id;
    final long incarnation;
    final ReplicaAddresses addresses;
    final Site site;
    final Probation probation = new Probation();

    // From its renewals. One that was inherited from the log has no link or holdings until it renews.
    @Nullable
    Outbox<ToReplica> link;

    @Nullable
    Holdings holdings;

    @Nullable
    String trouble;

    @Nullable
    NodeReport nodeReport;

    long lastRenewal;

    /** When the newest message that it has proved to have heard was sent. */
    long heardStamp;

    /** The highest order that it has ever reported, on any branch. */
    long reached;

    boolean left;

    // Fleet.
    ReplicaState state;
    boolean drained;

    // Grants.
    ToReplica.@Nullable Receipt confirmed;
    long chainVersion;
    long rosterVersion;

    @Nullable
    Sources sources;

    // RosterDeliveries: the version of its roster when that last moved or was up to date, and when that was.
    long relayedVersion;
    long relayedAt;

    Member(RosterEntry entry, long heardStamp) {
        id = entry.id();
        incarnation = entry.incarnation();
        addresses = entry.addresses();
        site = entry.site();
        state = entry.state();
        this.heardStamp = heardStamp;
        relayedAt = heardStamp;
    }

    void report(Outbox<ToReplica> from, ToCoordinator.Renewal renewal) {
        link = from;
        holdings = renewal.holdings();
        trouble = renewal.trouble();
        nodeReport = renewal.report() == null ? nodeReport : renewal.report();
        lastRenewal = renewal.number();
        heardStamp = Math.max(heardStamp, renewal.heardStamp());
        reached = Math.max(reached, holdings == null ? 0 : holdings.newest());
        chainVersion = renewal.chainVersion();
        rosterVersion = renewal.rosterVersion();
        left |= renewal.leaving();
    }

    String zone() {
        return Zones.key(site.zone());
    }

    long silentAt() {
        return heardStamp + Timing.SILENCE;
    }

    boolean hasUnserved(Hash digest) {
        return state != ReplicaState.GONE
                && holdings != null
                && holdings.unserved().contains(digest);
    }

    boolean holdsTip(long tipOrder) {
        return holdings != null && holdings.holdsTip(tipOrder);
    }

    /** The order of the newest block that it holds on the head's branch; 0 if its report predates the last fork. */
    long progress(long lastFork) {
        return holdings != null && holdings.lastFork() == lastFork ? holdings.newest() : 0;
    }

    RosterEntry entry() {
        return new RosterEntry(id, incarnation, state, addresses, site, 0);
    }
}
