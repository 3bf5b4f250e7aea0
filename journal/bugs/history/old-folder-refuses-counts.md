# A replica that was down during a second rewind kept refusing counts

Found by a model that tested rewinds. The replica held runs of counts for 11 to 42 and 43 to 74, beside the fleet's new 1 to 32 and 33 to 64.

**Cause.** The first rewind ended a segment at its base. The second dropped a merged run that the replica had never seen, and that was cut again at other heights. A replica deleted a run only when one other covered it.

**Fix.** It also deletes a run that cannot be split and that straddles a sealed one. Merges were never at risk, since they take inputs that have each height exactly once.

Ending the backfill's pieces at rewinds' bases was rejected: replicas of two releases would then cut different pieces.

**Test.** `StoreRewindTest.aFolderFromBetweenTwoRewindsDropsCountsThatWereCutAgainAtOtherHeights`.
