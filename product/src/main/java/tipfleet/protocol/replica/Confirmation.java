package tipfleet.protocol.replica;

import tipfleet.protocol.chain.Tip;

/** The decision for a batch of waiting requests. */
public sealed interface Confirmation {
    /** They may be answered from this tip, however long that takes. */
    record Confirmed(Tip tip) implements Confirmation {}

    /** They must be refused. Every reason is retryable. */
    enum Refusal implements Confirmation {
        NO_TIP("no_tip", "no block has become the tip yet"),
        CATCHING_UP("catching_up", "this replica does not hold the tip; retry on another"),
        BENCHED("benched", "this replica is benched or drained; retry on another"),
        CUT_OFF(
                "coordinator_unreachable",
                "this replica cannot confirm the tip with the coordinator; retry on another"),
        NAME_IN_USE("name_in_use", "another process has this replica's id, or had it until just now; retry on another"),
        UNKNOWN_TIP("unknown_tip", "this replica has no snapshot of the block that was named as the tip; retry"),
        LEAVING("shutting_down", "this replica is shutting down; retry on another"),
        REWINDING("rewinding", "the ledger has had a deep fork, and the fleet is moving to its new branch; retry");

        private final String code;
        private final String message;

        Refusal(String code, String message) {
            this.code = code;
            this.message = message;
        }

        public String code() {
            return code;
        }

        public String message() {
            return message;
        }
    }
}
