# `export` printed the blocks of an import that was refused

Found by a model that tested imports in release 0.7.0.

**What happened.** An import of another ledger rightly ended with 2. `export` then printed its blocks like served ones.

**Cause.** A block file that the log does not name is taken for a former tip, unless it has a staged mark. Imports wrote none.

**Fix.** An import marks each block before it uploads it, and removes the marks once it has published them. Keeping them would double the objects that each backup lists.

**Cost.** Three more small requests for each block.

**Test.** `BulkImportTest.exportPrintsNoBlockOfAnImportThatWasRefused`.
