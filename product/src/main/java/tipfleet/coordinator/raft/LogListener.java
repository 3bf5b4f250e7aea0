package tipfleet.coordinator.raft;

import tipfleet.protocol.ledger.Bytes;

/** The state that the log replicates, and what its owner must know. Called on the log's thread unless stated. */
public interface LogListener {
    /** Applies the next committed command. */
    void apply(Bytes command);

    /** Returns the state after every command applied so far. */
    Bytes snapshot();

    /** Replaces the state with a snapshot, which may be another member's. */
    void restore(Bytes snapshot);

    /**
     * This member leads, and every command of earlier terms that will ever commit has been applied. From here until
     * {@link #deposed}, its proposals commit in order with none left out.
     */
    void elected(int term, Setbacks setbacks);

    /** This member leads no more. Of its open proposals, some first ones may still commit. */
    void deposed();

    /** Called on any thread: no later term had a leader when this round, or any lower one, was begun. */
    void confirmed(int term, long round);

    /** Called on any thread: the clients that this member could serve as leader. Leadership goes to where they are. */
    Reach reach();

    /** The member cannot go on: it has met a bug. */
    void failed(Throwable cause);
}
