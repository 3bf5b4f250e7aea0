# A head that was overtaken unserved lost its second copy

Found by a model that tested 0.7.0 on real processes. Replicas evicted it, the feed lost its disk, and the ledger returned to that branch.

**Cause.** Replicas took a lost fork for worthless, though the chain still takes its children.

**Fix.** Such blocks leave a replica as staged ones do, through `pending/` in the archive.

**Cost.** While the archive is away they keep their room.

**Test.** `ImportPlanTest.forkDuringAHeldTipIsImportedAndLeavesTheDeadBranchToTheStore`.
