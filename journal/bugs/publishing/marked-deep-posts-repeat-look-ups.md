# Each deep post with one mark looked up the settled blocks below it again

Found by reading the fix of [misfit deep blocks](misfit-deep-block-is-stored.md). A post with only `safe` or only `finalized` traces its branch, to see what it inherits.

**Cause.** The trace asked the replicas about each settled block, every time. On a new branch that is only the base. On a return it is every block that was served, so a long one could outlast a publisher's patience.

**Measured, before the fix.** A new branch of 1,000 small blocks took 13.9 s with one mark in each post, and 7.9 s with both, at a feed with a fake coordinator and the quick compiler. A post took 14 ms at block 1,000, and 21 ms at block 2,000. A return was not measured.

**Fix.** A feed remembers those answers while the head stands. The walk in memory remains, and grows with the branch.

**Test.** `FeedNodeTest.theSettledBlocksBelowADeepBranchAreNotLookedUpAgainForEachPostWithAMark`.
