# A full or read-only archive could not be backed up

Found by a model that tested backups.

**Cause.** A backup began by writing its hold into the source, and that hold was also all that kept two backups apart.

**Fix.** Each backup also holds its copy, and goes on if the source takes no hold. The fleet may then delete a replaced run under it. If a run is missing that the source's catalog no longer names, the backup fails before it commits.

Holding the copy only when the source refuses was rejected, since a backup that was paused before the source filled would not see the later one.

My first version still told a copy from its source by the source's hold, so after one failed write a backup onto itself would have pruned the live archive. The copy's hold tells that now.

**Cost.** One more read for each guarded change of the copy.

**Tests.** In `RepeatedBackupTest`: `anArchiveThatTakesNoWritesIsBackedUp`, `oneWithoutAHold...` and `twoBackupsAreKeptApart...`.
