package tipfleet.protocol.message;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.chain.ChainUpdate;
import tipfleet.protocol.chain.Sources;

/** From the leader to a replica. A stamp is the leader's clock at or before the sending. */
public sealed interface ToReplica {
    long term();

    /** "I lead, with this epoch and head; introduce yourself." Also the answer to a renewal that proves no recent hearing. */
    record Announce(long term, long stamp, long epoch, long headOrder) implements ToReplica {}

    /**
     * "This epoch was the tip at a moment after your renewal was sent. It starts at {@code notBefore}, and stays the
     * tip until {@code until}", both on the leader's clock.
     *
     * <p>A grant replaces every earlier one, so a cut is just a grant that ends sooner. It gives leave to answer only
     * if the state is serving; in any other state it can only shorten a lease.
     *
     * @param sequence rises within the term
     * @param renewal the newest renewal that a quorum round has covered
     * @param exactStart whether this leader scheduled the epoch, so that the one before is the tip until then. A later
     *     leader knows only an upper bound
     * @param urgent whether to renew at once: the leader is waiting for a cut to be acknowledged, or for a sign of life
     */
    record Grant(
            long term,
            long sequence,
            long stamp,
            Receipt renewal,
            ReplicaState state,
            long epoch,
            long notBefore,
            boolean exactStart,
            long until,
            boolean urgent,
            long chainVersion,
            @Nullable ChainUpdate update)
            implements ToReplica {}

    /** A renewal, with its sending on the replica's clock and its arrival on the leader's. */
    record Receipt(long number, long sentAt, long arrivedAt) {}

    /** Another incarnation has this replica's id, and is alive or may still hold a lease. */
    record NameInUse(long term) implements ToReplica {}

    record PullFrom(long term, Sources sources) implements ToReplica {}
}
