package tipfleet.ingest.nodeclient;

/** The node said, at several tries in a row, that it lacks a method. */
public final class UnknownMethodException extends NodeException {
    private static final long serialVersionUID = 1;

    UnknownMethodException(String message) {
        super(message);
    }
}
