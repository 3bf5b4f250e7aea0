package tipfleet.serving.executor;

/** A call has read too much for a thread that cheap ones share. It is run again where it delays only its like. */
final class CostlyCallException extends RuntimeException {
    /** Reading and rendering this much takes about half a millisecond. A full page of ordinary payments is a fifth. */
    static final long CHEAP_BYTES = 256 << 10;

    private static final long serialVersionUID = 1;

    CostlyCallException() {
        super("the call is costly", null, false, false);
    }
}
