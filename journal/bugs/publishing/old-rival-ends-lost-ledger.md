# An earlier provisional block ended a lost ledger

Found by a model that tested 0.7.0 on real processes. A refused rewind with `current=true` lost the ledger, and a second later the timer of an earlier rival cleared that.

**Cause.** Ordinary posts cancelled the provisional branch, and rewinds had a copy of that code which did not.

**Fix.** Both use the same methods, from feature level 2.

**Test.** `RewindTest.aRefusedRewindCancelsAProvisionalBranch`.
