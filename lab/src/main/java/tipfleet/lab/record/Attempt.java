package tipfleet.lab.record;

/**
 * One try of one request at one replica.
 *
 * @param replica its URL, such as {@code http://10.0.0.7:7100}
 * @param query the {@link Fingerprint} of the path and query string
 * @param chain {@link #NO_CHAIN}, or a number shared by requests of which each was sent only after the one before was
 *     answered. They go to one writer, in order, so their order is known without any clock
 * @param dueMicros when the request's first attempt was scheduled
 * @param sentMicros read before the first byte was written
 * @param receivedMicros read after the last byte arrived, or when the client stopped waiting
 * @param last whether the request ended with this attempt. If it has no answer, the request failed
 * @param note empty, or for a wrong answer the query and what was wrong
 */
public record Attempt(
        String replica,
        long query,
        int chain,
        long dueMicros,
        long sentMicros,
        long receivedMicros,
        boolean last,
        Reply reply,
        Correctness verdict,
        String note)
        implements Entry {
    public static final int NO_CHAIN = 0;

    /** How an answer compares with the independent model of the ledger. */
    public enum Correctness {
        UNCHECKED,
        RIGHT,
        WRONG
    }
}
