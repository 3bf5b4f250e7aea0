# A late block of the old branch ended a lost ledger

Found by a model that tested forks on real processes. A paused feed registered the old head's child after the ledger had been reported lost, or a fork had been staged provisionally. The post had both `after` and `afterOrder`. The dead branch was then served in silence.

**Cause.** A loss gave the head no new order, and a post without `current=true` could name the order from before a provisional block.

**Fix.** The order that publishers see rises with the alarm, and a block that extends the head must name the newest. Forks and rewinds may still name the one before, so a refused rewind can be posted again as it was.
A post with `after` alone cannot be told from the ledger's return, and still ends the loss.

**Tests.** `RewindTest.aLateBlockOfTheOldBranchThatNamesItsOrderEndsNeitherALossNorABurst` and the next.
