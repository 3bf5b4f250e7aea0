package tipfleet.lab.report;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a load client counts. Each request ends as either answered or failed. */
public enum Count {
    /** Requests that got a right answer. */
    ANSWERED,
    /** Requests that got a wrong or stale answer, or none in time. Their wait is infinite. */
    FAILED,
    /** Answers that differ from the model (P1). */
    WRONG,
    /** Answers from an older block than one that this client had seen before it asked (P2). */
    STALE,
    /** Attempts that got a retryable refusal. */
    REFUSED,
    /** Attempts that took so long that the request was sent to another replica as well. */
    SLOW,
    /** Attempts that lost their connection, or got neither an answer nor a refusal. */
    BROKEN,
    /** Attempts after a request's first. */
    RETRIES,
    /** Requests that the client itself began over a millisecond late. Many of these mean that it needs more cores. */
    LATE;

    @JsonValue
    String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
