package tipfleet.ingest.publish;

import java.util.Locale;
import tipfleet.protocol.ledger.Hash;

/** The feed's answer to a block that it accepted. */
public record Receipt(long height, Hash hash, Status status) {
    public enum Status {
        /** Registered, with one durable copy. The publisher must still keep it. */
        ACCEPTED,
        /** Stored and spreading, but it will not be served until it or a descendant becomes the head. */
        STAGED,
        /** It is the tip or an ancestor of the tip, so queries are answered from its chain. */
        TIP,
        /** The tip has gone on along another branch. */
        ABANDONED;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
