package tipfleet.serving.rpc;

/** Ends a request whose search needs old topics that are not indexed. Replicas differ in that while they are, so its error names no block. */
final class UnindexedTopicsException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final String advice;

    UnindexedTopicsException(String advice) {
        super(
                "the topics of old blocks are not indexed, so they are scanned, " + LogSearch.MAX_RANGE
                        + " blocks at most",
                null,
                false,
                false);
        this.advice = advice;
    }
}
