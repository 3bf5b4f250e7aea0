package tipfleet.protocol.message;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.ChainUpdate;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.roster.RosterUpdate;

/** From a coordinator node to a replica. A stamp is the leader's clock at or before the sending. */
public sealed interface ToReplica {
    long term();

    /** "I lead; introduce yourself." Also the answer to a renewal that proves no recent hearing. */
    record Announce(long term, long stamp) implements ToReplica {}

    /**
     * "I still led after your renewal was sent, and this is where you stand." It renews the replica's lease, which is
     * leave to answer at all. Only a poll says which tip to answer from.
     *
     * @param sequence rises within the term
     * @param renewal the newest renewal that a quorum round has covered
     * @param servedEpoch the newest epoch that a poll has proved; 0 if none has
     * @param startedTip given while a later choice waits for its start, since the chain then has only that choice
     * @param urgent whether to renew at once, because the leader needs a sign of life
     * @param forkTooDeep whether the ledger has left the chain by a fork that the fleet cannot follow
     * @param ledgerLost whether queries are refused for that
     * @param unendedBranch the block that the refusal names, if any
     * @param mostHaveFiles whether most live replicas have the verified file of every served block that is not sealed
     */
    record Grant(
            long term,
            long sequence,
            long stamp,
            Receipt renewal,
            ReplicaState state,
            long servedEpoch,
            @Nullable Tip startedTip,
            boolean urgent,
            boolean forkTooDeep,
            boolean ledgerLost,
            @Nullable BlockInfo unendedBranch,
            boolean mostHaveFiles,
            long chainVersion,
            @Nullable ChainUpdate update,
            @Nullable RosterUpdate roster)
            implements ToReplica {}

    /** A renewal, with its sending on the replica's clock. */
    record Receipt(long number, long sentAt) {}

    /** Another incarnation has this replica's id, and is alive. */
    record NameInUse(long term) implements ToReplica {}

    record PullFrom(long term, Sources sources) implements ToReplica {}

    /** From a node that is founding a generation: "Send me your chain, if it is newer than this." */
    record ChainWanted(long term, long version) implements ToReplica {}
}
