package tipfleet.runtime.os;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A wrong setting, which no restart would mend. The command prints the message alone and exits with status 2. What may
 * pass, such as a busy port or a name that does not resolve yet, is an {@code IOException}, and gives status 1. */
public final class SetupException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public SetupException(String message) {
        super(message);
    }

    public SetupException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }

    /** Builds settings from options; what their constructor rejects is the user's to put right. */
    public static <T> T validated(Supplier<T> settings) {
        try {
            return settings.get();
        } catch (IllegalArgumentException e) {
            throw new SetupException(String.valueOf(e.getMessage()), e);
        }
    }
}
