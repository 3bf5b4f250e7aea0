# A tip got a past that its replicas could not answer from

Found by a model that tested imports in release 0.7.0.

**What happened.** An import was given a backup as its archive, and ended with 0. From the next tip on, most queries were refused for good. And when an import ended while the replicas were cutting a segment, all refused for up to 41 s.

**Cause.** The coordinator took the import's word. Only the sealing thread takes up a catalog, between its steps.

**Fix.** The leader commits a past only once its own archive has the catalog, and every serving replica reports having taken it up. The import waits for that. Before it loads anything, it asks whether the fleet sees its manifest.

Marking tips later instead would have changed the rule for choosing a tip, and let the block after an import lack its history.

**Cost.** An import takes up to 20 s longer, which is how often an idle replica reads the catalog.

**Test.** `PastCheckTest`, and `ImportIT.aPastThatIsImportedBelowARunningFleetAppearsWithItsNextBlockAndOutlivesEveryDisk`.
