# After an import, a cursor of an account's assets skipped tokens

Found by a model that tested imports in release 0.7.0.

**What happened.** Older blocks were imported between two pages, and the list ended with two of four tokens missing.

**Cause.** The cursor holds a rank among all the account's tokens, and imported tokens raise every rank.

**Fix.** The cursor also says where history began, and later pages keep to that history. A cursor with the token's address would not do: an import also moves tokens that the list has yet to reach, or has passed.

**Cost.** The cursor is 5 or 6 characters longer, in a fleet that began above block 0.

**Test.** `ExplorerListsTest.aCursorOfAssetsKeepsToItsHistoryWhenAnImportAddsOlderBlocks`.
