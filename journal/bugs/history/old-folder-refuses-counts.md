# A replica that was down during a second rewind kept refusing counts

Found by a model that tested rewinds. The replica held runs of counts for 11 to 42 and 43 to 74, beside the fleet's new 1 to 32 and 33 to 64.

**Cause.** The first rewind ended a segment at its base. The second dropped a merged run that the replica had never seen, and that was cut again at other heights. A replica deleted a run only when one other covered it.

**A fix that failed.** The replica also deleted a run that straddles a sealed one. But it did so only as it adopted a catalog, and only if it knew the roster by then. A returning replica often has the catalog first,
so the bug still showed in three runs of five on real processes. The test had always given the roster first.

**Fix.** From feature level 2, counts are cut again at the heights where their segments ended, and [merges nest](counts-after-a-deep-rewind.md), so old and new runs agree. The deletion remains for level 1,
where 0.7.0's replicas cut too, and for rewinds that the chain has forgotten. It now runs as soon as the roster is known, for every kind of replaced run.

**Tests.** In `StoreRewindTest`, `aFolderFromBetweenTwoRewindsAgreesWithTheCountsThatWereCutAgain` and `countsThatLevelOneCutAgainAtOtherHeightsGoThoughTheRosterComesAfterTheCatalog`.
