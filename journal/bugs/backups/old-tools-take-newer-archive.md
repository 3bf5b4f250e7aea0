# An older release's backup ended with 0 on an archive that it could not read

Found by a model that tested the operator's tools of 0.7.0.

**How it showed.** The machine that takes backups is no node, so the feature level rose without it. Its 0.6.0 copied no catalog, run or parity, and said that the copy restores. The restored fleet refused three queries in four.
Coordinator nodes of an older release could likewise restore such an archive onto empty disks.

**Cause.** The level shut old releases out of data folders and links, but the archive's marker and records kept version 1.

**Fix.** From level 2, both have the level as their version. Every release already refuses a version that it does not know. The leader writes a record when the level rises, and each record raises a marker that is behind, so a backup
that was put back is covered too. A backup raises its copy's marker just before it commits.

**A wrong guess.** A new version of the record alone looked enough. But an old founder takes such a record for a damaged one, and with every node present it goes on from the newest that it can read, which is from before the rise.
The marker alone is not enough either, since `export` never reads it.

**Cost.** One more write to the archive in a fleet's life, and one record at the rise. An archive that stays at level 1 is still open to 0.6.0's tools; nothing that 0.7.0's nodes accept could shut them out.

**Tests.** `ArchiveRecordsTest.theMarkerAndTheRecordShutOutTheReleasesThatLackTheChainsLevel`, `CoordinatorTest.aRiseOfTheLevelAndAnImportedPastAreRecordedThoughNoTipFollows`, and `RollingUpgradeIT`, which runs 0.7.0's own tools.
