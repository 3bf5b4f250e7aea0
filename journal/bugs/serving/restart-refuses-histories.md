# After a restart on a ledger with many logs, histories and counts were refused

Listed by the model that added NFTs to histories.

**Cause.** Every history needs the parties that only the unsealed blocks' logs name. Those are kept in memory, and a replica served before it had read them again.

**Fix.** While at least half of the fleet serves, a replica reads them before it reports any block as held, for a minute at most.

A burst did the same, since the reading had a low priority and fell behind. An import now reads one block itself while two or more are unread, so the backlog does not grow.
That can add one block's reading to an import, about 0.3 s for 25 MB with many logs, by the figures in docs/indexes.md. A ledger with no `ethereum` members pays nothing.

**What stays.** After a restart of the whole fleet, waiting would refuse balances too, so replicas serve at once. Histories are then refused until the logs are read. Each retry carries the reading on.
Storing the parties would end the first case. It takes a new file for each block, within the disk budget, and is not built.

**Test.** `CountsTest.aRestartedReplicaReadsItsLogsBeforeItServesIfAnotherServesMeanwhile` and `aBurstThatOutrunsTheReadingOfLogsLeavesACountOnlyTwoBlocksToWaitFor`.
