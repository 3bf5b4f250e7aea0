# A funded creation in a file's first block let an older import revive an emptied account

Found by a model that tried to break the fixes to imports.

**Cause.** An unmarked first block counts as a whole state if an unlisted account has lost money. Every such account was credited with all that new contracts got, which hid the loss.

**Fix.** An account that sends a transaction gets no such credit. It costs nothing.

**Test.** `StartingStatesTest.anothersCreationDoesNotCoverWhatASenderHasPaid`.
