# An import passed over an empty input, and balances read 0

Found by a model that tested imports in release 0.7.0.

**What happened.** The command behind one pipe failed. The import ended with 0, the ledger began at block 100 without its starting state, and 188 of 289 balances were served as 0.

**Cause.** An input with no block was dropped in silence. At either end of the ledger, no gap shows that.

**Fix.** It ends the import with 2, and is named.

**Cost.** A script that gives empty files must leave them out.

**Test.** `BulkImportTest.aFaultInTheInputIsNamedByItsLineAndPublishesNothing`.
