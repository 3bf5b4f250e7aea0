package tipfleet.serving.query;

import org.jspecify.annotations.Nullable;

/** A request has read so much that it cannot end in time, and a retry would not either. That is no fact of the tip, so its error names no block. */
public final class OutOfTimeException extends RuntimeException {
    public static final String MESSAGE = "the request reads more than the fleet can in time";

    private static final long serialVersionUID = 1;

    /** What to ask instead, if the read knows. */
    public final @Nullable String advice;

    public OutOfTimeException(@Nullable String advice) {
        super(MESSAGE, null, false, false);
        this.advice = advice;
    }
}
