# One cut part of a newly merged `BLOCKS` run made the next backup spoil a good copy

Found by a model that tested [the new backup](backup-copy-lacks-its-tip.md).

**How it showed.** The backup ended with 1, but wrote a catalog that named the damaged run, and deleted the one that named the sound narrow runs. After a restore 1,026 of 1,186 queries got 503.

**Cause.** It spared the narrow runs' files, and forgot that only a catalog leads to them.

**Fix.** It fails before it commits if a `BLOCKS` run is not whole and would hide runs that the copy has. Other kinds can be cut again from the blocks.

**Cost.** No backup is renewed until the fleet has mended that part. That could take the scrub's 30 days, so a backup now names each part that it cannot copy in the [report](../history/late-catalog-hides-put-back.md)
that every replica reads. The repair then begins within a minute. A backup with read-only keys cannot report.

**Test.** `BackupCommandIT.aDamagedMergeOfHeadersDoesNotHideTheCopysSoundRuns`, `RepeatedBackupTest.aDamagedPartIsReportedToTheFleet` and `ArchiveUpkeepTest.aPartThatABackupReportsAsDamagedIsMendedWithinAMinute`.
