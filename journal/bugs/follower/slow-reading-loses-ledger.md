# A fork that took over 5 s to read made the fleet refuse queries

Found by a test that failed once on a busy machine. It then failed with a node that needs 350 ms for a block. `follow` reported the ledger lost while it was still reading the branch.

**Cause.** The fleet has 5 s to follow a branch that has won. Only the sending of a deep branch counted as progress, though a shallow one of over 30 blocks may be read whole before its first post.

**Fix.** The 5 s begin again with each piece of four blocks. That holds only for the first reading, so a fleet that keeps refusing the branch is still called lost.

**Cost.** The old branch is served during that reading, where queries were refused. If the post then fails, the loss is reported 5 s after the reading's end.

**Test.** `FollowerRewindIT.aReturnThatForksAtTheFinalHeightIsFollowedWithNoWarning`, in its second case.
