# A clone's backup took the place of its original's

Found by a model that tested the operator's tools. A clone ran the fleet's backup job, with the same target. That ended with 0, the fleet's next backup was refused, and the copy restored to the clone's test blocks.

**Cause.** A clone has the fleet's id, and its history continues any copy that is older than itself. Only recovery looked at the mark that `restore --clone` leaves.

**Fix.** A backup ends with 2 if the source descends from a clone and the copy's record does not. A clone that was made without `--clone` looks like the restored fleet, and is not refused.

**Tests.** `ArchiveBackupTest.aCloneRenewsItsOwnCopyButNotTheFleets` and `norDoesItWriteToTheFleetsLiveArchive`.
