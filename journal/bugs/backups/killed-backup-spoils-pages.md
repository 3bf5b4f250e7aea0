# A backup that was killed after a rewind left a copy that no longer restored

Found by a model that tested backups with rewinds.

**How it showed.** With over 2,048 entries unsealed, a backup ended with 0. The fleet rewound, and the next backup was killed before its record. `restore` then said that the archive lacks an entry of the settled log.

**Cause.** The backup wrote the new generation's pages over the old ones, which the copy's record still needed.

**Fix.** A backup never overwrites a sound page of another history. It adds its generation to the key, and deletes the other page after the record.

**The same mistake elsewhere.** A test that kills a backup at each of its writes also repeats it. After a kill between the record and the pruning, the copy still had the longer catalog from before the rewind,
and by reading, every later backup would have been refused with "has later history". That comparison now counts only what the copy's own rewinds have left.

**Cost.** One read for each spare page. Release 0.7.0 passes over a page with such a key.

**Test.** `RepeatedBackupTest.whereverItIsKilledTheCopyRestoresAndCanBeRenewed`.
