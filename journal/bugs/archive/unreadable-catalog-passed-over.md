# A backup took an older catalog for one that it could not read, and left out an imported past

Found by a model that tested the fixes to backups, with a proxy that cut the answers for the import's two catalogs.

**Cause.** Readers join the newest six catalogs, and went on without any that they could not read. [The fix that told unknown from damaged](scrub-deletes-sound-parity.md) kept that on purpose, on the wrong guess that an older
catalog only means more unsealed entries. An imported past is in no log.

**Fix.** A reader that needs all of history throws, unless the catalog is proved to be damaged. A store still goes on, since it takes the difference for a shortfall and publishes its own catalog again.

**Test.** `ArchiveUpkeepTest.aToolDoesNotTakeAnOlderCatalogForOneThatCannotBeRead`.
