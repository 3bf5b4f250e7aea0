package tipfleet.ingest.follow;

import org.jspecify.annotations.Nullable;

/** The node gave no usable answer this time: it is away, it failed, or it forked between two calls. */
sealed class NodeException extends RuntimeException
        permits AbandonedBranchException, NodeBusyException, UnknownMethodException {
    private static final long serialVersionUID = 1;

    NodeException(String message) {
        this(message, null);
    }

    NodeException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
