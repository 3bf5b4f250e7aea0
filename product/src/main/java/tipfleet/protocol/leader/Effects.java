package tipfleet.protocol.leader;

import tipfleet.protocol.log.Command;

/** What a {@link Coordinator} asks of its host. No method may block, or call the coordinator before returning. */
public interface Effects {
    /** Appends to the log. A term's proposals commit in order and none is skipped, until the leadership ends. */
    void propose(long term, Command command);

    /**
     * Asks a quorum, starting now, whether this node still leads in this term. The host answers with
     * {@link Coordinator#roundConfirmed}, or ends the leadership. One round is open at a time.
     */
    void startRound(long term, long round);

    /** {@link Coordinator#livePeers} has changed. The host may gather several of these before it plans sources. */
    void peersChanged();

    /** For the operator: the tip has moved after a long wait. */
    void tipWasSlow(SlowTip account);
}
