package tipfleet.coordinator.raft;

import tipfleet.protocol.StartNumbers;
import tipfleet.protocol.ledger.Bytes;

/**
 * The state that the log replicates, and what its owner must know. Called on the log's thread unless stated. Terms are
 * those of {@link tipfleet.protocol.Terms}, which include the generation.
 */
public interface LogListener {
    /** Applies the next committed command. */
    void apply(Bytes command);

    /** Returns the state after every command applied so far. */
    Bytes snapshot();

    /** Replaces the state with a snapshot, which may be another member's, and after a founding may be older. */
    void restore(Bytes snapshot);

    /**
     * This member has applied all that it may have applied in this generation before it last stopped. Until then, and
     * again after {@link #stopped}, its state must not be shown as current.
     */
    void caughtUp(int generation);

    /** This member has left its generation. It has been {@link #deposed} first, if it led. */
    void stopped();

    /** Called before this member acts on, or answers, any message that raised a number. */
    void startNumbersChanged(StartNumbers numbers);

    /**
     * This member leads, and every command of earlier terms that will ever commit has been applied. From here until
     * {@link #deposed}, its proposals commit in order with none left out.
     */
    void elected(long term);

    /** This member leads no more. Of its open proposals, some first ones may still commit. */
    void deposed();

    /** Called on any thread: no later term had a leader when this round, or any lower one, was begun. */
    void confirmed(long term, long round);

    /** The archive has a record that is no older than the state when this number, or any lower one, was asked for. */
    void recordWritten(long term, long number);

    /** This member is founding a generation, and should be offered any replica's chain that is newer than this. */
    void askForChains(long term, long version);

    /** Called on any thread: the clients that this member could serve as leader. Leadership goes to where they are. */
    Reach reach();

    /** A later process has this member's name, so this one has stopped for good. */
    void replaced();

    /** The member cannot go on: it has met a bug. */
    void failed(Throwable cause);
}
