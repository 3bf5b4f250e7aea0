# On a pipe that never rests, `publish` could hold or cut a fork

A model that listed the known issues of 0.7.0 found this in [an earlier entry](../serving/buffered-pipe-holds-dead-branch.md).

**Cause.** Only the blocks' times ended a branch there. Made-up times never did, and a slow clock did so too soon.

**Fix.** Times end only a branch that has outgrown the head, and 20 s after that it ends anyway.

**Test.** `BranchEndTest.aPipeThatNeverRestsKeepsABranchBackForTwentySecondsAfterItOutgrowsTheHead`.
