# After a partial return, a stream hid that finalized blocks were undone

Found by a model that tested rewinds. A branch was finalized up to 50, an operator rewound to 20, and the ledger went back to that branch as far as 30. A client that resumed after its block 60 got `fork`, and not `lost`.

**Cause.** The check looked only for the first block that the rewind gave up, which was on the chain again.

**Fix.** While that block is on the chain, a branch that leaves it at or below the old `finalized` is lost too. Subscriptions use the same check.

**Cost.** A plain fork at those heights looks the same once the chain has forgotten it. A client that was away for that long is stopped with `lost` though nothing finalized was undone. To tell them apart, a rewind would have to record
its finalized block, and each turn read up to 1,000 headers below that.

**Test.** `StreamTest.aReturnToPartOfABranchLeavesTheRestOfItsFinalizedBlocksUndone`.
