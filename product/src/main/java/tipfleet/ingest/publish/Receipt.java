package tipfleet.ingest.publish;

import java.util.Locale;
import tipfleet.protocol.ledger.Hash;

/** The feed's answer to a block that it accepted. */
public record Receipt(long height, Hash hash, Status status) {
    public enum Status {
        /** Registered, with one durable copy. The publisher must still keep it. */
        ACCEPTED,
        /** It is, or has been, the tip or an ancestor of the tip. The fleet keeps it for ever. */
        TIP,
        /** A newer block on another branch became the tip first. */
        ABANDONED;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
