# A quiet fleet refused counts until its next block

Found by a model that tested operations. After a file was published, 33 of 36 counts got `history_unavailable` for as long as no block came.

**Cause.** A tip's snapshot is pinned before the blocks that it makes final have settled. Sealing then passed the pin's final height, and a subtotal that reaches above it was refused, since it might count another branch.

**Fix.** The snapshot asks what is final now, and takes the subtotal if that block is on its own chain.

**Test.** `CountsTest.aTipIsCountedAfterSealingHasPassedWhatWasFinalAtItsPin`.
