# Streams misnamed two kinds of fork

Listed by a model that read the journal, as what two earlier fixes had left.

**A fork of block 0** was `tooOld`, and the stream skipped to the tip, because having no ancestor was taken for not knowing it. It is now a fork with a null ancestor, and the whole new branch follows.

**A rival that was about to be served** was called abandoned, if a client opened a stream after it. One on the head's branch now gets `ahead_of_tip`. One that is only staged still gets `fork`, since it may never become the head.

**No fix is possible** for a block above the tip that the fleet has never heard of. It may be the ledger's next, or of a branch that was abandoned unpublished. The client gets `ahead_of_tip` until the tip has its height, which is the safe one of the two.

**Tests.** In `StreamTest`, `aForkOfBlockZeroIsNotTooOldAndTheWholeNewBranchFollows` and `aRivalThatIsAboutToBeServedIsNotCalledAbandoned`.
