# A return by rewind lowered the marks, or waited for the next block

Found by a model that tested rewinds, and left open by [the first fix](return-to-left-tip.md). After a return to the middle of a branch, `safe` and `finalized` were the fork point's. A return to exactly the tip that an earlier rewind had left was not followed.

**Cause.** A settled entry has no marks, and only the last rewind's tip was looked at.

**Fix.** The chain keeps each served block whose marks differ from its parent's, so every other inherits the right ones. It also notes when a rewind comes back over a tip that was left. Any other such tip has no served descendant, and may return.

Marks in the settled log would reach further. But that log is also in the replicas' stores and the runs, which compare their entries, and repair would rewrite its pages without them.

**Cost.** Each record of the chain has about 50 bytes for a change of marks: 64 of them, or those above `finalized` in the last 1,000 blocks. Older ones are forgotten, and only an operator's rewind reaches them.

**Tests.** `DeepForkIT.aReturnToTheMiddleOfABranchOrToAnEarlierRewindsTipHasTheMarksThatWerePublished`, and `RewindTest.theTipThatAnEarlierRewindLeftCanReturnUntilOneOfItsDescendantsIsServed` and the next.
