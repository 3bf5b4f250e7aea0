# After a rewind, a gap in the copy's log stopped every backup

Suspected by a model that read the code. It was never seen to happen: the test came with the fix, and was not run without it.

**Cause.** To tell a rewind from another history, a backup looked for the rewind's base in the copy's log, before it had mended that log.

**Fix.** Where the log has a gap, it looks for the copy's last block in the source's log, which keeps abandoned blocks. It costs nothing.

**Test.** `RepeatedBackupTest.aCopyWhoseLogHasAGapIsRenewedAfterARewindIntoIt`.
