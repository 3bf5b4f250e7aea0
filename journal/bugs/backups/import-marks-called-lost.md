# A backup during which an import ended reported thousands of lost objects

Found by a model that tried to break the fixes to imports and backups.

**Cause.** [The import's manifest](../../import-manifest.md) brought marks that are deleted at its end. The backup took whatever was listed and then gone for unreadable, and would have kept the marks that it did copy. No release had this bug.

**Fix.** Only an object that is still listed counts as lost. A copy gives up a mark once the source has that block without one.

**Cost.** Two more listings.

**Test.** `RepeatedBackupTest.theMarksThatAnImportDeletesMeanwhileAreNeitherLostNorKept`.
