# An operator's permit took a branch that the ledger had left

Found by a model that tested rewinds on real processes. The ledger forked to B and then to C, and each was refused at another feed. After `tipfleet rewind`, the fleet served B with no warning.

**Cause.** Each feed tried the last branch that it had refused itself, and the shorter check won.

**Fix.** The leader names the fork that the log refused last, and a feed tries no other.

**Test.** `PostsAtAnyDepthIT.aPermitTakesNoBranchThatTheLedgerHasLeft`.
