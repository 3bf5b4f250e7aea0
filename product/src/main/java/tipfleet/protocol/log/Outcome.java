package tipfleet.protocol.log;

import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.Verdict;

/** What a command did to the replicated state. */
public sealed interface Outcome {
    record Applied() implements Outcome {}

    record Ignored() implements Outcome {}

    /** A drain was ignored, since no other replica serves. */
    record LastReplica() implements Outcome {}

    /**
     * The chain has taken an event.
     *
     * @param verdict on the post that caused it. One that registers nothing may still cancel a provisional branch
     */
    record ChainAdvanced(ChainEvent event, Verdict verdict) implements Outcome {}

    record NotRegistered(Verdict verdict) implements Outcome {}
}
