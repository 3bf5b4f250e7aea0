# After a restart on a ledger with many logs, histories and counts were refused

Listed by the model that added NFTs to histories.

**Cause.** Every history needs the parties that only the unsealed blocks' logs name. Those are kept in memory, and a replica served before it had read them again.

**Fix.** While at least half of the fleet serves, a replica reads them before it reports any block as held, for a minute at most.

A burst did the same, since the reading had a low priority and fell behind. An import now reads one block itself while two or more are unread, so the backlog does not grow.
That can add one block's reading to an import, about 0.3 s for 25 MB with many logs. A ledger with no `ethereum` members pays nothing.

**What stays.** After a restart of the whole fleet, waiting would refuse balances too, so replicas serve at once. Histories are then refused until the logs are read. Each retry carries the reading on.
From feature level 3, [each block file stores the parties](../../block-events.md), so all of this holds only for unsealed blocks from before that level.

**Test.** `CountsTest.aRestartedReplicaParsesTheLogsOfOldFilesBeforeItServesIfAnotherServesMeanwhile` and `aBurstThatOutrunsTheParsingOfOldFilesLeavesACountOnlyTwoBlocksToWaitFor`.
