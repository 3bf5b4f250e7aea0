# An import that ended during a return by rewind gave one block two answers

Found by a model that tested imports and rewinds. A rewind left a tip, and another went back to it while an import below the fleet was at its last step. That block was served first without the past, and then with it.

**Cause.** A return is allowed only if the block would get the same past again, and that was judged when the rewind began. The block got its past when the rewind ended, and the log took an import in between.

**Fix.** From feature level 2, the log ignores an import during a rewind, and the command waits. Both are judged as the log is applied, so an import that comes first still bars the return. Older logs replay as before.

**Test.** `RewindTest.anImportWaitsForTheEndOfARewind`, in `protocol.log`.
