# One flipped bit in the newest catalog kept new replicas out

Found by a model that tested history. A wiped replica took the older catalog, and then nobody could give it the next segment's entries.

**Cause.** Sealed entries were only in the runs that the damaged catalog named, and nothing published a catalog twice.

**Fix.** The entries now come from [the archive's pages](history-long-outage-forgets-order.md), so a replica goes on from any older catalog, or from none. A replica that reads the catalogs afresh, as
each does at its start and one does every ten minutes, takes the damage for a [shortfall](backup-archive-put-back-loses-blocks.md), and publishes its own again.

**Tests.** `PutBackTest.damagedCatalogsArePublishedAgain`, and `DroppedBlockTest` for reading pages.

**The only catalog.** Another model later flipped a byte of a young fleet's only catalog, and wiped every replica. Answers stayed right, but nothing
was sealed again: with no catalog known or readable, every look at the archive threw. Deleting that catalog was harmless. Now only readers that need
the whole of history get that error, and a store seals afresh. The test is `PutBackTest.emptyReplicasSealAgainThoughTheOnlyCatalogIsDamaged`.
With the six newest all damaged that did not help, since they hid each new catalog from the listing. So a reader that finds six damaged ones now lists six more.
The test is `ArchiveUpkeepTest.emptyReplicasSealAgainThoughTheSevenNewestCatalogsAreDamaged`.
