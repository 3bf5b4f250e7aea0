# A page of history stayed refused after its block had been repaired

Found by a model that tested the store, with `order=asc` and one bad byte in an evicted block's table of accounts.

**Cause.** The block's cached index kept the last range that it had read, with the bad byte. One of the two caches of indexes dropped its entry at a failure, and the other did not.

**Fix.** A range that was asked for before any report of damage is not used after it. That is in the reader, so it holds for every cache.

**Cost.** After a report, scans of other evicted blocks read one range again.

**Test.** `ArchivedBlockBytesTest.aSharedIndexReadsItsBytesAgainOnceTheyHaveFailedTheirCheck`.
