package tipfleet.coordinator.raft;

import tipfleet.protocol.poll.TipId;

/**
 * The last tip of nodes that a restore has left, if the restore began without it. A site that cannot reach the archive goes on serving
 * new tips, and learns of the restore only afterwards.
 *
 * @param fleets the restored fleet's tip
 */
record StrandedTip(TipId served, TipId fleets) {
    /** Only the ledger can tell which side's branch is dead, and the fleet follows any branch that is new to it. */
    String describe() {
        String kept = ("Their last tip, %d:%s, was not part of the restore. Keep their replicas' folders, from which"
                        + " `tipfleet export` prints it and its ancestors")
                .formatted(served.height(), served.hash());
        return served.height() <= fleets.height()
                ? kept
                : kept
                        + (". Post them only if that block is still on the ledger's chain: run `tipfleet export --dir FOLDER --from %d %s > FILE`,"
                                        + " and `tipfleet publish FILE` to the restored fleet. If that gets unknown_parent, export from a lower height")
                                .formatted(fleets.height() + 1, served.hash());
    }
}
