# A backup ended with 0, and lacked the imported past that its record named

Found by a model that tried to break the fixes to imports and backups.

**How it showed.** The import's catalogs could not be read for 0.2 s, or the archive had just been put back. The restored fleet refused every imported block.

**Cause.** The backup went on with older catalogs. Above a catalog that is harmless, since the log names the rest. Below it nothing does.

**Fix.** It ends with 1 unless its catalog reaches down to the record's past. It costs nothing.

**Test.** `RepeatedBackupTest.aRecordWhosePastNoCatalogHasDoesNotReplaceTheRestorePoint`.
