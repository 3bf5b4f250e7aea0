package tipfleet.protocol.message;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.StampedChain;
import tipfleet.protocol.roster.ReplicaAddresses;
import tipfleet.protocol.roster.Site;

/** From a replica to a coordinator node. */
public sealed interface ToCoordinator {
    /**
     * To the node that the replica believes to lead: heartbeat, report and request for a grant in one.
     *
     * @param incarnation tells this start of the replica from every other
     * @param number rises with each renewal of this incarnation
     * @param sentAt on the replica's clock
     * @param heardStamp the newest stamp heard in this term, which proves that the replica can hear
     * @param holdings null while it cannot vouch for its store
     * @param trouble what keeps it from importing, for the operator
     * @param report sent with each hello, and then now and again
     * @param hello sent until the leader has answered
     * @param leaving it has stopped answering for good
     */
    record Renewal(
            String replica,
            long incarnation,
            long term,
            long number,
            long sentAt,
            long heardStamp,
            long chainVersion,
            long rosterVersion,
            @Nullable Holdings holdings,
            @Nullable String trouble,
            @Nullable NodeReport report,
            @Nullable Hello hello,
            boolean leaving)
            implements ToCoordinator {}

    /**
     * The answer to {@link ToReplica.ChainWanted}.
     *
     * @param copy the newest that it has heard, which may be far ahead of its store
     * @param heldEntries how many of that chain's settled entries its store has
     * @param replica its name, for the operator. Releases before 0.7.0 give none
     */
    record ChainOffer(
            StampedChain copy, long heldEntries, @Nullable String replica) implements ToCoordinator {}

    /** What a leader must know of a replica before it answers. */
    record Hello(ReplicaAddresses addresses, Site site) {}
}
