# A replica that had missed a fork told a resumed stream `tooOld`

Found by a model that recorded streams under faults. The deposit recipe stops at that word, though every other replica knew the fork.

**Cause.** A client that resumes gives one block, and the replica looked up its ancestors in its own store. A replica serves as soon as it holds the tip's branch, which is before it has fetched the abandoned ones.

**Fix.** The look-up asks the coordinator's chain first, which has the header of every served block that the store's log lacks. If the chain is older than the tip, or there is a gap between it and the log,
the replica refuses with `catching_up`. So `tooOld` no longer depends on which replica is asked.

Refusing every unknown block would have been shorter, but a client with another ledger's checkpoint would then retry for ever.

**Test.** `GateTest.aReplicaThatNeverFetchedAnAbandonedBranchFindsWhereItLeftTheChain`.
