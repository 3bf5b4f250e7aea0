# A copy that was renewed after a rewind kept the dead branch's pages

Found by a model that tried to break the fixes to imports and backups.

**How it showed.** After a rewind of 190 blocks, the copy lost a run of headers and its spare. The restored fleet could not cut it again.

**Cause.** A repeat began with the pages after the last backup's, though the rewind had replaced earlier ones. [Reading the copy again](repeat-misses-damage.md) had left them out for the same reason.

**Fix.** A repeat compares every page. With `--recheck-within`, it begins where the two histories part, and old pages are not read again; the runs of headers have their entries twice.

**Cost.** Three requests for each 64 blocks.

**Test.** `RepeatedBackupTest.aPageOfSealedEntriesThatAnEarlierBackupWroteIsCheckedToo`.
