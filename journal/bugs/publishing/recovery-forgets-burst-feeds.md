# A recovery from a replica's chain forgets which feeds a burst waits for

Found by reading, by a model that tested the core, and shown by a unit test. It was not tried on real processes. Most coordinator disks are lost in mid-burst, and the burst's feed stays down. Once another feed has been well for 10 s, half of the fork is the head.

**Cause.** The chain says which branch is provisional, but the feeds that it waits for are only in the coordinator's own state.

**Not fixed, and no fix was tried.** The list could move into the chain, at the price of a chain event whenever it changes. Cancelling the branch at such a recovery would leave a whole fork unserved until the ledger's next block.

**Test.** `CoordinatorTest.aRecoveredCoordinatorWaitsForTheFeedOfABurstThatIsStillDown`, whose second case is expected to fail.

**Closed in 0.9.0.** [No timer ends a fork](../../no-timer.md).
