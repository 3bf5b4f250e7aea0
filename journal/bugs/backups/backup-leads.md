# Three slips of a backup, and a wrong date that ended the collector's grace

Suspected by a model that read the backup and the collector. Each was shown with a unit test, and none on a running fleet.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A founding during a backup left the copy without the new generation's catalogs. | They were judged by the record before. | The backup reads them again if the generation has changed. | `ArchiveBackupTest` |
| The copy kept moves that a restore had deleted. Put back, it would send the nodes to the lost site. | A backup never deleted a move. | The first backup after a restore deletes those that the source lacks. Others do not, since the source may have lost one. | `ArchiveBackupTest` |
| A backup succeeded though the tip's block lay under another name in `blocks/`. | A block's fingerprint had only its digest and size. | It covers the whole key. | `ArchiveBackupTest` |
| A collector that had just started deleted replaced runs at once. | One catalog's date was wrong, and the first grace goes by dates. | The machine's clock and all lesser catalogs must agree. | `SharedHistoryTest.aCatalogWithAWrongDate...` |

**A copy whose record is missing**, found by a model that tested backups, was refused by `restore` although it had a spare. The spare is stale once a fleet has run there, and an operator may empty `records/` on purpose.
So only `restore` puts it back, and only if the archive has no later claim. A backup of that copy names the key that the spare belongs under. `ArchiveBackupTest` has all three cases.

**Wrong guesses.** Other stray objects under `runs/`, `log/` and `blocks/` stop nothing and are not copied; `ArchiveBackupTest` now asserts that.

**Left as it is.** While both sides lack an old block, every backup ends with 1 and names it. The copy is renewed all the same, and says what it restores to. A status of 0 would call a copy with a hole whole.
