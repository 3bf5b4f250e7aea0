package tipfleet.protocol.log;

import tipfleet.chain.ChainEvent;
import tipfleet.chain.Verdict;

/** What a command did to the replicated state. */
public sealed interface Outcome {
    record Applied() implements Outcome {}

    record Ignored() implements Outcome {}

    record ChainAdvanced(ChainEvent event) implements Outcome {}

    record ChainReplaced() implements Outcome {}

    record NotRegistered(Verdict verdict) implements Outcome {}
}
