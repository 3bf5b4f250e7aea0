package tipfleet.runtime.net;

import java.io.IOException;

/** A server's answer is longer than its client takes. Asking again would give the same. */
public final class AnswerTooLargeException extends IOException {
    private static final long serialVersionUID = 1;

    public AnswerTooLargeException(int maxBytes) {
        super("its answer is over " + maxBytes + " bytes");
    }
}
