package tipfleet.serving.rpc;

/** A call that gets an error in place of a result. */
public final class RpcException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The codes of JSON-RPC 2.0, EIP-1474 and the execution API specification. */
    enum Code {
        PARSE_ERROR(-32700),
        INVALID_REQUEST(-32600),
        METHOD_NOT_FOUND(-32601),
        INVALID_PARAMS(-32602),
        INVALID_INPUT(-32000),
        NOT_FOUND(-32001),
        UNAVAILABLE(-32002),
        /** Geth's code for a reply over its limit. Not {@link #REFUSED}, which clients would retry in vain. */
        TOO_LARGE(-32003),
        REFUSED(-32005),
        UNKNOWN_FINALITY(-39001),
        PRUNED_HISTORY(4444);

        final int number;

        Code(int number) {
            this.number = number;
        }
    }

    final Code code;

    RpcException(Code code, String message) {
        super(message, null, false, false);
        this.code = code;
    }
}
