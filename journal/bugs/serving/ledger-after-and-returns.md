# Ledger-After can still give a rival or a dead branch

Found by the model checker, when returns and rewinds were added to `RegionsModel`. **This is open.**

**Cause.** The header names only a block. With heads A, B, A, a fleet at B cannot tell a client of A's first turn from one of its second. Nor can it tell another fleet's rewind from an old fork that it missed.

**The attempt.** We checked the strictest rule: answer only if the block is on the tip's chain, or its height is finalized by the ledger's own mark.

| The ledger | With that rule |
| --- | --- |
| Returns to a rival | No answer is from an earlier turn, in 2.1 million states |
| Rewinds | The same, in 0.8 million |
| Returns to an ancestor | **Fails** in nine steps: a fleet that still serves the child answers a client of the ancestor's second turn |
| Plain forks with no mark | A client whose block was abandoned is **refused for ever** |

So no rule that reads only this header is both safe and live. The rule was not adopted, since the interface promises an answer after an ordinary fork. A fix needs the publisher to number the ledger's heads, and the header to carry that number.

**Test.** `RegionsModelTest.aClientKeepsItsOrderThroughReturnsAndRewinds`, which is expected to fail.
