package tipfleet.protocol.leader;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.ReadMode;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.log.RosterEntry;
import tipfleet.protocol.message.Holdings;
import tipfleet.protocol.message.ToCoordinator;
import tipfleet.protocol.message.ToReplica;

/** What the leader knows of one incarnation of a replica. Each group of fields is changed by the class it names. */
final class Member {
    final String id;
    final long incarnation;
    final ReadMode readMode;
    final GrantedLease lease;
    final Probation probation = new Probation();

    // From its renewals. One that was inherited from the log has no link, peer or holdings until it renews.
    @Nullable
    Outbox<ToReplica> link;

    @Nullable
    Peer peer;

    @Nullable
    Holdings holdings;

    @Nullable
    String trouble;

    long lastRenewal;
    /** When the newest message that it has proved to have heard was sent. */
    long heardStamp;
    /** The highest order that it has ever reported, on any branch. */
    long reached;
    /** The order of the head of the chain on its disk. */
    long storedHead;

    boolean left;

    // Fleet: where the leader wants it.
    ReplicaState state;
    boolean drained;

    // RosterLog: how far the log has followed.
    ReplicaState proposedState;
    ReplicaState committedState;

    // Grants.
    ToReplica.@Nullable Receipt confirmed;
    long chainVersion;

    @Nullable
    Sources sources;

    Member(RosterEntry entry, long leaseEnd, long heardStamp) {
        id = entry.id();
        incarnation = entry.incarnation();
        readMode = entry.readMode();
        state = entry.state();
        proposedState = state;
        committedState = state;
        lease = new GrantedLease(leaseEnd);
        this.heardStamp = heardStamp;
    }

    void report(Outbox<ToReplica> from, ToCoordinator.Renewal renewal) {
        link = from;
        peer = renewal.hello() == null ? peer : renewal.hello().peer();
        holdings = renewal.holdings();
        trouble = renewal.trouble();
        lastRenewal = renewal.number();
        heardStamp = Math.max(heardStamp, renewal.heardStamp());
        reached = Math.max(reached, holdings == null ? 0 : holdings.newest());
        storedHead = renewal.storedHead();
        chainVersion = renewal.chainVersion();
        left |= renewal.leaving();
    }

    /** Its chain is of a lost history, so its orders mean other blocks, and only a whole copy can mend it. */
    void disregardChain() {
        holdings = null;
        reached = 0;
        storedHead = 0;
        chainVersion = Long.MAX_VALUE;
    }

    long silentAt() {
        return heardStamp + Timing.SILENCE;
    }

    boolean holdsTip(long tipOrder) {
        return holdings != null && holdings.holdsTip(tipOrder);
    }

    /** The order of the newest block that it holds on the head's branch; 0 if its report predates the last fork. */
    long progress(long lastFork) {
        return holdings != null && holdings.lastFork() == lastFork ? holdings.newest() : 0;
    }

    /** Only then would a new leader assume that it has a full lease, so only then may it be given one. */
    boolean isLoggedAsServing() {
        return state == ReplicaState.SERVING && proposedState == state && committedState == state;
    }

    RosterEntry entry() {
        return new RosterEntry(id, incarnation, readMode, state);
    }
}
