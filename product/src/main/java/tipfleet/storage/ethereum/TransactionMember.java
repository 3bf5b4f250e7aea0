package tipfleet.storage.ethereum;

import tipfleet.protocol.ledger.Bytes;
import tipfleet.runtime.os.ReadMeter;

/** The parts of a stored transaction's {@code ethereum} member, which {@link TransactionExtras} describes. */
public record TransactionMember(JsonSpan transaction, JsonSpan receipt, JsonSpan logs) {
    public static final TransactionMember NONE =
            new TransactionMember(JsonSpan.MISSING, JsonSpan.MISSING, JsonSpan.MISSING);

    public static TransactionMember of(Bytes member) {
        ReadMeter.charge(member.length());
        JsonSpan transaction = JsonSpan.MISSING;
        JsonSpan receipt = JsonSpan.MISSING;
        JsonSpan logs = JsonSpan.MISSING;
        for (JsonSpan.Entries part = JsonSpan.of(member.array(), 0).members(); part.next(); ) {
            if (part.isNamed("transaction")) {
                transaction = part.value();
            } else if (part.isNamed("receipt")) {
                receipt = part.value();
            } else if (part.isNamed("logs")) {
                logs = part.value();
            }
        }
        return new TransactionMember(transaction, receipt, logs);
    }

    /** The logs alone. Members are sorted by name, so this leaves the other parts unread. */
    public static JsonSpan logsOf(Bytes member) {
        ReadMeter.charge(member.length());
        return JsonSpan.of(member.array(), 0).member("logs");
    }

    /** Walks them, without seeking their end first. */
    public static JsonSpan.Entries eachLog(Bytes member) {
        ReadMeter.charge(member.length());
        JsonSpan.Entries part = JsonSpan.of(member.array(), 0).members();
        return part.find("logs") ? part.elements() : JsonSpan.MISSING.elements();
    }
}
