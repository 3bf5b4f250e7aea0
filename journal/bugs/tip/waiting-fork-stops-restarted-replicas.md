# While a chosen fork waited for the archive, a replica that restarted served nothing

Found by a model that tested the coordinator's fixes. With the archive away and a node down, the next block was a fork. Each replica that was then restarted refused every query, until none served. No answer was wrong.

**Cause.** It was a cost of [the wait that keeps the tip](../recovery/one-old-disk-loses-tip.md). A restarted replica took the started tip only if that was an ancestor of the choice and above the root, since its holdings said nothing
of older branches. The leader also named no started tip if it had been restarted since the choice.

**A fix that failed.** Taking that tip whenever the replica had every served block failed six simulated seeds in 2,000.

**Fix.** `Holdings` lists the abandoned tips that the replica has with all their ancestors, and the root counts too. The started tip is in the replicated state.

**Cost.** A renewal is 32 bytes longer for each abandoned tip in the fork window.

**What is left.** If the choice makes a block final that is above or beside the served tip, the store merges it, and has no snapshot of that tip to open. A restarted replica then refuses until the wait ends. That takes a step longer than the
fork window, or a ledger that finalizes at once. The store would have to hold back what a choice settles until its start; I did not try that.

Two fixes at the leader were weighed later, by argument only. It could make nothing final above the served tip until the next move. But a replica may need the room that this frees before it can import the next block, so the tip could stand for good, and a quiet ledger would not seal.
Say large blocks follow empty ones, and fill the disk before the tip moves. The move then frees only the empty ones, and no next move comes. To catch up without a new block needs a new event in the chain.
Or it could step at most one fork window at a time. With a small window and a slow archive the tip would then fall ever further behind, and a whole branch must still be one step. Each is worse than one replica's refusals under two faults.

**Tests.** `ReplicaSessionTest.itDoesSoTooIfTheChoiceIsAForkAndItHasThatBlock` and `itDoesSoTooIfTheChoiceMakesThatTipTheRoot`, `ImportPlanTest.anAbandonedTipIsHeldOnlyWithItsAncestors`, and
`ReplicatedStateTest.aNodeThatRestartsWhileAChoiceWaitsKnowsTheTipThatIsServed`. What is left is `ReplicaSessionTest.itDoesSoTooIfTheChoiceMakesALaterBlockFinal`, which is expected to fail.
