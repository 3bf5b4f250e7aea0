# A restore took back a drain, or its undoing

Suspected by a model that tested backups.

**Cause.** A drain reached the archive only with the next tip's record.

**Fix.** The leader writes a record after each. A tip used to wait for the last record asked for, so a long list of drains would have held it. It now waits only for the first that has its choice.

**What is left.** The command does not wait for that record, since a drain must work while the archive is away.

**Test.** `CoordinatorTest.aDrainAndItsUndoingAreRecordedAndNoTipWaitsForThat`.
