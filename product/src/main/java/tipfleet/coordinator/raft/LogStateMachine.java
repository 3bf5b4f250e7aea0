package tipfleet.coordinator.raft;

import tipfleet.protocol.StartNumbers;
import tipfleet.protocol.ledger.Bytes;

/** The state that the log replicates, and whether it is current. Called on the log's thread. */
public interface LogStateMachine {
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

    /** This member has left its generation. It has been {@link LogListener#deposed} first, if it led. */
    void stopped();

    /** Called before this member acts on, or answers, any message that raised a number. */
    void startNumbersChanged(StartNumbers numbers);
}
