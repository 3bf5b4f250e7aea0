package tipfleet.ingest.nodeclient;

import org.jspecify.annotations.Nullable;

/** The node gave no usable answer this time: it is away, it failed, or it forked between two calls. */
public class NodeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public NodeException(String message) {
        this(message, null);
    }

    public NodeException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
