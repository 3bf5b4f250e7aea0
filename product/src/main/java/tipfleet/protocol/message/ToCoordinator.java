package tipfleet.protocol.message;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ReadMode;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.ledger.Hash;

/** From a replica to the coordinator node that it believes to lead. */
public sealed interface ToCoordinator {
    /**
     * A replica's only message: heartbeat, report, acknowledgement and request for a grant in one.
     *
     * @param incarnation tells this start of the replica from every other
     * @param number rises with each renewal of this incarnation
     * @param sentAt on the replica's clock
     * @param heardStamp the newest stamp heard in this term, which proves that the replica can hear
     * @param acknowledged the sequence of the newest grant applied in this term, or 0
     * @param storedHead the order of the head of the chain on its disk; or 0
     * @param holdings null while it cannot vouch for its store
     * @param trouble what keeps it from importing, for the operator
     * @param hello sent until the leader has answered
     * @param leaving it has stopped answering for good, and returns its lease
     */
    record Renewal(
            String replica,
            long incarnation,
            long term,
            long number,
            long sentAt,
            long heardStamp,
            long acknowledged,
            long chainVersion,
            long storedHead,
            @Nullable Holdings holdings,
            @Nullable String trouble,
            @Nullable Hello hello,
            boolean leaving)
            implements ToCoordinator {}

    /** What a leader must know of a replica before it answers. */
    record Hello(Peer peer, ReadMode readMode, Memory memory) {}

    /**
     * What a replica has heard from earlier leaders, in case this one's log has lost it.
     *
     * @param mark that of its copy of the chain
     * @param inContact whether a renewal that it sent less than a lease ago was granted
     * @param serving whether its last grant let it serve
     * @param blank whether it has heard no chain yet, as on an empty disk
     * @param newerChain the newest that it ever heard, if that has gone further than the leader announced
     * @param held the blocks that it has and that are newer than that chain's tip; any may have become the tip since
     */
    record Memory(
            Chain.Mark mark,
            boolean inContact,
            boolean serving,
            boolean blank,
            @Nullable Chain newerChain,
            List<Hash> held) {}
}
