# A killed backup could give a copy from before a rewind a run that lacked its last heights

Suspected by a model that tested backups, and shown with a unit test. It takes a part that is damaged in both places, a rewind between two backups, and a failure of the second.

**Cause.** A run that a rewind has truncated keeps its name. If the fleet cuts one of its parts again, that lacks the abandoned heights, and passes every check. A backup mended the copy's part with it
while the copy still restored to the old branch. In the test, a store on that copy found no block at a sealed height.

**Fix.** A backup checks and mends such runs only after it has written its record, and deleted the older ones.

**Cost.** If both sides lack such a part of block records, the copy is now renewed before the backup ends with 1. It was no more whole before.

**Tests.** `StoreRewindTest.aBackupMendsNoTruncatedRunWhileTheCopyRestoresToBeforeTheRewind` and `RepeatedBackupTest.theBackupAfterARewindMendsTheRunsThatItTruncated`.

## Leads from the same reading

| Lead | Result |
| --- | --- |
| `restore` may take `spare-record` after an operator has emptied `records/` to give up that history. | It does if no fleet has been founded there since, for that looks like a [lost record](backup-leads.md). The manual's step moves the spare too. |
| `import --dir` may end before its record is stored, since `/v1/imported` answers at the commit. | The command then [waits until it reads that record](../history/backup-forgets-finished-import.md), and ends with 1 if none comes. |
