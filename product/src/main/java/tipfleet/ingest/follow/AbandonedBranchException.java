package tipfleet.ingest.follow;

import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.protocol.ledger.BlockHeader;

/** A branch was posted up to a block that the fleet has served before and given up, so its post moved nothing. */
final class AbandonedBranchException extends NodeException {
    private static final long serialVersionUID = 1;

    private final long height;

    AbandonedBranchException(BlockHeader end) {
        super("the node is on the branch of " + end
                + ", which the fleet has left; it can follow only that branch's next new block");
        height = end.height();
    }

    long height() {
        return height;
    }
}
