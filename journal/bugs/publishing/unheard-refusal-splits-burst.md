# A repeat splits a burst if the leader has not heard of a refusal

Left open by [an earlier fix](repeat-forgives-refusal.md). A feed refuses a burst's next block, and is cut off, or dies with the leader. The publisher repeats the last block at another feed and waits over 1.5 s. Half of the fork is served.

**Cause.** The leader hears exactly the same when that feed has died, the fork is whole, and the publisher repeats its end to say so.

**Tried.** `BurstModel` shows the split as `PUBLISHER_REPEATS_AFTER_ANY_REFUSAL`. With `NO_REPEAT_ENDS_TROUBLE`, no burst was split in 612,348 states. But then a dead feed holds a whole fork until the ledger outgrows the old branch, though the manual says that a repeat ends that wait.
No rule of the leader can do both, so this stays open. Logging each refusal would help only where the last leader had heard it, and is not built.

**Test.** `CoordinatorTest.norDoesOneAnswerTheRefusalOfAFeedThatIsCutOff` is expected to fail.

**Closed in 0.9.0.** [No timer ends a fork](../../no-timer.md).
