package tipfleet.protocol.log;

import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.Verdict;

/** What a command did to the replicated state. */
public sealed interface Outcome {
    record Applied() implements Outcome {}

    record Ignored() implements Outcome {}

    record ChainAdvanced(ChainEvent event) implements Outcome {}

    record NotRegistered(Verdict verdict) implements Outcome {}
}
