# A backup lacked an import that had finished

Found by a model that tested backups in release 0.7.0.

**What happened.** `import --dir` ended with 0, and so did a backup, with no block between. The restored fleet's history began at its own first block.

**Cause.** Records were written only for tips, so the archive did not know of the import yet.

**Fix.** The leader writes a record when it has committed a past, and the import waits until it reads that record.

**Cost.** One record for each import.

**Test.** `CoordinatorTest.aRiseOfTheLevelAndAnImportedPastAreRecordedThoughNoTipFollows`.
