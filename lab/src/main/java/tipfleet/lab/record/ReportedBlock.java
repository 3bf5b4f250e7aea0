package tipfleet.lab.record;

import tipfleet.protocol.ledger.Hash;

/** A block as a response names it. */
public record ReportedBlock(long height, Hash hash) {
    /** Parses the value of a {@code Ledger-Block} header. */
    public static ReportedBlock parse(String text) {
        int colon = text.indexOf(':');
        if (colon < 1) {
            throw new IllegalArgumentException("expected HEIGHT:HASH");
        }
        return new ReportedBlock(Long.parseLong(text, 0, colon, 10), Hash.parse(text.substring(colon + 1)));
    }

    @Override
    public String toString() {
        return height + ":" + hash.abbreviated();
    }
}
