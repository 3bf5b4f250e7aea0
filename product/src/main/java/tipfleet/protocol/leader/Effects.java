package tipfleet.protocol.leader;

import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.message.ToCoordinator;

/** What a {@link Coordinator} asks of its host. No method may block, or call the coordinator before returning. */
public interface Effects {
    /** Appends to the log. A term's proposals commit in order and none is skipped, until the leadership ends. */
    void propose(long term, Command command);

    /**
     * Asks a quorum, starting now, whether this node still leads in this term. The host answers with
     * {@link Coordinator#roundConfirmed}, or ends the leadership. One round is open at a time.
     */
    void startRound(long term, long round);

    /**
     * Stores the committed state in the archive, or a later one, and then the pages of the settled log that it completes.
     * It keeps trying. The host answers with
     * {@link Coordinator#recordWritten}. Numbers count up from 1 in each term. It also calls
     * {@link Coordinator#syncedEverywhere} once every node has that state on its disk.
     */
    void writeRecord(long term, long number);

    /** Ends the generation, if this node still leads in this term, and founds the next. */
    void endGeneration(long term);

    /** Reads the plan with that digest from the archive. The host answers with {@link Coordinator#rewindPlanRead}, unless that fails. */
    void readRewindPlan(Hash digest);

    /** Polls the nodes as a front would. The host answers with {@link Coordinator#polled}. */
    void pollTip();

    /** A replica has answered {@link Coordinator#askForChains}. */
    void chainOffered(ToCoordinator.ChainOffer offer);

    /** {@link Coordinator#livePeers} has changed. The host may gather several of these before it plans sources. */
    void peersChanged();

    /** For the operator: the tip has moved after a long wait. */
    void tipWasSlow(SlowTip account);
}
