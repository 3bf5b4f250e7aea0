# A head that was overtaken unserved lost its second copy

Found by a model that tested 0.7.0 on real processes. Replicas evicted it, the feed lost its disk, and the ledger returned to that branch.

**Cause.** Replicas took a lost fork for worthless, though the chain still takes its children.

**Fix.** Such blocks leave a replica as staged ones do, through `pending/` in the archive.
Our first fix kept them on top of `--retained-bytes`, and `FleetStoriesTest` found 1,175 MB under a limit of 1,000. They now count against it.

**Cost.** While the archive is away they keep their room. Fewer blocks are imported ahead of a held tip.

**Test.** `ImportPlanTest.forkDuringAHeldTipIsImportedAndLeavesTheDeadBranchToTheStore`.
