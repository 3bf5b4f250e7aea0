# After a restart on a ledger with many logs, histories and counts were refused

Listed by the model that added NFTs to histories.

**Cause.** Every history needs the parties that only the unsealed blocks' logs name. Those are kept in memory, and a replica served before it had read them again.

**Fix.** While at least half of the fleet serves, a replica reads them before it reports any block as held, for a minute at most.

**What stays.** After a restart of the whole fleet, waiting would refuse balances too, so replicas serve at once. Histories are then refused until the logs are read, and so they are while blocks come faster than that. Each retry carries the reading on.
Storing the parties would end the first case. It takes a new file for each block, within the disk budget, and is not built.

**Test.** `CountsTest.aRestartedReplicaReadsItsLogsBeforeItServesIfAnotherServesMeanwhile`.
