package tipfleet.lab.record;

/** What came back from one attempt. {@link Replies} makes one from an HTTP response. */
public sealed interface Reply {
    /** It says that the query needs history which nobody could give, and nothing about the server's health. */
    Reply NO_HISTORY = new Refusal("history_unavailable");

    /** A response that names its block, in the headers and the body alike. */
    record Answer(int status, ReportedBlock block, long epoch, long bodyFingerprint) implements Reply {}

    /** A retryable refusal in the API's form. */
    record Refusal(String code) implements Reply {}

    /** A response that the API does not allow to a well-formed query. */
    record Malformed(int status, String problem) implements Reply {}

    /** No whole response arrived. */
    enum None implements Reply {
        TIMED_OUT,
        CONNECTION_FAILED
    }
}
