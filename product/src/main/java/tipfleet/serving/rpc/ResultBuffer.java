package tipfleet.serving.rpc;

import static tipfleet.serving.rpc.RpcException.Code.TOO_LARGE;

import tipfleet.serving.api.JsonOut;

/**
 * Where the results of one request are written, and the bound on their size. What was written and then taken back still
 * counts, so that a batch cannot have the same megabytes made a thousand times.
 */
final class ResultBuffer {
    static final int MAX_BYTES = 16 << 20;

    /** A call that has the request to itself may fetch any one transaction, whose data can take 32 MiB as hex. */
    static final int MAX_LONE_TRANSACTION_BYTES = 48 << 20;

    /** Geth's words. */
    static final String TOO_LARGE_WORDS = "response too large: ";

    final JsonOut json = new JsonOut();

    private int limitBytes = MAX_BYTES;
    private long takenBackBytes;
    private long uncountedBytes;

    /** Gives what is written next that much room, whatever came before it. */
    void allowOneLargeTransaction() {
        limitBytes = MAX_LONE_TRANSACTION_BYTES;
        uncountedBytes = takenBackBytes + json.length();
    }

    boolean hasRoom(long bytes) {
        return takenBackBytes + json.length() + bytes - uncountedBytes <= limitBytes;
    }

    /** Throws unless that many more bytes would fit. */
    void requireRoom(long bytes) {
        if (!hasRoom(bytes)) {
            throw new RpcException(
                    TOO_LARGE,
                    TOO_LARGE_WORDS + "over " + (limitBytes >> 20)
                            + " MiB; ask for less at once, or for one block in a request of its own");
        }
    }

    void takeBackTo(int length) {
        takenBackBytes += json.length() - length;
        json.truncate(length);
    }
}
