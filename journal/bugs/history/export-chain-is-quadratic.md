# From a folder, `export --chain` took time by the square of the history

Found by a model that tested imports in release 0.7.0.

**What happened.** With 262,000 small blocks, it had printed nothing after 6.5 minutes. Its heap grew by 264 bytes a block.

**Cause.** It listed each hash's versions, which reads a whole folder, and kept every block's record before it printed the first.

**Fix.** It looks up the one key that the log names, and reads the log a second time while it prints.

**Cost.** That second reading.

**Test.** `BulkImportTest.exportOfAChainListsNoFolderOfBlocks`.
