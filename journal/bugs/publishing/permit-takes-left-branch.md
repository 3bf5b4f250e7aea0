# An operator's permit took a branch that the ledger had left

Found by a model that tested rewinds on real processes. The ledger forked to B and then to C, and each was refused at another feed. After `tipfleet rewind`, the fleet served B with no warning.

**Cause.** Each feed tried the last branch that it had refused itself, and the shorter check won.

**Fix.** The leader names the fork that the log refused last, and a feed tries no other.

A second model broke that twice. The permit took B while `publish` was still reading C, and a repeat of B's first block kept B from being taken.
So the leader also names a fork that was offered since, and none while offers keep coming. A feed goes on if every named block is on its branch.

**Test.** `PostsAtAnyDepthIT.aPermitTakesNoBranchThatTheLedgerHasLeft`.
