# A restore took back a drain, or its undoing

Suspected by a model that tested backups.

**Cause.** A drain reached the archive only with the next tip's record.

**Fix.** The leader writes a record after each. A tip used to wait for the last record asked for, so a long list of drains would have held it. It now waits only for the first that has its choice.

**The command still ended before that record**, as a model that read the fix saw. One old disk could then undo the drain too. It now waits 4 s for the record (`RecordWatch`). After that, every node's disk will do, as for a tip, so a drain still works while the archive is away.

**Cost.** A drain takes one record longer. With the archive and a node both away it is in force, but ends with 1.

**Tests.** `CoordinatorTest.aDrainAndItsUndoingAreRecordedAndNoTipWaitsForThat`, `RecordWatchTest` and `LostQuorumIT.aDrainThatOneOldDiskCouldUndoDoesNotEndWithZero`.
