package tipfleet.serving.usage;

import io.netty.util.AsciiString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a request's headers say of who sent it, and of how it is to be metered. Anyone can send them.
 *
 * @param forwardedFor all lines of {@code X-Forwarded-For}, joined
 * @param quota {@code Ledger-Quota}, a cost in 10 s; 0 for none, and negative if it is malformed
 * @param id {@code X-Request-Id}
 * @param wantsTiming whether it has {@code Ledger-Timing}
 */
public record Sender(
        @Nullable String forwardedFor, int quota, @Nullable String id, boolean wantsTiming) {
    public static final Sender UNSAID = new Sender(null, 0, null, false);

    private static final AsciiString FORWARDED_FOR = AsciiString.cached("x-forwarded-for");
    private static final AsciiString QUOTA = AsciiString.cached("ledger-quota");
    private static final AsciiString ID = AsciiString.cached("x-request-id");
    private static final AsciiString TIMING = AsciiString.cached("ledger-timing");

    public static final List<AsciiString> HEADERS = List.of(FORWARDED_FOR, QUOTA, ID, TIMING);

    /** Takes one of the {@link #HEADERS}. */
    public Sender with(AsciiString header, String value) {
        if (header.equals(FORWARDED_FOR)) {
            return new Sender(forwardedFor == null ? value : forwardedFor + ',' + value, quota, id, wantsTiming);
        } else if (header.equals(QUOTA)) {
            return new Sender(forwardedFor, quotaIn(value), id, wantsTiming);
        }
        return header.equals(ID)
                ? new Sender(forwardedFor, quota, value, wantsTiming)
                : new Sender(forwardedFor, quota, id, true);
    }

    /** Roughly the memory that it takes. */
    public int weightBytes() {
        return (forwardedFor == null ? 0 : forwardedFor.length()) + (id == null ? 0 : id.length());
    }

    private static int quotaIn(String value) {
        try {
            long quota = Long.parseLong(value);
            return quota > 0 ? (int) Math.min(quota, Integer.MAX_VALUE) : -1;
        } catch (NumberFormatException _) {
            return -1;
        }
    }
}
