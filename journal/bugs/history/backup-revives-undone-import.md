# A backup brought back an import that a restore had undone

Found twice by a model that tested backups. A faulty import was backed up, undone by restoring an earlier backup, and made again with the right blocks.

| How it showed | Cause |
| --- | --- |
| The next backup to the first place ended with 0, and a fleet restored from it read 0 for a balance of 5000. | The copy counted as the same history, and its catalog was joined with the source's. |
| That backup took the archive's place, and an empty replica served the faulty past. | Its catalog had no more entries than both histories share, so it was believed. |

Stamps and the log hash cover only the settled log. [The fix for replicas' folders](old-folder-keeps-undone-import.md) compared them with the archive, and so trusted the archive.

**Fix.** `ImportedPast` now has a fingerprint of each import's runs. A catalog that has those heights from another import is of another history: readers pass over it, publishers delete it, and a replica whose folder has it starts again.
A backup makes the same comparison as a folder, and ends with 2. An import that would give served heights other runs is refused, so imports that a put-back took are repeated one by one.
One fingerprint for the whole past could not judge a catalog from between two imports.

Release 0.9.0 [closed the following at feature level 3](../../binding-the-archive.md).

**What stays.** An import by release 0.7.0 has no fingerprint. If it was the corrected one, a backup with the undone one is still believed when it takes the archive's place.

**No rule can be right in every run.** Take two runs of release 0.7.0. Both import X, are backed up to B, and are restored to before the import. The first imports X again, and the second Y, under the same hashes.
Then the replicas' disks are lost, B takes the archive's place, and the fleet is upgraded. That release's chain has only the heights of a past, so nothing that is left depends on the choice. In the first run the fleet must serve X, and in the second that is wrong.

If the backup comes after the upgrade, the upgrade could have recorded a fingerprint. We tried to take one from the archive, in tests of the store:

| Case | Result |
| --- | --- |
| B is in place by then | The undone import becomes the fleet's for good, and a folder with the right one is refuted. Its replica would delete the last right copy. |
| 0.7.0 made two imports | It did not record where they meet, so one fingerprint covers both, and refutes a true backup from between them. |

A vote of the replicas on each run would avoid both, and was not built. It needs a new command in the log, and every tip would carry a list that grows with the past. Deleting the undone import's backups closes the case, and the manual says so.

**Cost.** Each tip carries three more numbers for each import.

**Tests.** In `ImportedPastTest`: `aBackupWithAnImportThatARestoreHasUndoneLendsNoRunAndIsNotRenewed`, `importsThatAPutBackTookAreRepeatedOneByOneAndWithNoOtherContent`, and `norIfRelease070MadeTheCorrectedImport`, which is expected to fail.
