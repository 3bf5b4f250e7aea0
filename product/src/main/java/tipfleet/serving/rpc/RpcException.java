package tipfleet.serving.rpc;

import tipfleet.serving.query.Absence;
import tipfleet.serving.query.ChainView;
import tipfleet.serving.query.ReadLimitException;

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

    RpcException(ReadLimitException limit) {
        this(Code.TOO_LARGE, String.valueOf(limit.getMessage()));
    }

    /** Throws if the ledger may well have what a read did not find, so that null would be untrue. */
    static void requireKnowable(Absence why, ChainView chain) {
        RpcException error = switch (why) {
            case ABOVE_TIP, UNKNOWN_BLOCK, UNKNOWN_TRANSACTION, CURSOR_ABANDONED, TOO_MANY_ASSETS -> null;
            case BEFORE_FIRST_BLOCK, MARK_BEFORE_FIRST_BLOCK -> pruned(chain);
            case NO_MARK ->
                new RpcException(
                        Code.UNKNOWN_FINALITY, "unknown block: the ledger's publisher has not given that mark");
            case NO_PENDING_BLOCK ->
                new RpcException(Code.UNAVAILABLE, "pending is not available: replicas see only published blocks");
            case STATE_INCOMPLETE ->
                new RpcException(
                        Code.UNAVAILABLE, "state is not available: it is whole only from block " + chain.stateFrom());
        };
        if (error != null) {
            throw error;
        }
    }

    /** For a block that was not found. If it was named by its hash, it may be older than the fleet. */
    static RpcException notOnChain(Code code, String subject, Absence why, ChainView chain) {
        Long from = why == Absence.UNKNOWN_BLOCK ? chain.historyFrom() : null;
        return new RpcException(
                code,
                subject + " is not on the tip's chain"
                        + (from == null ? "" : ", or is below the first stored block, " + from));
    }

    static RpcException pruned(ChainView chain) {
        return new RpcException(
                Code.PRUNED_HISTORY, "pruned history unavailable: the first stored block is " + chain.firstHeight());
    }
}
