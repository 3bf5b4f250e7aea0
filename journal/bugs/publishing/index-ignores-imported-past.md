# A feed could call the hash of an imported block new

Found by reading the feed's look-ups, and shown by a unit test. If no replica answered within 100 ms, a new block could take the hash of one that had been imported below the first.

**Cause.** The feed's index has the fingerprints of the settled log, and said "new" for any other hash. An imported past is no part of that log.

**Fix.** On a fleet with such a past the index rules nothing out, so a replica or the archive must answer. Indexing the past too would spare that wait while the archive is away, and is not built.

**Test.** `SettledHashesTest.noHashIsRuledOutOnceAPastHasBeenImported`. The wait is an expected failure in `FeedNodeTest.aFeedTakesANewBlockAboveAnImportedPastThoughTheArchiveIsAwayAndNoReplicaVouches`.
