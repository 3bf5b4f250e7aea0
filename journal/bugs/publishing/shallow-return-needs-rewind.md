# A shallow fork back to blocks that a rewind had left needs an operator

Found by a model that tested rewinds. After a rewind away from a branch and one back to its middle, the ledger went on with the rest of it. The tip stayed, with `Ledger-Lost`.

**Cause, from reading.** Those blocks are settled as abandoned, so a post does not put them in the tree again, and their child cannot be attached.

**Not fixed, and no fix was tried.** Posts with `rewind=true&current=true` cross it.

**Test.** `DeepForkIT.publishTakesAShallowForkBackToBlocksThatARewindOnceLeft` is expected to fail.
